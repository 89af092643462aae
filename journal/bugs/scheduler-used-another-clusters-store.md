# A scheduler used, and swept, another cluster's store

**Found by** the independent test of the clients. With another prefix in S3, a scheduler took large inputs, and each task failed with "gone from the store". A test confirmed its lead that the sweep deleted the other cluster's inputs.

**Cause.** Only an upload to a folder checked the store's id.

**Fix.** Uploads, finds and deletions all check it. A scheduler that has yet to hear an id from a broker deletes nothing. It still takes uploads to S3, so that a cluster with no agent yet takes jobs.

**Cost.** Two small reads for each chunk that goes to S3, and one for each that is found.

**Tests.** `TestASchedulerUsesNoOtherClustersBucket`, `TestASweepDeletesNothingOfAnotherCluster`.

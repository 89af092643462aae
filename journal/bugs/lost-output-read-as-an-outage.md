# An output that the store had lost or cut was read again and again

**Found by** the independent review of the code, for a missing object. That `job fetch` took two minutes to fail on one that S3 had cut was a known issue.

**Cause.** Neither counted as damage. From S3, a broken connection and a short object gave the same error.

**Fix.** A bucket's reader now ends early only where the object does. An object that is short twice, or is gone while its index stays, is `data_loss`. So is an index that is cut, or whose size and sums disagree.

**Cost.** None on a sound store.

**Tests.** `TestAnOutputThatS3HasCutOrLostIsDamagedAndABrokenConnectionIsNot`.

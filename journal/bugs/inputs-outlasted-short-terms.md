# No input was deleted while leaders kept changing

**Found by** reading the code, and listed as a known issue.

**Cause.** A chunk's last use was only in the leader's memory, so each term began its six hours again.

**Fix.** A sweep that meets an unnamed chunk for the first time puts a mark with the time beside it, and later leaders count from that. A submission that finds the chunk removes the mark. The first sweep of a term comes after five minutes. Noting each use instead would have added a write to every submission.

**Cost.** A listing and a small read for each unnamed chunk, once a term. A leader of 0.4.0 removes no mark, so a submission that spans its term and the next may be refused, and must be repeated. Inputs still have no quota.

**Tests.** `TestAChunksGraceRunsOnThroughChangesOfLeader`.

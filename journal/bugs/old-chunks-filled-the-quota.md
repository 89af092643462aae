# Small chunks of 0.4.0 filled a team's quota

**Found by** the independent test of [the quota](one-team-could-fill-the-store.md).

**How it showed.** After an upgrade, ten inputs of 1.1 MB filled a quota of 64Mi.

**Cause.** A copy that 0.4.0 stored has no size in its name, so it counted as the largest, 8 MiB.

**Fix.** A binary search with reads of one byte finds its size, rounded up to 256 KiB. Reading each whole could take 512 GiB for one team.

**Cost.** Five or six small reads for each such chunk, once in a leader's term, and only if the upload would otherwise be refused.

**Test.** `TestAChunkOfAnEarlierReleaseCountsForAboutItsSize`.

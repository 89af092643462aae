# One team could fill the store with inputs

**Found by** the design's own notes.

**Cause.** Nothing counted chunks.

**Fix.** The leading scheduler charges a team before it stores a chunk, and refuses one past `--input-quota`. The store is the only record: a new leader lists it once, and takes each chunk for the largest.
Only if that would refuse an upload does it ask for the sizes, which are now in the copies' names. A count in the queue was passed over, since a restore or a late write would make it wrong for good.

**Cost.** One listing before a term's first upload.

**Tests.** `TestOneTeamCantFillTheStoreWithInputs` and `TestATeamsQuotaOutlastsItsLeaderAndComesBackWithTheSweep`.

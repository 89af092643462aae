# A test stalled the wrong sync

**Found by** CI, where `TestAMemberWhoseOwnSnapshotEndsAfterAnInstallCanLeadAnEmptyOne` failed.

**How it showed.** It said that an overtaken snapshot was kept, 0.17 s after the first election.

**Cause.** By reading: the test held any sync that came while a snapshot was unfinished. A member now saves its label about 0.1 s after an election. If that sync was held, the snapshot ended before the install, and was rightly kept.

**Fix.** The test holds only a sync of the snapshot itself. Its checks are unchanged.

**Tests.** The same.

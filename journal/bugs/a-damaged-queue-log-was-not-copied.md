# A scheduler with a damaged log never started again

**Found by** the independent test of the disks.

**How it showed.** One bit of a standby's log changed, after its database had flushed. Each start ended with "its log is empty".

**Cause.** The log set itself aside, as it should. The scheduler then refused an empty log beside a database with changes.

**Fix.** It takes an empty log that has a copy set aside. Such a log founds no queue, and waits for a person unless the others are whole.

**Test.** `TestAReplicaWhoseLogIsDamagedCopiesItAgainBesideItsDatabase`.

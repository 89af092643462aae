# An older scheduler ran another job than was submitted

**Found by** the independent test of the operator's tools.

**How it showed.** A scheduler that went back to 0.3.0 copied the queue and led it. Jobs succeeded with wrong indexes, empty inputs and no secrets. One of 0.3.0 also took an output with `{index}`, and lost it.

**Cause.** Only new calls were guarded. The format's number had not changed since 0.2.0, and unknown fields were ignored.

**Fix.** Once no voter is older, the leader writes format 3. A number in the database and its snapshots is not enough, since a replica can get there by the log alone, and older releases look for no number in an entry. So such entries begin with two bytes at which their decompressor fails. Unknown fields now stop a replica, and are refused in a request. Those in the brokers' list of teams are dropped, since brokers are upgraded first. `{index}` in an output counts as new.

The command of 0.3.0 numbered a range's results from 0, which was a known issue. It is the only release whose Go client reads output with no `limit`, so such a read of a range is refused. The Python client of 0.3.0 can't be told from a later one.

**Cost.** No scheduler can go back without a backup. Each request, entry and row is walked once more. Until the last voter is upgraded, nothing keeps out a replica of 0.3.0.

**Tests.** `TestAQueueTakesUpTheNewFormatOnceNoVoterIsOlderAndKeepsIt`, `TestOlderReleasesCanReadOnlyTheEntriesOfTheirOwnFormat`, `TestAReplicaStopsAtStoredDataThatItDoesNotKnow`, `TestARequestWithAFieldThatTheSchedulerDoesNotKnowIsRefused`, `TestAnIndexInAnOutputIsNewerThanTheThirdRelease`, `TestACommandOfTheThirdReleaseGetsNoOutputOfARange`.

# One disk from before a restore erased the other two

**Found by** the independent test of the operator's tools, and for a queue that had grown by that of the core.

**How it showed.** The queue was restored, or all of the ledger's disks were put back. Later one member started on a disk from between the backup and the restore.
It took the lead, and every write since the restore was gone. With equal terms it followed with another state, unseen.
A scheduler's folder from when it was alone founded a second log, and then kept the others from restarting.

**Cause.** Two histories had one cluster id, and used the same terms. The gate and Raft compare only positions.

**Fix.** A leader puts a random id in the empty entry that begins its term, which 0.4.0 stores and ignores. Each snapshot lists the last 256, and the label notes once a term what is committed.
The gate compares the lists. Logs that Raft could have made are left to it. Otherwise a disk that most voters contradict is set aside, and with no majority the members wait.
The queue's database is ahead of any snapshot, so it is asked whether it holds an entry that differs, and is set aside with the log. Two logs of one queue id count as two histories.

A history that was given up may also have removed a member. My first fix still let such a disk stop that member, and make brokers forget it. So nobody who runs takes a removal from a member that is starting.

**Not chosen.**
- A new cluster id at a restore: a snapshot of a whole disk can't be seen, and the id would have to change under running members.
- Terms from the clock: a clock can be put back too, and a state that was built from the dropped entries would stay.
- A random step in the term at a cold start: members that drew different steps could refuse each other's votes for good.
- Setting aside every log that differs: each leader that crashes under load would copy the whole queue.

**Cost.** One more write of the label in each term, which nothing waits for. A scheduler that sets its folder aside needs room for two databases.
The starting member and most of the others must be of 0.5.0, and two histories that 0.4.0 wrote at the very same positions can't be told apart.

**Tests.** `TestADiskOfAHistoryThatWasGivenUpIsCopiedAgain` and its neighbours, `TestAFolderFromBeforeARestoreIsCopiedAgain` and `TestAFolderFromBeforeTheQueueGrewIsCopiedAgain`.

## The fix set good disks aside

**Found by** the independent test of the fixes.

**How it showed.** Of five members, two were declared `--gone` and two lagged. The only disk with an acknowledged write was set aside.
With two of five down, a good disk that restarted beside an old one was set aside, and the old one was kept. 0.4.0 did neither.

**Cause.** I counted too freely. Waived members shrank the majority, and a voucher, a shorter log and an uncommitted tail each counted against a disk.

**Fix.** A disk is set aside only if most voters, the waived ones counted too, answer with histories that agree with each other and that Raft could not reconcile with it.
A disk with a committed entry that most voters merely lack now waits, and says so. A leader's seats decide who the voters are, so a replacement that only the old disk names doesn't raise the majority.

**Cost.** An old disk that returns while one of three is down waits for that member, or for a person to empty it. So does one whose snapshot of 0.4.0 lies past the others' logs.
Other members that restart meanwhile wait too. Two tests had wanted these disks set aside, and now want the wait.

**Tests.** `TestOnlyMostVotersWhoContradictADiskSetItAside` and `TestADiskOfAHistoryThatWasGivenUpWaitsForTheMemberThatIsDown`.

## A removal that was undone came back

**Found by** the same test. A member was removed, all disks were put back, and another member started on a disk from between the two. At its next restart the first stopped as removed.

**Cause.** The label noted what was committed only once a term. So the removal passed for an uncommitted tail and was truncated, while the label kept the removed name.

**Fix.** The write that saves the name also saves the removal's index as committed. It costs nothing. A label that 0.4.0 wrote has no such index, so that disk must still be emptied by hand.

**Test.** `TestARemovalThatWasGivenUpDoesNotPassForATail`.

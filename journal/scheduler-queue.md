# The scheduler's queue on disk

**Problem.** The queue must carry well over 20,000 tasks a second with specs of 1 KiB, survive SIGKILL, never run a
finished task again, and pass to a standby whose predecessor may only be frozen.

## Ids without a write of their own

A scheduler must know every id that it asked for after a crash. The plain way is to sync each id before its request,
which puts a sync between every container's end and its replacement.

Ids are instead made from what is already stored: `QUEUE-TASK-SESSION-ATTEMPT`. A task is synced before it is placed,
and SESSION is never repeated. A new session lists the unfinished ids and replays the unconfirmed
ends, and each id names its task. An id in neither has not run, and its fenced session can't start it. So the disk
sees a task twice, when it arrives and when it is final, and never on the way to a node.

SESSION was at first the session's number, which a restore raised by a million. That repeated ids when one backup was
restored twice, when the backup lacked the pool, and when a lost ledger was founded again. A random skip in the ledger would
have mended only the first two. SESSION is now the number plus 40 bits of the cluster's random id, at a cost of seven bytes an id.

The cost: the queue doesn't know which of its tasks were in flight. If a scheduler with another queue confirms their
ends, and the ledger then forgets those, the tasks run again. With stored ids they could have been marked unknown.

`TestEveryStoredTaskFinishesExactlyOnceAcrossCrashes` crashes the cores at random points over 300 seeds. It passed
from the start, yet `replay` of `rush-faults` found a bug beside it: after a restart the client showed amounts below
containers that had ended between the two sessions, before it had delivered those ends. It now shows no grant until it
has caught up (16144c5).

## A log of our own, not bbolt

This was decided on paper; bbolt was not run. It holds a file lock, so a frozen scheduler would shut its standby out.
And tasks finish in random order, so each would dirty a page of its own.

The queue is one append-only file of checksummed frames, with group commit, rewritten in the background at twice its
snapshot. Parts of a spec that equal the previous one's are left out, and shared in memory when read; the rest goes
through Zstandard. A test holds a 1 KiB task, arrival and end together, to under 60 bytes of file. That hid a
trap: a bound in bytes alone lets millions of dead changes gather, and a restart must replay them all. It showed when a
test that expected rewrites saw none. Changes are now counted too.

Measured on a 32-core AMD EPYC at a load average near 100, with one caller that waits for two syncs a batch: 86,000
tasks a second from submission to a final state in batches of 1,000, with 200,000 waiting
(`go test ./internal/scheduler -run xx -bench Durable`). Batches of 100 gave 24,000, with other tests on the same disk.

## Fencing without a lock

The session fences a predecessor's requests, but not its disk: on waking it could acknowledge a submission that its
successor never reads. So a successor renames the queue's folder before it reads, and a write counts only if the folder
still has its name afterwards. The successor works on a copy, because the predecessor's open file would otherwise let it
append tasks under numbers that are by then reused.

In one run each on loopback, a standby had taken over 5.3 s after its predecessor was cut off, and 15.1 s after it went deaf.

A standby with a disk of its own would need the queue replicated, which is a second Raft group. That was not built.

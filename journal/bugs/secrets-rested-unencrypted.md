# Secrets rested unencrypted

**Found by** the design's own notes.

**How it showed.** `grep` found a secret's value in a scheduler's folder, also after `secret delete`. So it would in any backup.

**Tried, and undone.** The leader seals a value with AES-GCM, bound to its team and name, before it enters the log. The key is a file beside the scheduler's own private key, with which one could already copy the queue.
It is on most replicas' disks before the secret is acknowledged. Each replica offers its keys to the others every 2 s. A key is named for its digest and never changes, so two leaders that each make one lose nothing.
A task whose secret can't be opened waits and says why, since a failure would use up the queue while an operator looks for the file.

| Not chosen | Why |
| --- | --- |
| A key that the operator makes and copies | Nothing would be encrypted by default |
| A key in the ledger | A secret could not be set without brokers, and a new ledger would lose them all |
| One derived from the certificate's key | That changes at each renewal, and differs between replicas |
| A key for each value, destroyed with it | A backup's secrets would not open once they had been replaced |

**Why it was undone.** The independent test of the fix lost confirmed secrets that 0.4.0 would have kept, which is worse than the bug.

| How | Cause |
| --- | --- |
| Grow to three schedulers and lose the first, or replace each in turn, once `sublet schedulers` exits 0 | A replica copied the queue and voted before it had the key |
| Restore the manual's backup on a new machine, or let a `--standby` there take over | The key was not in the folder. It appeared by itself after an upgrade, so no existing backup job knew of it |
| Back up the key once | A `secret set` while it was away made a second key in silence, which later secrets used |

The wrong guess was that a key on most replicas is as safe as the queue. The first and third can be mended, but the second comes with any key that is made unasked and kept out of backups.
Another try needs a key that the operator is known to hold, and a replica must have it before it votes.

**Fixed** in 0.6.0, with [a key that the operator gives](../designs/secrets-key.md).

**Test.** `TestASecretCannotBeReadFromTheSchedulersFolder`.

# Secrets rested unencrypted

**Found by** the design's own notes.

**How it showed.** `grep` found a secret's value in a scheduler's folder, also after `secret delete`. So it would in any backup.

**Fix.** The leader seals a value with AES-GCM, bound to its team and name, before it enters the log. The key is a file beside the scheduler's own private key, with which one could already copy the queue.
It is on most replicas' disks before the secret is acknowledged. Each replica offers its keys to the others every 2 s. A key is named for its digest and never changes, so two leaders that each make one lose nothing.
A task whose secret can't be opened waits and says why, since a failure would use up the queue while an operator looks for the file.

| Not chosen | Why |
| --- | --- |
| A key that the operator makes and copies | Nothing would be encrypted by default |
| A key in the ledger | A secret could not be set without brokers, and a new ledger would lose them all |
| One derived from the certificate's key | That changes at each renewal, and differs between replicas |
| A key for each value, destroyed with it | A backup's secrets would not open once they had been replaced |

**Cost.** A backup needs the key's file too. Setting a secret takes one more call to the peers. Values stay plain while a scheduler of 0.4.0 may lead, and are then sealed.

**Still open.** Those plain copies stay until the files are compacted. A spec's own variables, files and login are not encrypted.

**Tests.** `TestASecretCannotBeReadFromTheSchedulersFolder`, `TestANewSecretAndOneThatAnEarlierReleaseStoredRestSealed`, `TestASecretOutlivesItsLeaderAndItsTasksWaitWhileEveryKeyIsLost` and `TestATaskWaitsForItsSecretsKeyAndHoldsUpNoOther`.

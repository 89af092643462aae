# The key of the queue's secrets

**Problem.** `grep` found every secret in a scheduler's folder, and so in its backups. [A first fix](../bugs/secrets-rested-unencrypted.md) had servers make and copy a key, and lost secrets in three ways.

**Rule.** The operator gives each scheduler the key, and the queue takes it up once every voter has named it. From then on a replica without that key stops.

| The first fix lost secrets when | Now |
| --- | --- |
| A replica copied the queue, and voted before it had the key | It stops as it opens the copy, or at the entry that brought the key. `sublet schedulers` fails |
| A backup was restored with no key | The operator made the key, so knows of it. The restore stops, names the key, and changes nothing |
| A second key was made in silence | No server makes one |

The Core keeps values in the clear, as before. The leader seals a value as it writes the entry, and the store opens it for a Core.

## Sealing what is already stored

| Option | Why not, or why |
| --- | --- |
| The leader logs each secret again, sealed | A team may have 8 MiB. That needs many entries, and so a state in which the rows have two keys |
| **One entry names the key, and each replica seals its own rows** | Chosen. It is one atomic write. The nonces differ between replicas, which nothing compares. A change of key is the same entry |

## Removing the plain copies

A compaction of the secrets' range rewrites the database's files. A snapshot of the log is only a head, and holds no value. The log's files were the hard part.

| Option | Why not, or why |
| --- | --- |
| Wait for the log's own compaction | It comes after 65,536 entries or 32 MiB. An idle queue writes one entry in 10 s, so that is over a week |
| A snapshot that keeps no entries behind it | A follower that trails by one entry would be sent the snapshot, and copy the whole database. Dropped entries also stay in their file |
| Rewrite that file | Appends would wait for a copy of up to 32 MiB |
| **Start a new file, and delete the old ones once every member has applied an entry in it** | Chosen. It waits for up to 10 s on an idle queue, and for as long as a member is down |

With either the compaction or the purge of the log left out, the tests find the values in the folder.

A replica that copies a database purges again, since its peer may not have. Folders that were set aside as damaged are left for the operator, because nothing ever deletes those.

## A lost key

To refuse every start without the key would lose the tasks with it, which 0.5.0 would have kept. So `--lost-secrets-key ID` deletes the secrets and keeps the rest. It names the key, so that a flag which is left
in a file can't delete those of a later key. The leader logs the deletions as ordinary rows, so a replica that still has the key ends up with the same queue.

**Cost.** `secret set` is refused until every scheduler has the key, and the operator must keep it. Each purge is one compaction and one snapshot.

**Tests.** `secrets_test.go` and `secrets_replicas_test.go` in `internal/batch/queue/server`, on a folder that 0.5.0 wrote. `TestTheManual` keeps a secret through the replacement of a scheduler.

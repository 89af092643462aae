# A node saved a secret's file in a checkpoint

**Found by** a reading of [the refusal at submission](a-checkpoint-was-dropped-or-held-a-secret.md), and shown in real containers.

**How it showed.** With the checkpoint `state` in an image whose working folder is `/app`, a secret at `/app/state/conf/token` was stored, and the next attempt read its old value. One that reached the folder through a link was stored too.

**Cause.** Only the scheduler checked, and it knows neither an image nor a link. It also told a node which files are secrets only if the task had other files too.

**Fix.** It always tells the node. The record has those paths, and a save follows their links as it would an output's, and leaves the files out. The launcher writes a secret into a restored folder, over any that an older save has.
A task with a checkpoint and a secret's file must leave room for that label.

| Not taken | Why |
| --- | --- |
| Refuse it on the node | A task that 0.4.0 accepted would fail for good at its next attempt |
| Delete the file before the save | That changes the folder's time, by which a save after a kill for memory is judged |
| Mount the file from memory | The task could then not remove it |
| Leave it out of folders and globs that are outputs too | Their owner has asked for them, and the task may have put a result in that place. Telling that apart needs a digest of the secret in the record |

**Cost.** What a task writes in the place of a secret's file is not saved. A node of 0.4.0 writes no file into a restored folder, so an attempt that goes from a new node to such a one lacks that secret.

**Tests.** `TestASecretsFileIsInNoCheckpointAndEachAttemptGetsItsValue`, `TestANodeIsToldOfASecretThatIsATasksOnlyFile`, `TestATaskWithACheckpointMustLeaveALabelForItsSecretsFiles`.

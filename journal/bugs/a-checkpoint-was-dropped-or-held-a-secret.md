# A checkpoint was dropped, or held a secret

**Found by** the independent test of data.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A task's other files passed `scratch`, and its retry started from nothing | Every `over_disk` end counted as unsound, though that is a kill, and refuses no write | It is saved. The save has its own limit |
| With `--checkpoint /tmp --secret-file token`, the store held the secret, and a retry read its old value | The file was saved and restored like any other | The submission is refused |

The scheduler does not know an image's own working folder, so [the node sees to the rest](a-node-saved-a-secrets-file.md).

**Tests.** `TestACheckpointIsSavedThoughOtherFilesPassedTheScratchLimit`, `TestASecretsFileInTheCheckpointIsRefused`.

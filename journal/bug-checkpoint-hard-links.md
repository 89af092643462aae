# A checkpoint with hard links was not saved

**Found by:** a user's report about a similar system.

**How it showed.** 40 MiB under two names, in 64 MiB of scratch space: the next attempt began empty.

**Cause.** Each name counted, and was packed, as a file of its own. The archive's headers counted too.

**Fix.** A second name is packed as a link, and only contents count. An agent of 0.2.0 would unpack a link as an empty file, so an entry on which it fails comes first.

**Cost.** None.

**Tests.** `TestACheckpointThatFittedItsScratchSpaceIsSaved`.

# An input's hard link across the checkpoint folder failed the task

**Found by** the independent test of the clients, as a lead.

**How it showed.** With `--file in --checkpoint in/ck`, where `in/z/b` was a second name of `in/ck/a`, the task was `failed_to_start`: "invalid cross-device link".

**Cause.** The checkpoint folder is a mount of its own.

**Fix.** Such a name gets a copy, if the same archive wrote the file. That alone would have given a resumed attempt the wrong bytes: its input's files in the checkpoint folder
are skipped, so the copy would have been of what the task had saved. So skipped files are unpacked into a hidden folder, which goes when the archive ends.

**Cost.** A resumed attempt writes those files, and holds their disk space until its input is laid out.

**Tests.** `TestASecondNameAcrossAMountIsACopy` and `TestASecondNameOfASkippedFileHasTheArchivesContent`.

# A checkpoint folder hid the image's files

**Found by** the independent test of a user's work.

**How it showed.** A job that goes on from `/app/model/weights`, with `--checkpoint model`, found nothing there and succeeded from scratch.

**Cause.** An empty folder was mounted over the image's.

**Fix.** Unless it was restored, the folder starts with a copy of the image's, with owners, modes and times, as a Docker volume does. A refusal would have broken every image with a placeholder there.

**Cost.** Those files count as scratch space, and are saved with the checkpoint.

**Tests.** `TestAFirstCheckpointStartsWithWhatTheImageHasInItsFolder`.

The first fix used `os.CopyFS`. The independent test of it found that a FIFO, or a name that is not UTF-8, then failed the start. The copy now leaves out special files, and takes any name.

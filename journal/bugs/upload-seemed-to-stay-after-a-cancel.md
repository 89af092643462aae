# An unfinished upload seemed to stay after a cancel

**Found by** an independent test. A job was cancelled while 60 MiB of its output were on their way to a stand-in for S3 that takes 5 s for a part. An unfinished upload was there 20 s later.

**No bug showed** when that was repeated with every request logged. The first upload was aborted in the second of the cancel. A cancelled container's output is stored too, so a second upload began at once.
Its eight parts took 40 s, and it was completed. Nothing was changed.

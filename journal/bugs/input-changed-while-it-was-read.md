# An input that changed during its upload came as a mix

**Found by** the independent test of files. A file with `steps=10` was replaced by one with `steps=25000`, and the task read `steps=250`.

**Cause.** A folder is listed first, and each file is later read to its listed length. Only a shorter one was noticed. A single file, and Python's inputs, had no check.

**Fix.** After a file has been read, its size and time must be as before, in the command and in Python. Reading it again was not taken: its header has been sent by then.

**Cost.** An `fstat` for each file. A log that grows in an input folder now fails the submission. A change that keeps both size and time is not seen.

**Tests.** `TestAFileThatIsReplacedOrRewrittenFailsThePack`, `TestAFileThatIsRewrittenDuringItsUploadIsRefused`, and `Changes` in Python's `test_inputs`.

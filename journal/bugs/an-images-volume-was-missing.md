# An image's VOLUME was missing

**Found by** the independent test of a user's work.

**How it showed.** A command could not write to a declared `/data` that no layer had.

**Cause.** The image's `Volumes` were not read.

**Fix.** The launcher makes each that is missing, for the container's user.

**Tests.** `TestAnImagesLinksAndTemporaryFoldersAreAsItWasBuilt`.

The first fix made them before the spec's files, so a file or a mount at a volume's path failed the start, as the independent test of it found. They now come last.

# An input took an image's folder from its users

**Found by** the independent test of a user's work.

**How it showed.** After `--file src:/tmp` or `src:/home/app`, the image's user `app` could write to neither. A file for `/tmp` replaced that folder if it was empty.

**Cause.** Folders that were there already got the archive's mode, and the first user as their owner.

**Fix.** A folder in which that user could write already keeps both. Any other still becomes the user's, as programs of 0.4.0 may count on. A file never replaces a folder.

**Tests.** `TestAnInputFolderTakesAnImagesFolderOnlyIfItsUserCouldNotWriteThere`.

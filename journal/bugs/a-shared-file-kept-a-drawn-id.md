# A file in a shared folder kept an id of one container

**Found by** the design's own notes, and shown by the independent test of a user's work.

**How it showed.** An image's root ran `tar -x` in a mount. The team's next step could not read the files, nor could a rerun replace them. Another team's container might later draw their owner's id.

**Cause.** The mount was given as it is, and a container's root may `chown` to any id of its range.

**A fix that was undone.** The shared folders behind an image's mounts were idmapped: each id stands for itself, and the container's own range is left out. The kernel then refuses to store one of those ids.
So a container also has no rights to an old file whose id it happens to draw. The test's script exits 0.

| Not chosen | Why |
| --- | --- |
| Give the files back at the end | It walks a tree of any size, and a lost node never does it |
| Have seccomp answer every `chown` with success | It can't tell a mount from the image, where entrypoints need a real one |
| Map all of the range to the team | A map is one to one |

**Why it was undone.** The kernel's refusal is `EOVERFLOW`. The test of that fix found that `cp -p` and `cp -a` then exit 1 even for an image's plain user, since they overlook only `EPERM`.
GNU `tar -x` as root exited 2, and after `su` no file could be made. Those are far more common than the bug, which is open again.

**Tests.** `TestATeamCanUseWhatItsImagesRootGaveToAnotherUser` and `TestNoFileInASharedFolderKeepsAnIDThatWasDrawnForOneContainer` are expected to fail.

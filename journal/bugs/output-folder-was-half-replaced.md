# An output folder was half replaced

Found by the independent test of teams' guards.

**How it showed.** `p/m` was a folder in one result, and a file in the next. `run` exited 125 with `p/a` new and `p/z` old, and deleted the rest of the download.

**Cause.** Entries were renamed one by one, and the first failure ended that.

**Fix.** All moves are planned first, and undone if one fails. The older files move out before any new one moves in, and are removed only once those are on the disk.
`job fetch` replaces a folder by two renames. `run` can't, since the folder may be the present one, or be filled by other runs at the same time. If its output has no place,
it keeps that as `sublet-unsaved-*`.

**Cost.** Two renames for each file that `run` replaces. SIGKILL among the renames of a glob, or of a folder of `run`, leaves a part of the new files in place, and the older ones aside.

**Tests.** `TestAnEntryOfAnotherKindLeavesNoMixOfTwoResults`, `TestAMoveThatFailsUndoesThoseBeforeIt`, `TestManyLayTheirFilesInOneFolderAtOnce`.

**Afterwards** the independent test of the fixes found that renaming whole folders had caused two bugs.

- A folder got the mode of the archive's top, which was 1777 for a glob in a task's `/tmp`. It has the mode of any new folder again. Test: `TestASavedFolderHasTheModeOfAnyNewOne`.
- Of two fetches at once, one lost a rename, took that for a missing output, and set the other's result aside. Fetches into one folder now take turns, by a lock on a file. That needs a file system whose locks reach both. Test: `TestOneHasItsTurnInAFolderAtATime`.

## A kill among the renames

This is the known issue `killed-save-leaves-a-part`. The command dies with no exit 0, and loses no file, but whoever reads the folder regardless sees a part of a result.
A test stops a save at each system call. A folder that is new, or that `job fetch` replaces whole, is never seen in part. Files that go among others are, because no call changes two entries of a folder at once. I tried both ways round that in a shell:

| Try | What happened |
| --- | --- |
| Build the merged folder aside, and swap the two with `RENAME_EXCHANGE` | A shell that was in the folder stayed in the old one, and read the old files. `run` saves into the present folder, so that would be a wrong answer after a success. Files that other runs add meanwhile would go too |
| Turn each name into a link through one more, switch that one, and then move each file over its link | `cat` sees one result at every step. After a kill in the last stage, `find -type f` and `tar` still get only some files |

Nor can the renames be put out of a kill's reach. A small program renamed 2,000 files, and was killed after the first:

| Try | What happened |
| --- | --- |
| Hand them all to the kernel in one call, as a chain in `io_uring` | The kill cancelled the chain. One file had moved |
| Leave them to a child in a session of its own | All moved in the end, but under 200 had when the command's death was seen, which is when a script reads on. A kill of the cgroup would take the child too |

A record of the moves, for the next save to finish, would not help whoever reads before that, and saving again already gives the whole result. So no fix is left to try.

**Tests.** `TestAKillLeavesNoPartOfAFolderThatIsNewOrFetched`, and `TestAKillLeavesNoPartOfAnOutputAmongOtherFiles`, which is expected to fail.

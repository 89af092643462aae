# One rename for each output

**Problem.** `killed-save-leaves-a-part`: no system call adds two files to a folder at once, so a kill left some of an output's files in a folder that was there before. [An earlier entry](../bugs/output-folder-was-half-replaced.md) has four tries that failed.

| Option | For `job fetch` | For `run` |
| --- | --- | --- |
| Build the folder aside, and swap | The task's other files would have to be moved or copied | A shell inside the folder stays in the old one |
| Rename the folder away, fill it, and rename it back | **Chosen.** It keeps its inode, and the folder is the command's own | It is the user's, may be the present one, and others may write there meanwhile |
| Refuse, unless `--merge` is given | A second fetch is the ordinary way to finish one | **Chosen.** The refusal comes before the task runs |

`run` saves folders before what goes into them, so that one of its own outputs is no reason to refuse another. Two globs with one folder are, and so is a folder that appears while the task runs. That output is kept as `sublet-unsaved-*`.

**Cost.** `run --output '*.csv'`, and a second `run --output out/`, need `--merge`.

**Test.** `TestAKillLeavesNoPartOfAnOutputAmongOtherFiles` stops a save at each system call. It was expected to fail before.

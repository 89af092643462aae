# `sublet schedulers` passed with two of five dead

Found by the independent test of the operator's tools.

**How it showed.** The queue had grown to five, `--scheduler` still named three, and the other two died. The command exited 0, so a third was stopped, and the queue with it.

**Cause.** It judged only the addresses that it was given.

**Fix.** It fails for any voter that gave no reply. Going by whom the others reach would pass one that is in touch but far behind.

**Cost.** It fails for a sound queue if `--scheduler` does not name all of it. So the script that showed the bug now stops in its setup, with exit 2.
With a fixed wait in that step, it no longer shows the bug, and the command names both dead voters.

**Test.** `TestSchedulersFailsForAVoterThatItWasNotToldOf`.

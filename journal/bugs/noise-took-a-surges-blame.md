# A kill blamed other processes for a service's surge

**Found by** `TestTheManual`, once, in a whole CI run.

**Cause.** A kill's detail named whoever had grown most in the last step in which anybody grew by over 1 MiB. A few MiB of noise between a service's surge and the kill took its place.

**Fix.** It names whoever has grown most over about the last 2 s.

**Test.** `TestNoiseAfterASurgeDoesNotTakeItsBlame`.

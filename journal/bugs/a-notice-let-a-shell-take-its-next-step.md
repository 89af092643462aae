# A notice let a shell take its next step

**Found by** the independent test of the clients, as a lead that 20 drains did not show.

**How it showed.** With 100 shells of `(sleep 1000; echo next)` in a container, a notice had one print `next` in 9 runs of 30.

**Cause.** The signal went to the processes in a map's random order, with a search and a close between two. A shell whose child died first went on.

**Fix.** The signals go out in one tight loop, in the order in which the processes were made. That passed 30 runs of 30. A tight loop in random order passed 6 of 6, too few to tell. A reader that handles the signal itself still sees the end of its pipe, as it would anywhere.

**Tests.** `TestANoticeReachesAShellBeforeItCanTakeItsNextStep`.

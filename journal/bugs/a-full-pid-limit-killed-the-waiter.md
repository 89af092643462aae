# A container at its limit of processes lost its waiter

**Found by** the independent test of the node.

**How it showed.** A command exited 0 while its child kept all of the container's PIDs. It ended as `node_fault`, 27 times in 30 s.

**Cause.** The waiter forks `sleep` while leftovers stay, and a shell exits when a fork fails.

**Fix.** `command eval` makes that an ordinary failure.

**Cost.** While no PID is free the waiter spins, on the container's own CPU, for at most the leftovers' wait.

**Tests.** `TestAnExitStandsWhileALeftoverHoldsAllOfTheContainersPIDs`.

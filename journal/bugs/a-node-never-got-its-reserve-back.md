# A node with little free memory never got its reserve back

**Found by** a reading of the envelope. A story then showed it: other processes left 150 MiB free, every request still fitted, and nothing was killed in 30 s.

**Cause.** Only the planner kills for the reserve, and the envelope drops the planner's kills during a race. With under half of the reserve free, a node counts as racing for ever.

**Fix.** Those kills go through once the services have recovered, and their growth would not use up what is free before the next batch of kills.

**Test.** `TestANodeWithUnderHalfOfItsReserveFreeGetsThatBack`.

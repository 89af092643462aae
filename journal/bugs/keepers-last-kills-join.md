# The keeper's last two batches of kills joined

**Found by** `sublet search --surges`, seed 54000218. Beside a load of 97%, the keeper killed nine containers, and 1.1 s later the rest. A service missed its target for 2.8 s.

**Cause.** The keeper waited 3.2 s after any kill, and counted on one more batch at the end of the hold however near that was. One kill for memory so moved every later batch but the last.
A sweep over the moment of that kill showed two more faults. A kill for memory could itself run into the last batch. And the keeper planned three batches, where the envelope lends for four.

**Fix.** It rests for as long as a batch's cost needs, and makes no batch that the services could not rest from before the last. A kill for memory takes along the batch that it would delay,
or all of batch if it would join the last for too long. There may be four batches.

**Failed try.** With three, a node that held three budgets still failed for over half of the moments.

**Cost.** A node that holds over 2.4 budgets begins to kill after about 4 s of its agent's silence, not 7. [Harvest is as it was](keeper-kills-for-one-step-of-growth.md).

**Tests.** `TestAKillForMemoryAtAnyMomentLetsNoneJoinTheLast`, and the seed in `TestTheKeepersLastTwoBatchesOfKillsDoNotJoin`.

# The checker called a start overlent, just after a service left

**Found by** earlier work on the simulator, which listed it as a known issue: `sublet check` could report `overlent` falsely.

**Cause.** A step is recorded at its end, and a start at once. So a start was judged by the steps before it, and not by the one in which it came. If a service had left in that one, its cores did not count.

**Fix.** A start that no earlier step had room for is judged when its own step is recorded, or else when the machine stops or the run ends. No later step can excuse it.

**Test.** `TestAStartIsJudgedByTheStepInWhichItCameToo`, which also has the two nearest cases that must still be caught.

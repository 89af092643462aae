# A race passed its budget when a spared container exited

**Found by** [a search of harsh spikes](late-restores-in-harsh-spikes.md): 2.1 s, on one node of 8,000. All figures are simulated, from one run each on seed 9341.

**Cause.** The budget left out the containers that a race would spare. One that exits just then is hurried along with the victims.

**Fix.** What batch may hold now allows for the exit of the dearest of them. Sparing still saves the stall, and the cost of all the others.

**Failed try.** At first that counted only if the race had a victim. One more start then made the risk leap past the budget, so a node started and killed newborns at every step, and hostile seed 22000154 restored late.

**Cost.** A weight for each victim would cost less, but needs a cgroup for each.

| Of the ceiling | Before | With the first try alone | With this, and [the fixes for flapping](flapping-in-hover-and-large-nodes.md) |
| --- | --- | --- | --- |
| `rush` at 0.002 | 0.739 | 0.703 | 0.707 |
| `small-nodes` at 0.02 | 0.752 | 0.712 | 0.702 |
| `rollout` at 0.01 | 0.640 | 0.642 | |
| `hover` at 0.024 | 0.439 | | 0.392 |

**Tests.** `TestARaceJustAsASparedContainerExitsKeepsWithinTheBudget`. It and two others began from a loan that is now too large. It now lets the node settle first, and tries 19 sizes.
`TestATakeoverInARaceSparesWhatTheAgentWouldHave` has the same loan and the same check, but no longer asks that the loan would have been left alone.
`TestASparedContainerGoesEarlyIfItsDeadlineAndARaceWouldNotFitOneDisturbance` has 20 other containers in place of 24.

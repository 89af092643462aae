# An agent that is often late starves batch, and blamed the services

**Found by** CI, where the test of a ledger's old disks once waited a minute for a start, under the race detector.

**Wrong guesses.** That the rollback went unnoticed, and that the node passed for a copy, which doubles the wait. 230 runs on cores that were not full, half of them with random pauses between the steps, all passed. So did runs that were stopped once or a few times.

**How it showed.** With the test's process stopped for up to 0.6 s about once a second, most runs failed: by that wait, or because a container was evicted from an idle node.

**Cause.** After a gap of 0.25 s, the envelope can't know whether the services were hurt, and stops batch for a calm second. The planner sees containers that crawl. It closes the offer, counts that as flapping, and delays the
next rise by 17 s or more. After 6 s of it, it evicts them. The test has 24 s to spare after the ledger's own wait, and its agent shared a process with tests that fill every core. CI's own run left no log of the node, so that it failed this way is inferred.

**Fixed.** The end said that the services had left too little: "left 21.0 for the 1.0 that batch requested". It now says that batch was held back. The three tests that wait out a lease no longer run beside the bulk ones. Their limits and checks are as before.

**Open,** as `late-agent-kills-batch`. Such a container does get under a third of its request, so sparing it would only leave it starving. Letting batch run on after a gap gives up the calm second that keeps two disturbances apart. Neither was built.

**Test.** `TestAnAgentThatIsOftenLateKillsNothingOnAnIdleNode`.

## One late step closed a node for a minute

The stop after a gap closes the offer, and the planner counted that as a reversal. On a node that had lately had a few surges, it then waited to reopen: 59 s after a gap of 0.4 s, on a fake clock.

A lone gap says nothing of the load. So the offer may now fall at no price for 5 s after one, and the node reopens within that time. A second gap within 3 minutes counts as before, which keeps such reversals to 20 an hour.

**Test.** `TestOneLateStepIsNotTakenForALoadThatHovers`.

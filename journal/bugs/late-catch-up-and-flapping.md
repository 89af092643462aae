# Late catching up, and grants that flap

**Found by** a reading of the manual against the promises: it had gained two assumptions, and `hover` missed its goal. Three bugs are **still open**. All figures are simulated, from one run each.

## Memory faster than 13 GiB/s a core

A service that outruns the victims now [waits for them](kernel-killed-a-service-behind-a-victim.md), and their teardown does not depend on its pace. So it has its request in time at any pace, and the figure only sizes the loan.
One that takes 100 GiB in a millisecond at 97% of the CPU also caught up in time: `TestAServiceThatTakesMemoryFasterThanAssumedCatchesUpInTime`.

## `late-catch-up-when-full`

| Idle CPU that the envelope counts on | A surge to 99.5% | `rush` at 0.002: of the ceiling, kills a node-hour | `small-nodes` at 0.02 | The hovering test's kills |
| --- | --- | --- | --- | --- |
| 3%, kept | 4.8 s | 0.791, 200 | 0.927, 84 | 423 |
| 0.5% | In time | 0.788, 299 | 0.919, 178 | 1,089 |

That only moves the edge, and doubles the kills. Any lost CPU takes its length divided by the idle share to work off, so near 100% no loan of requested memory is small enough.

## `late-catch-up-after-sleep`

On 6 cores that are all requested, 2 GiB of small pages cost more to free than a service at 97% can work off in 2 s. So either such a task never runs there, or that wake catches up late.
[The first was the worse bug](ordinary-programs-never-finished.md). The service has its request within a second either way.

## `grants-flap`

**Fixed since:** a rise now waits until it is [worth a reversal](../designs/accounting-for-the-idle-cores.md#the-offer).

The damper lets a rise through when the node would otherwise stand partly empty. Without that exception:

| One turn every | The test: reversals, kills a node-hour | `hover` at 0.004: reversals, kills | Of the ceiling | Rework |
| --- | --- | --- | --- | --- |
| 170 s, with the exception, kept | 93, 423 | 42, 203 | 0.713 | 0.134 |
| 200 s | 24, 108 | 20, 120 | 0.610 | 0.133 |
| 300 s | Within the goal | 14, 85 | 0.562 | 0.084 |

The goal is met for a fifth of the finished work, so the turns gain more than their rework loses. And a node that had used its turns would lend nothing for up to five minutes after a surge, however idle.

**Tests.** Expected to fail: `open_test.go` and `asleep_test.go` in `internal/lab/replay`.

## A second try at `late-catch-up-when-full`

With the rebuilt rule, counting on 1% of idle CPU made the failing surge pass only because its nodes then admitted no task at all. `rush` at 0.002 fell from 0.71 to 0.59 of the ceiling. It was not kept.

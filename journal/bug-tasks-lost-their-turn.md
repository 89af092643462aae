# Tasks lost their turn under a total or a quota

**Found by** the second independent tests of the core and of the clients, with no fault.

| What happened | Cause | Fix |
| --- | --- | --- |
| Under a pool's `total`, 30 small tasks started before an older large one | It was taken from the line, and returned as a killed task is, with the number of the next of its shape. So was a task whose room went while its spec was read | `Placer.PutBack` keeps its own number |
| A task that fit no node held its team to one small task, beside an idle node | The quota is kept for the first task if a node could take it, and that went by the most that any node had ever lent | It goes by what nodes lend now |

**Cost.** While a team's first task waits for its quota, the fleet is searched for a node that is large enough, once a second and when that task's size changes.

**Tests.** `TestTheOldestTaskKeepsItsPlaceWhileThePoolsTotalIsInUse`, and `claims_test.go` in `placement`.

# The envelope alone missed a promise in 4 of 2,500 hostile surges

**Found by** `sublet search --surges --hostile --seed 9900000`. It is simulated, and Sublet's own planner is not in it.

| Seed | What broke | At `56e1d48` |
| --- | --- | --- |
| 9900414 | `restore`, 2.7 s. The service left 1.4 cores idle, and 21 containers were killed for memory at once, so their teardown competed with its backlog | The same |
| 9901434 | `restore`, 2.1 s, also after a jump | The same |
| 9901061 | `restore`, 2.1 s, in spikes | Held |
| 9900443 | `over_grant`: half a core stayed allocated for over 60 s, with 0.06 idle | Held |

Only the first was looked at. Any change to the rule moves a seed's luck, and `56e1d48` broke 3 of the first 1,500 where this code broke 4. The search was stopped at about 3,300 seeds,
with a fifth (9903188, `restore`, 2.3 s).

**Still open** (`hostile-planner-breaks-through`). No fix was tried. `TestTheEnvelopeAloneKeepsThePromisesUnderAHostilePlanner` is expected to fail.

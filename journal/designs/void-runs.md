# A starved lab calls its run void

**Problem.** `rush` on 16 cores reported 2,858 `lost` and 34 `over_grant`. None was the product's. The servers were pinned to 12 cores, which left 4 for 20,000 simulated nodes. Their agents sent nothing for seconds, lost their links, and the run finished before `node_lost` was due.

| Option | Why not, or why |
| --- | --- |
| Record each late step as a pause of the agent, and judge as usual | A run could then pass on excuses. It is also fragile: a message waits in several queues, and only one is measured |
| Drop all violations of a starved run | The three `restore` of that same run were a real bug |
| **Void the run, and withhold only what a starved agent would show too** | Nothing that failed before can pass now |

**Choice.** A node records each time that its timer fires half a second late. It reads the clock before it takes the machine's lock, so an agent that blocks is not excused. Over 5 s of such waits make the run inconclusive, and withhold that node's overdue ends and stale offers. An end on a node that lost its link under a minute before the finish makes it inconclusive too. That also covers hollow nodes, which have no timer of their own.

With 3,000 nodes on one core, which used to give thousands of `lost`, two runs gave no violation. The one whose report was kept had 2,069 starved nodes and 8,428 such ends. The bench's own line about waits said "0s" in both, since a starved worker never sends its figure.

Servers are now pinned only if that leaves a core for every 1,000 nodes.

**Clocks.** One run on many machines reported `outlived_lease` by 1 to 2 ms past `--clock-error`, and nobody had measured the clocks. Each part now reads part 0's clock every second. A reading counts only by how far it lies outside the round trip, so a slow reply can't void a run. That run has not been repeated.

**The independent test** built an agent and a client that drop ends. Both `bench` and `replay` reported `lost` for them, as often as under the old rules. A bench that was frozen for 8 s failed as void.

**The first rule voided a sound run.** The full `rush` on 32 cores had no violation, but 677 of its 20,000 nodes gathered 5 s of short waits in seven minutes. Recording only waits of 2 s was no cure: with 3,000 nodes on one core, four false `over_grant` came back. So short waits still withhold a violation, but void the run only if there was one to withhold. Waits of 2 s or more void it regardless.

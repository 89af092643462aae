# One pool's client got all of another pool's work killed

**How it showed.** The scheduler of an empty pool kept 4,200 `ReadEnds` waiting on each broker. Within 10 s no lease of the default pool was renewed, and then all of its
7,000 containers died as `lease_expired` (simulated nodes). Its scheduler logged nothing.

**Cause.** All schedulers shared one allowance of 4,096 calls, heartbeats too, and the client dropped a heartbeat's error.

**Fix.** Each pool has its own allowances for the four calls that its work lives by: opening a session, heartbeats, the feed of grants, which brings the stamps that heartbeats echo,
and the reading of ends. Every other call of a scheduler is paid for by its certificate's holder. Broker and client both log a refusal.

Three more things were shared, behind the allowance:

- Every entry woke every waiting reader on the leader, which took 2.8 cores in that run. Now only an end in the reader's pool does.
- A broker's reads of the ledger could take all of its streams to the leader, and each look-up is an entry in the log, ahead of the next tick. Such reads now wait at the broker.
- A broker's 256 waiting openings of sessions are now counted by pool.

| Option | Why not |
| --- | --- |
| Only put heartbeats apart | A scheduler that can't read its feed has no fresh stamp, and one that can't read ends fills its backlog |
| Count only by certificate, which is known before the body is read | Two pools' schedulers may have the same one, with the pool `*` |
| One reader of the ledger for each broker and pool | Callers have different cursors, so it needs a cache. The bound of 256 is enough |

**Left.** Pools still share a broker's CPU, and its one queue of allocations, so a flood of `Allocate` delays another pool's starts.

**Tests.** `TestOnePoolsWaitingCallsLeaveAnotherItsSession`, `TestARefusedHeartbeatIsLogged` in the broker and the client, `TestAnEntryWakesOnlyTheReadersOfAPoolThatHasANewEnd`.

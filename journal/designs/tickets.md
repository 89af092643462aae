# Tickets: every call is safe late, and twice

**The problem.** A request can arrive after its caller has repeated it and gone on. [Judging by the connection](held-up-commands.md) fails behind a proxy, and the scheduler had nothing.

| Option | Why not |
| --- | --- |
| Reset the socket of a try that is given up | A proxy has the request already |
| A key for each call | It stops a copy of a call that was made, but not a call that was abandoned. Keys of deleted secrets must be stored for ever |
| A version in the request | A call that changes nothing makes no version, and a server of 0.4.0 refuses the field in JSON |
| **The server refuses with a ticket, in a header, and the caller repeats** | |

Older servers ignore the header, one loop in each client serves every call, and nothing is stored. A broker's ticket is a reading of the ledger's clock, which the leader already compares with the
commands that it has applied. A scheduler's is its process, its term, and a count of the calls on that secret or job.

**Cost.** One more round trip for each such call, and at a broker one more read of the ledger. `resume` needs a ticket, so the command of 0.4.0 can't resume an upgraded cluster.

**No header.** A request with none that arrives late is byte for byte a new one, so the only cure is to refuse them all. 0.5.0 did so only for `resume`, to keep programs of 0.4.0 working,
and judged the rest by their connections. Since 0.6.0 a missing header counts as `new`, and the pings are gone. A script needs two calls. The exception is a stop: it must work from `curl` in an emergency,
and a late one can only stop batch, which `sublet status` shows. A caller who sends `new` with a stop keeps the whole guarantee.

## Every call that changes something

| Call | Why it is safe late or twice |
| --- | --- |
| `SetStop`, `Cordon`, `Drain`, `Uncordon` | A ticket |
| `SetPolicy`, `RollBackPolicy` | A ticket, and the version that it replaces |
| `SetSecret`, `DeleteSecret`, `Cancel`, `CancelJob` | A ticket. A call whose answer was lost may be made again while it lasts, also after another's |
| `RetryJob` | A ticket, and its key |
| `Submit`, `SubmitJob` | The key, for as long as the queue remembers it |
| `PutChunk`, `HasChunk` | The name is the content. A copy only keeps it longer |
| `Allocate`, `Stop` | An id has one record, a stop of an unknown id bars it, and the cursor refuses what is older than the history |
| `Heartbeat` | Its session, and the age of its echo. Confirmations only rise |
| `OpenSession` | A late one fences the live session, whose scheduler opens another. That costs time, and no container |
| `WriteInput`, `Exec` | Offsets, and a repeated create starts nothing |
| `DeleteCheckpoints` | It is for finished tasks. Not checked again here |
| `Revoke` | Adding commutes. The authority forgets only what has expired. A `forget` of one's own has no guard |
| The ledger's `Commit` | A broker's batches are numbered, a policy has a nonce, and a late join fences nobody |
| `Found`, `Add`, `Remove`, `GoOnWithout`, `StepDown` | Only empty members found, and a removed name is never used again. A late `StepDown` moves the lead. A late `GoOnWithout` has no guard but that the operator called the member gone for good |
| `Enrol`, `Renew`, the registry's `Sync` | They only add certificates and rows. Not checked again here |

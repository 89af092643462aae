# A request that was held up must not undo a later one

[Tickets](tickets.md) replaced the pings and the dating by handshake in 0.6.0.

**The problem.** `sublet resume --all` timed out on its way to one broker. The operator repeated it elsewhere, and later ran `stop --all`. Then the first request arrived, and
batch started. It needs no odd network: TCP goes on resending what a closed socket holds. A test of three zones showed it 4 times in 4.

[The earlier fix](../bugs/a-late-stop-undid-a-resume.md) dated a command from when the broker read the policy, which covers the way from broker to leader and no more.

| Option | Why not |
| --- | --- |
| The client sends the version or stamp that it last read | Exact, but only for clients that do. The CLI of 0.3.0 and plain JSON don't, and a command that changes nothing makes no version |
| A deadline in the request | `Connect-Timeout-Ms` counts from the arrival. An absolute one trusts a laptop's clock |
| Date a request from the last reply on its connection | Wrong for HTTP/2: a poll and a command can be held up together, and the poll's reply then vouches for the command |
| Date it from the handshake, and refuse on a conflict | Safe, but a program that keeps its connection would have a *stop* refused because somebody resumed an hour ago |
| The same, and answer a conflict with a redirect | A live client proves itself by following it, but gRPC and most small clients follow none |
| Short ping timeouts on operators' connections | Leaves a window of seconds, and a broker that thaws reads the request before its timers run |
| **Date it from the handshake, and on a conflict find out whether the caller still waits** | |

A caller who is still waiting after the broker has read the ledger overlaps every command before that reading, so its own may come last. Over HTTP/2 a ping shows that, and frames
are read in order, so a call that was given up is cancelled by then. `net/http` has no call for a ping, so `h2ping` puts one between the server's frames. Only operators' connections have it.

HTTP/1.1 has no ping. The broker ends an operator's connection after each call, so a request is always the first on its connection, and believes it for 1 s from the accept. It has to be the
accept: in TLS 1.3 the client's last flight travels with its request, and can be held up with it.

A command that undoes nothing is made however late it is, so a stop whose caller lost the connection still stops.

Edits of the policy's source name the version that they replace, which I first thought enough. It is not: `resume` with nothing to lift, or `policy set` of the text in force, makes no version, and a
late `stop: true` then follows it. So such commands reach the leader too, and an edit may follow no later command at all.

**Cost.** A command that conflicts takes one more read of the ledger and a ping. A new leader first applies all that it judges by; I did that for every command at first, which cost an entry each.
An operator's script over HTTP/1.1 makes a handshake for each call.

**Left.** A caller over HTTP/1.1 that gives up within 1 s. A proxy that ends TLS answers for its client. A leader of 0.3.0 checks closures, but not edits of the source.

**Tests.** `TestARequestThatWasHeldUpUndoesNoLaterCommand` (8 stories over both protocols), `TestAStopThatWasHeldUpIsMadeIfItUndoesNothing`, `TestCallersWhoKeepTheirConnectionsMayUndoEachOthersCommands`.

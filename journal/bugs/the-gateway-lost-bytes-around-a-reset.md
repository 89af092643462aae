# The gateway lost acknowledged bytes around a reset

**Found by** the independent test of the gateway's fixes.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A task connected, sent 100 bytes, saw them acknowledged and aborted. 130 of 200 arrived | Go's dialer closes a socket that is reset before it has seen the connection made, with what that had received. On `tun`, so did the gateway's own dial to a task's port | That socket is kept, and read to its end |
| A task read a reply of 1 MB slowly, and wrote a byte after each read, to a server that had closed. It got half | A second after a write failed, the gateway reset the task, lest one that never reads write for ever | What it writes is thrown away. It is reset only once it has written 64 KiB, and taken none of the reply meanwhile or in the next second |
| `ss -K` aborted the node's connection while an exit waited for its bytes, and the task succeeded. The test of data found this | Any end of that connection passed for its destination's refusal | `ECONNABORTED` with bytes owed counts as a gateway's death does. [That missed some](an-abort-went-unseen-and-blamed-the-gateway.md) |

Throwing its writes away without a bound was passed over: a sender that never reads would never learn that nothing arrives.

**Cost.** Such a sender, if it also has more unread than its buffer holds, learns of the reset 64 KiB later. On `tun` the gateway can't see the task take its last buffer, so one that writes 64 KiB during that
and then needs over a second is still reset. It is told so.

**Tests.** `TestBytesArriveThoughTheirSenderAbortsAsSoonAsItIsConnected`, `TestAReplyArrivesWholeThoughItsSlowReaderWritesToAServerThatHasClosed`, `TestAnUploadThatTheNodeAbortsIsNotReportedAsDelivered`.

## Writes to a dead server succeeded

The independent test of these fixes had a task leave 300 kB unread, and send 20 rows over 10 s to a server that had reset. Every write succeeded, and so did the task.
The discarding had a bound in bytes and none in time, and the report already said that nothing was owed.

**Fix.** A task that has written so, and takes none of its reply for 5 s, is reset. That alone would pass a task that exits sooner. So the report says that bytes are owed
until the reset is sent, and that they were dropped if the task closed first. What comes within 0.1 s of the failure was under way, and counts as refused by its destination.
The first try missed the close on `tun`, where a reset endpoint is writable, which passed for an empty buffer.

**Cost.** A reader that writes to a closed server, and whose window stays shut for 5 s, is reset before the end of its reply.

**Tests.** Those of `unheard_test.go`. The slow reader's test knew a failed write by a quiet report; it now goes by the flow's removal, and expects the quiet report at the end.

## The first writes to a dead server still succeed

This is the known issue `write-after-a-reset-succeeds`. Only a reset makes a task's write fail, and that also ends its reply, part of which the gateway still holds. The node's own kernel holds all of that reply, and so can do both.

So only the exit can be failed. I tried that for every upload that fails with bytes in hand. It caught three of the four stories, and failed `TestTheExitOfAWriterThatTookItsWholeReplyStands` on both paths.
A last row and a TLS client's goodbye, whose error nobody heeds, are the same on the wire. Such a client would end as `node_fault` at every attempt, [as others once did](gateway-fixes-ran-tasks-again.md).

It is a real difference from the node. A server there sent a reply and reset, and its client then wrote a row and read. The write failed for every size of reply, and no more than 127 kB could be read.
In a task, with either path, that was so up to 100 kB. From 200 kB on the write succeeded, and the whole reply came before the reset.
A reset at once would match the node for the task. But the server has seen those bytes acknowledged, and [that loss](a-reset-overtook-a-reply.md) was worse. No packet ends only the sending half of a socket.

`TestAWriteAfterItsServersResetFailsOrFailsItsTask` is expected to fail.

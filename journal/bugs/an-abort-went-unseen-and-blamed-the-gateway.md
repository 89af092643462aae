# An abort on the node went unseen, or was blamed on the gateway

**Found by** a reading of [the fix for `ss -K`](the-gateway-lost-bytes-around-a-reset.md), and shown with real sockets.

| How it showed | Cause |
| --- | --- |
| Both had sent their ends, the node's socket was aborted with bytes owed, and the report said that all had arrived | Only a read or a write saw the error, and there was none |
| So it did after the task's end alone, with a large reply unread | The download was waiting for the task |
| And after a large piece of a reply, with `network: private` | `splice` took the error, and the read that follows one found only an end |
| An abort that was seen ended the task with "the node's network gateway died" | It wrote the value of a death in the report |

**Fix.** A flow whose socket has closed with bytes owed asks for `SO_ERROR` before it lets the exit stand. The kernel gives that once, so a read may have it in hand just then: the bytes stay owed until that read has noted it. The abort has a reason of its own.

| Not taken | Why |
| --- | --- |
| Ask once the flow is over | The report has by then let the exit stand |
| Keep the bytes owed until the download ends | One that waits for the task may never end, and a sender that never reads would not learn of its reset |

Taking the error can't make a cut reply look whole: `checkEnd` already allows for a write that takes it.

**Cost.** Two atomic stores for each piece of a download. An agent of 0.4.0 still names the gateway's death. `TestTheSpeedOfEachPath`, in turns:

| | Before | After |
| --- | --- | --- |
| `private`, download on a link of 10, in Gbit/s | 9.57, 9.56, 9.52 | 9.38, 9.57, 9.57 |
| `tun`, the same | 3.33, 3.29, 2.96 | 3.04, 3.11, 2.92 |
| `private`, a round trip over the node's own | 1.84, 1.94, 2.06 | 1.77, 1.98, 1.87 |

**Tests.** Those of `abort_test.go`.

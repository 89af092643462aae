# A leftover server's filter was killed with the output that it held

**Found by** the independent test of the node, with no fault.

**How it showed.** `serve() { server | grep result; }; serve & client` exited 0 with no output, though the server had flushed its lines before the command ended. Outside a function, the same pipeline gave them all.

**Cause.** The subshell makes the server and its filter one family, and an idle family was killed at one stroke. The filter never saw the end of its input.

**Fix.** Where a filter of a server's family may write to a result, the first kill spares the filters, and the shells that wait only for them. They then have the second wait, as other filters do. A process that holds
the writing end of its own pipe, such as a pool's worker, is not spared: it would never end, and so would fail the task.

My first try asked only whether the filter itself could write to a result. The test caught that, with `(sort >rows; cat rows)`. My second told a filter by its ancestors, which all had to be waiting as shells do.
The independent test of the fixes broke that both ways: `server > >(grep result)` still lost its lines, and a queue's worker failed its task.

**Test.** The stories `enclosed`, `beneath` and `pooled` of `TestALeftoverThatIsKilledFailsItsTaskUnlessItWasIdle`.

## A filter with an event loop

**Found by** the independent test of the fixes. In `(server | filter) &`, a filter that used `asyncio`, or waited for its own `sort` in `poll`, was still killed with the server, and exit 0 stood with no output.

**Cause.** A filter was known only by the call in which its first thread waited.

**Fix.** In a server's family it is also known by what it holds: its standard input is a pipe that only other members write to. It is spared with its descendants, and what it reads counts as work, as any filter's does.
Asking for any pipe, and not only standard input, would take in each `multiprocessing` child of a server, which holds one from its parent and never ends.

**Cost.** A process there that ignores the end of such an input now fails its task, as it does without the brackets.

**Tests.** The stories `polling` and `polled`, and `TestWhatIsDownstreamOfAServerFollowsFromThePipesThatItHolds`.

# A frozen node's unread output pauses placement (open)

**Found by** the test of the fix that bounded retries at a dead node's output. With 140 exits unread, a new task waited 17 s beside an idle node. Nothing is lost.

**Cause.** First tries take all 64 collectors for about 10 s each, and placement waits while the backlog is old, so that nodes drop no output.

**Not fixed,** for lack of time. A share of the collectors for each node, and a lag that closes only its own node, should do it.

**Test.** `TestOneFrozenNodesOutputDelaysNoStartElsewhere`, which is expected to fail.

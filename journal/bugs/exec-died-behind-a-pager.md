# `exec` died behind a pager

Found by the independent test of the clients.

**How it showed.** With a reader that paused for two minutes, it exited 125.

**Cause.** Neither client made a call while a write blocked, so the node gave the command up.

**Fix.** Both send a write of nothing every 15 s.

**Cost.** That call.

**Test.** `TestAnExecIsKeptAliveWhileItsOutputBlocks`.

# A restart of the agent gave a task its notice twice

**Found by** the independent test of the node.

**How it showed.** A task with 15 s of notice was cancelled, and the agent restarted 12 s later. The task was killed after 28 s.

**Cause.** Only one of the places that ask for a container's deadline knew of an earlier agent's warning. The repeated stop set a new deadline.

**Fix.** They share one function, which counts from the warning. That costs nothing.

**Test.** `TestAStopThatIsRepeatedToANewAgentGivesNoSecondNotice`.

# Late answers blocked a test's broker

**Found by** reading, after `TestTheKeeperGivesMemoryBackWhileTheAgentIsFrozen` had once waited in vain for an end on overloaded cores.

**Cause.** The tests of the agent ask for a container's output again after 5 s. Their stand-in broker put each answer into a channel with room for one, while it held its lock. After two late answers it held that for ever, and took no more reports.
In that test the next step that needs the lock is the wait for the end. One late answer could also pass for another container's.

**Fix.** Queries have a tag, and the stand-in drops any answer that is not awaited. A test that fails now also shows its agent's goroutines.

**Shown by** sending three more queries in a changed build. The old stand-in then blocked, also in the wait for the end, and the new one did not.

**Not proved.** That this was the failure, whose output is lost. It would have hung the test, where the record says that it gave up after a minute. Reading the way from the keeper's kill to the agent's report showed no way to lose an end.
Of about 100 more runs on overloaded cores, none lost one. Eight failed earlier, as their memory did not turn huge within a minute, with about 20 busy processes and as many other tests on 2 cores.

# A call to a node outlived its link

**Found by** reading the code, after `TestAnExecReachesItsNodeThroughAnyBroker...` had failed once under the race detector on a busy machine.

**How it showed.** If a link closed while a call of `exec`, input, logs or usage waited on it, the call went on waiting for its whole timeout, 10 s for the first three. The node could have linked again long before.

**Cause.** `nodeReplies.ask` waited only for the reply and the caller's context.

**Fix.** It also waits for the end of the link, and then fails as `unavailable`, the code that the timeout gave. A reply that came first still counts. Each link holds one more channel.

**Not proved.** That this was the test's failure. A closed link would still fail that test, only sooner. In a loop of some hundreds of such calls on starved cores, one took over 4.5 s, and the goroutines showed calls that were waiting for a core. Reading `netpoll` and `wire` showed no lost wake-up. So starvation is the likelier cause: see [the race detector's tests](the-race-detector-starved-its-tests.md).

**Test.** `TestACallToANodeEndsWithItsLink`.

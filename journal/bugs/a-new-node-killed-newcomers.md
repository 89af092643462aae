# A new node killed containers that waited a second for room

**Found by** `BenchmarkSurge`, where 7 to 14 containers were killed before the surge on 8 cores. 0.3.0 mostly killed up to 3.

**Cause.** A newcomer that waits for room to turn its pages huge is moved on after a quarter of the mean age of the node's containers. That mean starts from nothing, and takes two minutes to rise.
A trace of four such kills showed it at 0 to 0.3 s. Each victim had waited 1 to 2 s, and would have fitted once its neighbours' pages were huge.

**Fix.** The rule waits until the node has run batch for two minutes. Until then a newcomer has the usual 9 s.

On 4 real cores, three runs then had one kill each, as 0.3.0 has. Ten runs before had [about five](../designs/refilling-after-a-surge.md#the-real-surge). In 100 simulated surges, harvest went from 0.323 to 0.324 and rework from 0.194 to 0.190,
with [the next fix](a-node-never-got-its-reserve-back.md) too. Neither those nor 100 hostile ones broke a promise.

**Wrong guess.** That the victims had used up those 9 s, since four collapses shared two idle cores.

**Test.** `TestANodeThatIsNewToBatchDoesNotTakeItsContainersForShortLived`.

# A taint on the virtual Node was ignored

**Found by** the independent test of the virtual Node and the clients.

**How it showed.** Pods started behind an operator's `NoSchedule` taint.

**Cause.** The adapter read only the Node's cordon.

**Fix.** A pod that does not tolerate a taint waits as `UntoleratedTaint`. That is checked before its binding, and each time that its spec is built. Sublet's own taint does not count. Nor do those of `node.kubernetes.io/`, which outlast an adapter's absence.

**Test.** `TestAnOperatorsTaintHoldsThePodsThatDoNotTolerateIt`.

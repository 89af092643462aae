# A killed pod's output went into an event

**Found by** a review of the manual, which described it.

**Cause.** It was meant as a convenience. But more accounts may read events than logs, and many clusters export them.

**Fix.** Only a pod with the annotation `sublet.example/last-output: "true"` gets the event, from the adapter or the node. `sublet logs` has the output as before.

**Test.** `TestAKilledPodsOutputGoesIntoNoEventUnlessItAsks`.

# A pod's times were the adapter's

**Found by** the independent test of the virtual Node and the clients.

**How it showed.** A pod of 3 s showed a run of 17 s, after the adapter had been down.

**Cause.** `startedAt` and `finishedAt` were the times of the status's writes.

**Fix.** A final status has the times of the end's usage, by the node's clock. An end with no usage, such as `NodeLost`, keeps the adapter's. So does a pod while it runs, since the ledger has no start.

**Test.** `TestAnEndThatIsShownLateHasItsOwnTimes`.

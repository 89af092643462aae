# After a takeover, a group's last pod waited for peers that had finished

**Found by** the design of groups, which left it open.

**Cause.** For a controller that is no Job, only the adapter's memory knew of finished pods that had been deleted.

**Fix.** Each renewal of the Lease carries them, and a successor reads them back.

**Cost and limits.** The Lease grows by up to 32 KiB, which holds about 2,000 pods. A pod that both finishes and is deleted between an adapter's last renewal and its successor's start is still not counted.

**Tests.** `TestLentPodsOfAnyControllerDoNotWaitForPeersThatWentBeforeATakeover` and `TestTheStoredSampleOfFinishedPeersStillCounts`.

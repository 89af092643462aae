# After a takeover, a group's last pod waited for peers that had finished

**Found by** the design of groups, which left it open.

**Cause.** For a controller that is no Job, only the adapter's memory knew of finished pods that had been deleted.

**Fix.** Each renewal of the Lease carries them, and a successor reads them back.

**Cost and limits.** The Lease grows by up to 32 KiB, which holds about 2,000 pods.

**Again, between two adapters.** A pod that both finished and was deleted after the last renewal was still not counted, nor was a peer's Job that had been deleted. Now each admitted pod is stored as failed, or its Job as known,
and is bound only after that renewal. A successor drops the mark of each pod that it finds. Such a group starts up to 2 s later, unless it is one Job. A pod that went unseen counts only after 10 quiet minutes, as any failure does.

**Tests.** `TestLentPodsOfAnyControllerDoNotWaitForPeersThatWentBeforeATakeover`, `TestAGroupDoesNotWaitForAPeerThatWentAfterTheLastRenewal`, `TestAPeerIsStoredBeforeItIsBound` and `TestTheStoredSampleOfFinishedPeersStillCounts`.

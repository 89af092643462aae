# A reset overtook a reply

**Found by** the independent test of the clients.

**How it showed.** A server answered early, and closed without reading the body. A task had 47 of 100 answers, and the node all.

**Cause.** A failed upload reset both ends at once, with the reply still in the gateway.

**Fix.** The reset waits until the container has acknowledged the reply. A container that is held up in a write may never read, so it gets 1 s from when its upload fails. Throwing its upload away would have spared that limit, but would have told it that its writes worked.

**Tests.** `TestAReplyArrivesBeforeTheResetThatFollowedIt`, `TestAnUploadThatIsRefusedStillGetsItsAnswer`, `TestASenderThatNeverReadsLearnsOfAReset`.

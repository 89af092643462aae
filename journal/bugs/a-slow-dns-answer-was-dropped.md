# A slow DNS answer was dropped

**Found by** the independent test of the clients.

**How it showed.** With a nameserver that took 6 s, the node resolved a name, and a task did not.

**Cause.** The gateway forgot a look-up after 5 s of silence.

**Fix.** It waits 35 s. A `resolv.conf` can ask for 30 at most.

**Tests.** `TestANameserversSlowAnswerReachesATask`.

# An agent with `network: host` forgot the networks that it adopted

**Found by** the independent test of the clients.

**How it showed.** After such a restart, a running task succeeded before its upload had arrived. The gateway then died, and the success stood.

**Cause.** That agent had a network that did nothing, also for containers with one of their own.

**Fix.** `network.Host` differs from `network.Private` only for new containers.

**Tests.** `TestAnAgentThatSharesTheNodesNetworkStillLooksAfterThePrivateOnesThatItAdopts`.

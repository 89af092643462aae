# An empty `--metrics` listened on every interface

**Found by** the independent test of the core.

**How it showed.** `pki serve --metrics=` opened a free port on every address, over TLS. For the agent the same flag means nowhere.

**Cause.** Package net takes an empty address so.

**Fix.** It takes a free port on loopback, in every server.

**Tests.** `TestAnEmptyAddressStaysOnLoopback`.

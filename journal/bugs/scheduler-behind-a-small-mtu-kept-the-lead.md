# A scheduler behind a small MTU kept the lead

Found by the independent test of the core.

**How it showed.** Its path to the brokers dropped packets of over 1,500 bytes. It won an election, opened no session, and all 60 containers expired.

**Cause.** Any small answer about revocations counted as reaching the brokers.

**Fix.** Only a probe of 9 KiB, which the broker repeats, counts. It has its own connections, so revocations still pass. A broker of 0.4.0 repeats nothing, so only the way to it is tried.

**Cost.** One call a second from each scheduler.

**Test.** `TestABrokerThatOnlySmallPacketsReachIsNotHeard`.

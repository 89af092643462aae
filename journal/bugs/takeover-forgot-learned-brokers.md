# A takeover forgot the brokers that had been learned

Found by the independent test of the core.

**How it showed.** The only broker in `--brokers` died. The next leader opened no session, and all tasks were killed.

**Cause.** A session was sought only at the configured brokers, and a standby learned no others.

**Fix.** The answer to each probe lists the brokers. A session is sought there too, and at those of the last session. The list is not stored, so a scheduler that starts still needs one configured broker.

**Cost.** None.

**Test.** `TestASessionIsSoughtAtEveryBrokerThatWasLearned`, `TestBrokersAreLearnedWithoutASession`.

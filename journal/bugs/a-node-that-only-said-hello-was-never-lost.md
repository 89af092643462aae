# A node that only said hello was never lost

**Found by** the independent test of the core.

**How it showed.** A node's path dropped large packets, so its hello passed and its whole state never did. Its 40 containers died with the lease, and were still `running` after 150 s.

**Cause.** Each attach ended the wait for the node's loss, although such a link renews nothing. An agent that crashes at that point does the same.

**Fix.** In format 5 of the ledger the wait runs on through a new link, until the ledger takes a reconcile or a change of it. A link that [may be a copy's](two-clones-took-turns-with-a-name.md) does renew before it is
reconciled, so its broker first commits an empty change. The node also counts as missing from when it last had a link in use.

I passed over a flag on the detach that says that the link renewed nothing. A link that the next one replaces has no detach in time, and a fenced broker sends none.

**Cost.** A new format, so the fix holds once all brokers are upgraded. One more commit for a doubted link.

**Tests.** `TestANodeThatNeverGetsPastItsHelloIsLostOnTime`, `TestALeaseThatADoubtedLinkRenewsIsWaitedOut`, `TestSavedSamplesOfFormat5Open`.

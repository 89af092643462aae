# A container that crawled from its start waited behind other victims

**Found by** the planner's own test, with neighbours that were a few seconds older. With `overcommit: false` it had done 42 ms of work after 10 s, and lived on.

**Cause.** The planner first asks for such a kill at 8 s. On a full node the envelope allows none for 2.9 s after another, so that two slowdowns don't join.

**Fix.** That rest is the first promise's, and stays. A container that has been denied four fifths of its life is now asked for from 5 s, which leaves time for one rest. Kills that keep coming can still hold it up.

**Cost.** Such a container no longer outlasts a dip of 5 to 8 s. It loses under 2 s of work. [Harvest is as it was](keeper-kills-for-one-step-of-growth.md).

**Test.** `TestAContainerThatCrawlsFromItsStartIsGoneIn10s`.

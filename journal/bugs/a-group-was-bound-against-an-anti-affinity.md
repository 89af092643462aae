# A group's pod was bound against a required anti-affinity

**Found by** the independent test of lent pods, on an emulated node. A worker waited a minute for its leader, and was then bound beside a pod that forbade it.

**Cause.** The adapter bound an admitted pod on a filter of any age. The scheduler forgets a pod once its call fails, and services' scheduler never knew of it. The same held for a slow admission, and after a takeover.

**Fix.** A pod is bound only if the scheduler asked within 5 s of its becoming ready, or since. Otherwise the call is failed, and the scheduler filters again. A group starts only once enough members have passed since it became whole.

**Not chosen.** To wait until every member has a call open: each rests for up to 8 s in 33, so a large group never would.

**Cost.** A group that has waited starts up to two of the scheduler's backoffs later, 16 s. A successor binds nothing while the scheduler is down. A service that is bound in those 5 s is still not seen.

**Tests.** `TestAGroupThatHasWaitedPassesTheFiltersAgainBeforeAnyIsBound` and `TestAPodWhoseAdmissionWasSlowPassesTheFiltersAgain`.

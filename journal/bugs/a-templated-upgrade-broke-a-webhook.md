# An upgrade by `helm template` gave the new webhook another CA

**Found by** the independent test of Kubernetes, which followed the manual's advice for such tools. An evicted pod stayed terminating.

**Cause.** Each run of the template makes a new CA. The tool kept the old Secret, as it was told, but `sublet-ends` was new, and had no old `caBundle` to keep.

**What changed.** The manual and the upgrade's steps have the tool replace all of them once. [An agent now also finishes such a pod](a-webhook-kept-a-service-waiting.md). Nothing detects the mismatch.

**Not chosen.** To have the adapter write the `caBundle`. With that right it could send every object of the cluster to any address.

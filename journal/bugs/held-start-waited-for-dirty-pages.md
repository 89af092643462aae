# A service that started behind the hook waited for batch's dirty pages

**Found by** the independent test of the fixes.

**How it showed.** On a node of 4 GiB with a hooked rule and no replica, two tasks had over 2 GiB dirty. A replica started, the hold was over in 40 ms, and it then waited 10 to 14 s for its memory.

**Cause.** [The bound](dirty-pages-kept-a-service-from-its-memory.md) allowed all memory that no service could claim without a hold. A hold is time for kills, and no kill frees a dirty page.

**Fix.** A sample says how much could start behind a hook, and the bound leaves that out too. In the same case, once, batch had at most 254 MiB dirty and the service waited 2 ms.

**Cost.** Under a hooked wildcard, and beside a kubelet, any memory can be claimed. There batch may now have only half of the reserve dirty, however empty the node is.
So it writes at its disk's speed, and [a task that rewrites a larger file crawls](rewritten-file-crawls.md).

**Left.** A service that only its hook names can't be foreseen. From the code, the bounds on clean cache and on names still count on what a held service could claim.

**Tests.** `TestBatchsDirtyPagesFitWhatNoServiceCanClaim`, `TestTheMemoryThatCouldStartBehindAHookIsKnown`, `TestAnyPodMayStartUnheldUnlessThePluginIsConnected`.

# The manual contradicted itself in 21 places

**Found by** the independent reading of the promises.

**How it showed.** Two pages gave different answers: for when a lease's work is killed, what a viewer sees, who may enter a task, how long a retry waits, and more.

**Cause.** Each figure or rule was written in several places, and only one was kept up.

**Fix.** Where the product had been tried, it agreed with one of the pages, and the other now says the same or links to it. Six were bugs of the product, and have files of their own: the claim that no known issue
loses data, hooks that waited over 1.8 s, ids in shared folders, closures that returned early, a killed pod that succeeded, and a filler of the disk that was not evicted alone.

Three remain as known issues, since the promise is right and the product is not: those ids, agents that stalled on cgroup v1, and services that are late after their sleep.

**Tests.** None. The pages were read against each other.

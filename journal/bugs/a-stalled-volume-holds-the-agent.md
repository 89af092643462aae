# A stalled volume keeps the agent from restarting

This is open, and has no test.

**Found by** the independent test of [the bound on lent pods' dirty pages](lent-pods-dirty-pages.md).

**How it showed.** A pod wrote 200 MiB to a volume whose device was suspended. `systemctl restart` then left the old agent with one thread in an uninterruptible wait, and no new one started. Every lent pod on the node ended as `NodeLost`.

**Cause.** The agent calls `syncfs` in its own process, and a process can't exit while one of its threads is in that call.

**Left to try.** To sync in a child process, which the service manager must not wait for. No fix was built. The bound was kept, since it protects services, and this costs only batch.

# With `network: host`, an outgoing call took a task's port

**Found by** the independent test of the clients.

**How it showed.** Up to 7 of 10 tasks that listened 8 s after their start failed with "Address already in use".

**Cause.** Their ports were ephemeral ones, and free until they listened.

**Fix.** They now lie outside that range. A socket that held the port meanwhile would have failed every task that binds without `SO_REUSEADDR`.

**Cost.** Firewalls between such nodes need the new range.

**Tests.** `TestAPortOnTheNodesOwnNetworkIsNoneThatACallCouldTake`.

# Changes to the checker

Each change below makes the checker accept more, so each has a test on both sides of the new line.

- **A late fall and the fade** (9fcb960). `rush-blackout` fired `over_grant` 0.1 s after a hold ended. Most of that was the
  agent's bug, and stayed a violation. But when the target falls just before the hold ends, the amount equals the
  allocations, and the fade passes them in its first millisecond. No kill is that quick. A fall in the last 2 s now leaves
  the fade's start alone. Freezing the amount for those 2 s would have been simpler, and would have hidden the agent's bug.
- **Heartbeats held in the network** (17e62ed). The seeded search fired `grew_while_cut_off` on seeds 1058, 2471, 2908 and 4299.
  In each, one fault held the scheduler's heartbeats, and released them after a second fault had cut the scheduler off. A broker
  can't tell those from slow ones, and the protocol counts any that echo the last 10 s. The windows now run from the release.
  Heartbeats that waited for a paused broker still earn nothing, since it can tell.
- **A chain of holds** (bcd22d2). Seeds 7846 and 11767: one fault released the heartbeats into another, such as a healed
  partition into a deaf broker. The release is now the end of the chain. A hold that begins after they would have arrived
  adds nothing, and the 10 s bound stands.
- **A death that a pause interrupted** (bcd22d2). Seeds 7386 and 9221 fired `over_grant` for a container that was killed in time,
  just before its machine froze, and was still giving back memory when it woke. One killed within 200 ms after the wake was
  already allowed that. A container that is still alive after those 200 ms fires as before.
- **`placing_gap_ms`** (17e62ed). At first a gap stayed open until the node's next useful answer. `rush-faults --scale 0.02` read
  73 s. The history showed nodes that refused a request in the failover, were back within seconds, and then were too full
  to be asked. A gap now also ends when the scheduler holds the grant and asks nothing for a second. The same history reads 6.8 s,
  under a 3 s delay. A probed node is asked every 100 ms, so nothing changes for it.

One change went the other way (8bb82fa). `shrink_seen` and `lend_seen` counted from the end of the step in which the load moved, which hid
100 ms of each wait.

One report looked like the checker's mistake and was left to stand. After a restart, the scheduler's client showed grants
before it had read the ends that they reflected, and `over_grant` fired on three nodes. Clearing the checker's own count at a
restart would have silenced it. The client was fixed instead.

# Results and checkpoints

## When an end is reported

| Option | Fault |
| --- | --- |
| Report every end, then store | A task succeeds, its node dies, and its result is gone |
| Store, then report every end | A slow store holds up a reclaim |
| **Store first only after an exit, while the container can still be killed** | A reclaim in that moment runs a finished task again |

A kill is reported at once, so the next attempt can start before the checkpoint is saved. The scheduler could name the attempt to
wait for, but then it would have to know which attempts had saved one. So each attempt leaves a mark in the store, changes it
while it saves, and removes it afterwards. The next waits until the mark is gone, or has stood still for 10 s.

Eight tasks of 20 s each, on real agents with a folder as the store, were drained to another node about two thirds of the way through.
They ran for 289 s in all with no checkpoint, and 167 s with one. That is one run of each, on a busy machine.

## Who reads the store

Brokers do. Asking another node would spare them the store's keys, but would fail just when a pool's nodes are gone.

## Starting a container on cgroup v2

A process that moves itself into a throttled group holds a lock that every fork needs. `CLONE_INTO_CGROUP` avoids it, but Go clones
with `vfork`, and its garbage collector waits for a thread that is in there. The agent would stop for as long as the child starved.
So a short-lived process does the clone.

## What the tests missed

With only the four limiting hierarchies of cgroup v1 mounted, a container could read its limit, and a test of that file passed.
Java still chose a heap of 4 GiB, since it ignores every limit unless it finds a cpuset. A test now runs Java.

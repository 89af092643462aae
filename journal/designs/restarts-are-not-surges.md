# Restarts are not surges

## The problem

A trial of 0.5.0 on a real node restarted its services in the ordinary ways. Each way killed batch or closed the node, though no service took any memory.

## The rules

Each was run once on a node of 2 cores and 3 GiB, with the script that had shown its fault. No two of them touch the same case.

| Fault | Rule | Before | After |
| --- | --- | --- | --- |
| A service with no hook lost its cgroup. It lingered with its request, and could also start unannounced with the same request | The request of a lingering service is taken off what its rule leaves unannounced | A task that fitted the unrequested memory was killed | It ran on |
| A service never lived for the 10 s after which its use counts, so each start counted at its request | A short life leaves its peak of memory and its mean CPU. It can only raise what a longer life has shown | Nothing lent after 17 starts | 2,720 MiB |
| Unlike services under one wildcard had one history | A service's own name is looked up first. Its workload's use counts only without that, and only up to its request | The grant fell from 1,072 MiB to 0 | It stayed |
| The room that was cleared for a held start was learned as a peak | The planner learns from what running services hold | 736 of 2,640 MiB after two restarts | 2,560 |
| Lost work was CPU time alone | It is CPU time, or the time run unsqueezed if that is more | A waiting task of 63 s was killed | The one of 3 s |
| Two surges 444 s apart made a habit | Peaks of memory over 5 minutes apart are a habit only from the third | Closed for 626 s (simulated) | Open at the check, after 480 s |

The names share the saved map of workloads, so the history's format is unchanged.

## Options that were not taken

| Option | Why not |
| --- | --- |
| A lingering service claims only its last use | That use still counts twice, and it may be nearly the whole request |
| Give each match of a wildcard a workload of its own | A replica with a new name would count at its request, and users see workloads' names |
| Price a victim by its age | A task that has starved for minutes would pass for one with minutes of work. The simulator's tasks never wait by choice, so it reports CPU time alone |
| Learn from any instance that ends | A pod that is placed, and has no cgroup yet, is an instance with no use. It would teach zero |
| Want a third peak for dips of CPU too | A wave of 300 s lost its habit: only two of its peaks fit the span. That is also why a habit now remembers that it has had a third |
| Lend everything while tasks should end three times over before the peak | Built, and taken out. A peak counts for 12 lives, so only a narrow band of gaps has both a habit and that much time |

## What it costs, and what is left

- A slow rhythm of memory costs one more round of kills before it is learned. The test of a 20-minute rhythm now has three surges for that reason.
- Two surges under 5 minutes apart still close a node for 5 to 7 minutes, and three for longer, even to short tasks. An empty node never learns that its tasks have become short.
- A service that crashes in a loop behind a hook has its room cleared at each start, and that room is now lent in between.

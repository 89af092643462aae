# Leaving a silent broker

**Problem.** A broker that is killed closes its sockets, and its agents move at once. One that is frozen or cut off closes nothing, so
its agents waited for 5 s of silence while their spare connections sat idle.

| option | why not |
| --- | --- |
| Beat every 300 ms | Five times the messages, which are most of a calm broker's cost |
| Move all of a broker's agents when its ticks stop | One stalled connection to the ledger would move a third of the fleet |
| **Another broker warns them, and each then asks its own** | It costs nothing in calm times, and a false warning costs each agent one message |

A broker's ticks show in every other's results. After 450 ms without one, the others warn its agents on their spare connections. An agent
asks its broker for an order. At a second warning it moves, unless it has had one from a broker that has the ledger. A tick says whether its
sender hears results, so a broker that can send but not hear counts as silent too. A deposed leader gets one warning for both, since the
members have already found it silent.

The waits follow the network. Each is twice the longest silence of late that came to nothing, halved every minute (`base/patience`).
That let the election's wait come down from 0.9 s to 0.4 s.

## Each step

All runs have 20,000 simulated nodes on three machines of 8 cores, and three brokers and a scheduler on 4 cores each. These are virtual machines
joined by tunnels in user space, which drop packets in a burst. The steps are single runs of the first 100 s of a quicker rush, so they are rough.

| step | `placing_gap` p99 |
| --- | --- |
| Warnings, and the quicker election | 2.9 s |
| Date a last tick by the clock that ran before the election; put off garbage collection while agents arrive | 1.7 s |
| Commit attaches and squares ahead of ends, in larger batches | 1.62 s |
| One warning for a deposed leader, with a CPU profile running and the hosts busy | 4.3 s |

In the last, agents left 0.25 s sooner, but all within 100 ms. Commits then took up to 1.2 s, although the brokers used under two of their four cores, and
the tunnels counted dropped packets. My guess until then had been CPU. Agents now spread their move over 150 ms.

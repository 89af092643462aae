# Staying up under overload

## The problem

A broker of 0.5.0 that was short of CPU did not slow down: it collapsed. With 4,000 hollow nodes, which need about 0.25 core on each of three brokers, a third of that
lost a quarter of the links in 22 s, and a fifth lost every link and most containers. With 10,000 nodes and a third of a core each, a cold start had linked 956 after 35 s.

It was a loop. Go runs goroutines in turn, so the ledger's few waited behind thousands of reports and handshakes. Ticks came late, both ends dropped their links after 5 s,
and every agent dialled three brokers, each of which computed a handshake and then refused the link.

## The design

One package, `broker/triage`, holds the order of importance, which [the manual](../../docs/overload.md) lists. Its sign is how long reports wait to be read, and it acts on the
least of five looks, as CoDel does. A pause or a collection is one long delay, and so sheds nothing.

| Other signs | Why not |
| --- | --- |
| The share of the CPU in use | A process can't know its share under `cpu.weight` |
| The ticks' round trip alone | Once the ledger goes first, ticks are quick while reports are 6 s late. It is kept only for a ledger that is too slow for starts |
| A fixed rate of handshakes | It would be wrong on every other machine |

## What each change gained

All runs are of simulated nodes, on three cores of a busy machine, with brokers under a CPU quota. Each was made once, and each row adds to those above it.

| 4,000 nodes, for 35 to 40 s | Cores each | Renewals a second, of 2,850 | Killed for a lease |
| --- | --- | --- | --- |
| Shedding, yielding, and links that are kept | 0.12 | 2,525 | None |
| The same | 0.06 | 176 | 44,552 |
| Batches grow with the delay; members' handshakes do not yield; an agent waits longer for a broker that said it was behind | 0.06 | 737 | None |
| The same, for 22 s at the end of a staircase | 0.05 | 67 | 3,758 |
| An overloaded member is not handed the lead | 0.05 | 417 | None |

| All brokers restart at the peak of a surge | Nodes | Cores each | Renewals are back | Killed for a lease |
| --- | --- | --- | --- | --- |
| A line for handshakes, with tickets. Accepting rests, as handshakes do | 4,000 | 0.15 | Not in 30 s | 22,803 |
| Accepting only yields | 6,000 | 0.25 | Not in 25 s | 29,046 |
| An agent is told that it is in line; collections are put off | 5,000 | 0.3 | 13 s | None |
| P-256 in place of X25519 | 7,000 | 0.3 | 9 s | None |
| The same | 10,000 | 0.3 | **20 s** | **4** of 23,789 |

The sizes differ, so the second table shows a direction and not each change's worth. **The last row misses the goal of 15 s and no kills.** Those brokers were shedding
before the restart, so the fleet was only a sixth full. The gain of tickets alone was not measured. By the profile, the signatures that they save were about half of a handshake.

## Wrong guesses

- **Shedding starts would free the CPU.** The ledger took it all: with batches 4 ms apart, every end cost three syncs. The gap now grows with the delay.
- **Every handshake should yield.** The members' port has the same gate, and a new leader's connections then came too late for it to keep the lead.
- **Accepting should rest too.** The kernel's queue overflowed, and agents sat in TCP's backoff while the line was empty.
- **A line costs nothing.** Every agent dialled all three brokers within 4 s, and those dials cost about as much as the handshakes. Hence the three bytes that say "you are in line".
- **The rule that moves the lead would help.** When all three starve, a follower's idle disk looks three times as quick. Two such handovers cost 15 s without renewals.
- **Starts always go before new links.** A node that runs work needs its link as much as a renewal, and in a cold start the first nodes were filled while the rest waited.

## Shares

A flood from one pool held another's `place` p99 at 28 to 40 s. It is now 63 ms, in one run.

| Option | Verdict |
| --- | --- |
| A queue for each pool, taken in turn | The flood would still fill every batch in flight, and be decoded only to be refused |
| **One queue, of which each pool has 512 places; its stream is not read while they are full** | Built. A pool that is alone keeps 32,768 |
| For the scheduler's tasks: an equal share for each team | A lone team could no longer use the queue, or else the sum would have no bound |
| **A reserve beyond the bound, of which a team may hold a sixty-fourth of what is left** | Built, as `base/share`. It costs up to a quarter more memory |

## Left open

- A ticket is good at one broker only, and an agent has two. After all restart, about a third of the agents reach the other. Dialling the last broker first would save about a fifth of the work.
- Tickets last seven days, and a link gets no new one. A fleet that has been quiet for longer does full handshakes, as before.
- Between two and three times overloaded, 0.5.0 starts more work for some seconds, until it loses its links. Reports could be answered less often, to leave more for starts.
- The bench's probes after a fault keep 51,200 requests waiting, and refusing them took about a fifteenth of the brokers' CPU in a restart.

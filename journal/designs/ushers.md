# The ushers' mechanism

## The problem

A core that runs batch never fetches a service's thread that waits elsewhere. So 0.5.0 left cores spare, and kept 0.72 of the idle CPU on 30 cores, where a plain `cpu.idle` cgroup
keeps 0.93 and triples the tail. [The table of where the time goes](where-the-time-goes.md) puts the loss in queued threads, a closed offer and the quota. All three follow from that margin.

An earlier prototype moved threads by narrowing their affinity. Programs saw the narrow mask, children inherited it, and a crash left threads pinned. It was not built on.

## The design

| Choice | Why |
| --- | --- |
| Every move is a lift: `FUTEX_LOCK_PI` on a lock that names the thread, with a deadline that has passed | No mask or policy changes. Batch's threads are lifted too, so its programs are not misled either |
| The hooks walk the CPU's own list of threads at each switch | The list is locked then, and the count heals itself. A table of waiting threads would need every migration and throttle, and can overflow |
| The thread is picked in the hook that switches to the usher | The choice is fresh, and costs no system call |
| Sets of CPUs are one word, in one line of the cache for each hall of up to 64 | An event reads no other CPU's post unless somebody waits and there is room |
| Ushers stay inside one `runtime.entersyscall` | Go's scheduler never runs for them. With `RawSyscall` they would need the collector and preemption off for the whole process |
| The programs are written with a small expression compiler, package `bpf` | By hand they would be several hundred instructions with registers kept in the head. The hooks cost about 0.3 µs for a wake-up and its switch |
| The minder samples overdue waits every 5 ms | An exact sum needs a clock that all CPUs write. That was designed, and not built |

## What a move costs

Two virtual machines were used. *Intel* has Linux 7.3, and 7 cores of a busy machine. *AMD* has Linux 6.18, and 30 quiet cores.

| µs | An exit to the host | Waking a thread on a busy CPU | From the bell to the usher | Aiming | The futex | A call |
| --- | --- | --- | --- | --- | --- | --- |
| Intel | 1.6 | 5 | 10-13 | 2-3 | 9-11 | 25 |
| AMD | 3.8 | 19-27 | 52-64 | 7-15 | 76-95 | 130-190 |

The limit is three interrupts: the hook's own, the usher's wake-up, and the push. That is about 15 µs on Intel and 65 on AMD, so a call costs under twice its limit on one, and two to three times on the other.
The rest on AMD is partly the timer that 6.18 arms for the past deadline, and [doing without it gains nothing](#attempts-to-make-them-cheaper).

## What each change gained

One service with a queue for each of 32 threads, at 85% of 7 Intel cores, beside 7 spinning threads. Each cell is one run of 1.5 or 2 s, and gives the p99 in ms, and then the harvest.

| | Requests of 2 ms | 0.2 ms | 0.1 ms |
| --- | --- | --- | --- |
| Alone | 12.0 | 2.0 | 2.1 |
| `cpu.idle` | 19.8, 0.96 | 18.4, 0.98 | |
| Ushers that are called at once | 9.7, 0.97 | 1.6, 0.81 | 1.2, 0.66 |
| After up to half of a service's mean turn, while calls are dear | 10.0, 0.97 | 1.6, 0.84 | 1.1, 0.73 |
| **After up to a whole turn** | 10.8, 0.97 | 1.6, 0.89 | 1.1, 0.78 |

- **A fixed wait** cost a lone thread its speed at 45% load: 0.73 of a core with 200 µs, against 0.80 with none and 0.62 with no ushers. A hook acts only at an event, and events are rare then. So there is no wait while calls are cheap.
- **Nudges.** A trace showed that a lifted service often landed behind batch, and waited for the tick, since the kernel owed batch a few microseconds. That was 0.036 core of waits over 0.5 ms, and 0.004 with a nudge.
- **Times that follow the cost of a call.** On AMD a fixed 40 µs before a nudge was less than an interrupt takes, and over 40% of the calls were needless nudges.

The whole node on AMD, beside nginx, PostgreSQL and a JVM, with a rush of 85%. Each is one short run on one seed, of 40 to 55 s.

| | Kept | Ordinary | Rush | The rush's worst p99 over alone | Ushers' cores, ordinary and rush |
| --- | --- | --- | --- | --- | --- |
| Plain `cpu.idle` | 0.91 | 0.92 | 0.87 | 2.8 | |
| The same with ushers, twice, before the last two fixes | 0.93, 0.94 | 0.97 | 0.77, 0.79 | 1.4, 1.7 | 0.3, 0.7-0.8 |
| Sublet with a lean offer | 0.61 | 0.71 | 0.23 | 0.84 | 1.1, 0.7 |
| The same with no wait | 0.63 | 0.73 | 0.25 | 0.84 | 1.0, 0.9 |
| With a thread on every core. All 19 tasks were killed 6 s into the rush, for a cause that was not recorded | 0.59 | 0.67 | 0.18 | 2.2 | 0.4, 0.5 |
| With the offer reopening at once | 0.73 | 0.85 | 0.27 | 1.1 | 0.5, 0.6 |
| **With a lifted thread known by its own priority** | 0.82 | 0.88 | 0.58 | 1.6 | 0.5, 0.8 |

One more run was void: the host took over a core. [The figures](../../docs/figures.md#beside-real-programs) have the full runs.

## What failed, and wrong guesses

- **A lean offer was expected to save memory for nothing.** With idle cores about, the ushers made 11,000 calls a second, against 3,300 with a thread queued on every core.
- **In the rush, nearly all of batch's time seemed overdue, so the node stopped relying on its ushers.** The guesses were the limit on calls, promises that stuck, slow hand-overs and late nudges. The last two were changed, to no effect.
  The cause was that on AMD a lifted thread starts to run before its lift ends. The hook took it for a real-time thread, and no event tells when that stops. Its CPU then counted as batch's, and could not be called.
  On Intel the lift ends first, so nothing showed there.
- **Nudging at once** whenever the kernel chose batch over a waiting service made 5,000 to 8,000 calls a second on a full node, against 1,000. Batch is owed its 0.3%, and got it 3 µs at a time.
- **Pinned ushers, with a minder in their own process, left a thread with real-time priority for good.** On emulated 6.1 and 6.12, about one `SIGSTOP` in 300 came while the lifted thread had the usher's CPU. The usher could not even die.
  Ushers are now not pinned, so one that wakes runs elsewhere. An usher can also spin in the kernel while the thread runs, past its deadline, so the agent and the keeper mind lifts as well.
  With an agent, none stuck in 1,153 stops. With nobody to mind them, 9 of about 130 stops left the priority for 0.3 to 2.3 s.
- **Linux 6.1's verifier** follows a variable on the stack only through the frame pointer itself, and does not carry a bound from a register back to its variable.

## Attempts to make them cheaper

All of these ran on AMD. **None was kept.**

**A lift with no timer.** A second thread sleeps in `FUTEX_WAIT_REQUEUE_PI`. The usher requeues it onto the lock, which lends the priority, and then signals it, which ends the loan. A small program moved one thread between two busy CPUs about 4,000 times.

| µs for each lift | The system call | The ushers' CPU | Lost by all threads | The last on Intel |
| --- | --- | --- | --- | --- |
| Only waking an usher by a timer | | 14 | 32 | 28 |
| **A deadline that has passed** | 39 | 54 | 94 | 44 |
| Requeue and signal | 13 | 46 | 87 | 61 |
| The same, with the second thread as the decoy | 17 | 54 | 99 | 60 |

So the timer does cost 26 µs, but the second thread's switch and signal cost as much. The same lift takes 107 µs of the usher's CPU beside real programs, twice as much as here.
A profile there put 85% of it where the kernel turns interrupts on again: 38% after the push, 26% after a switch, and 21% after arming the timer. Go's own code took under 3%.

**A longer wait.** The wait changed every 3 s within one run, so that the settings shared a machine. A cell is the mean of 8 or 12 seconds, and a p99 is their median, in ms, for nginx, PostgreSQL and the JVM.

| Wait | Ordinary: calls a second, cores | p99 | Rush: calls a second, cores | p99 |
| --- | --- | --- | --- | --- |
| Alone | | 9.4, 9.3, 16.7 | | 11.2, 14.3, 20.5 |
| **Today's, of up to 1 ms** | 3,150, 0.38 | 8.3, 9.1, 10.5 | 7,300, 0.78 | 10.3, 10.5, 15.1 |
| 2 ms | 2,360, 0.27 | 9.7, 9.6, 12.5 | 5,530, 0.60 | 11.3, 13.4, 18.8 |
| 3 ms | 1,580, 0.19 | 9.2, 10.0, 12.6 | 3,710, 0.40 | 14.4, 15.6, 26.6 |

A millisecond more saves a quarter of the calls, which is about 0.013 of the harvest, and uses all that the p99 has in hand. A whole short run with 1.5 ms kept 0.878, and had PostgreSQL's ordinary p99 at 1.01 of alone.
The p99 meets its target today, and the harvest would miss its own either way, so the wait stays.
Waiting 2.5 ms for one thread and not at all for two made as many calls as a flat 2 ms, for about the same p99. No wait for batch's threads cost what it gained.

**A fuller offer in the rush,** bounded by 2.5 times a third of the cores, and by 0.9 of the memory on offer. Memory then held it to 15 to 17 cores, against 13. Cores stood idle for lack of threads half as long,
but the quota and the queues took that back: 0.50 core was lost to the three, against 0.51. That run's services were busier, at 0.88. It would have needed a wider promise, for no gain that could be shown.

**Sweeping a container only once it can afford the whole sweep** (`journal/patches/prepaid-sweeps.patch`). Sweeps took 0.008 to 0.010 of the idle CPU in three short runs, against 0.010 and 0.011.
In ten simulated pairs the share of the ceiling moved by -0.010 to +0.013. That is too little to put off learning a job's pages.

**The agent** takes 0.16 core beside 25 containers. About 30% of that is Go's scheduler and its wake-ups, 16% the memory alarm, 15% the step, 14% the readings of young containers for their bills, and 14% starts. No one part is worth 0.003 of the harvest.

## Other machines

One short run each, in the run that kept 0.878. Its `alone` was slowed by the host in the rush, so only the ordinary p99 can be compared.

| | Kept | Ordinary, rush | Worst ordinary p99 over alone |
| --- | --- | --- | --- |
| Only batch is moved, as by default on hyperthreads | 0.84 | 0.94, 0.42 | 1.32 |
| All are moved, within halls of 8 that stand in for caches, with a wait of 1.5 ms | 0.83 | 0.92, 0.45 | 0.98 |

With halls, the node closed its offer for much of the rush, and the services' p99 was 12, 13 and 21 ms. A wait in a hall that has no batch counts as overdue, which probably closed it. The kernel still saw one cache, so this shows nothing of a real one's cost.

## What stands in the way

On AMD in the rush, the ushers and their interrupts take about 1.1 of 4.3 idle cores, so no rule can keep more than about 0.75 there. The same count of calls would cost a fifth of that on Intel.
The rush's offer of 13 cores loses 0.5 core more, and causes a fifth of the moves. A fuller one did not get that back.

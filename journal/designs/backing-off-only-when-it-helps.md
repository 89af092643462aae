# Backing off only when it helps

## The problem

A probe near its target held batch back, whatever the cause. A service that began to wait 60 ms for a dependency, on an idle node of 2 cores, left batch 0.03 core. The node kept reopening, and killed 18 tasks a minute.
A histogram with Prometheus's usual buckets did the same: requests of 110 ms were read as 248, against a target of 250.

## The rule

A probe's distress counts against batch unless the service was as slow with batch stopped, within the last 30 s, on a machine that is under 70% busy. The planner stops batch for 1.8 s to find that out.

Each is one run on a kernel, with ushers that move only batch. A node that relies on its ushers ignores a slow probe while it has cores to spare, and kept 1.88 cores in the first case.

| | A slow dependency: cores for batch, and kills in a minute | Wide buckets: the reading, cores for batch, kills |
| --- | --- | --- |
| Before | 0.03, 18 | 248 ms, 0.02, 10 |
| A trial in the planner alone | 0.12, 21 | |
| **The reading in `headroom`, for each service** | 1.68, 0 | 248 ms, 1.82, 0 |
| The histogram's sum bounds the guess (withdrawn) | | 146 ms, 1.92, 0 |

## What failed

- **The planner was the wrong place.** Its unit test passed, and the kernel's run did not. The envelope's breaker reads the probes too, and takes any machine that batch fills for a busy one.
  Now the meter that both read notes what a probe shows whenever no batch has run for 1.5 s. That is a fact, so a hostile planner can't abuse it, and the planner only has to stop batch.
- **One excuse for the node** would have let a service at 25 times its target hide another that batch had pushed to 1.2. Each service has its own.
- **Dropping the planner's caution after a trial** let batch come back whole beside a service at 0.9 of its target, which then missed that for 9 s of a minute. Caution now stands still during a trial.
- **A summary is as slow after a trial as before it,** since it covers far more than 1.8 s. Batch that slowed a service through a lock was excused, and 38% of the requests missed their target, against 1.2% on 0.5.0.
  A summary or a gauge now excuses nothing, which gave 1.5%. Each is one run on a kernel, with no ushers and a summary of 10 s.
- **The histogram's sum gave wrong answers.** The bound took the requests in the p99's bucket to have an exponential tail. A few slow requests among many fast ones were then read as 118 ms for 245, so a service over its target might not hold batch back.
  The only bound that holds for every distribution is Markov's, at about 100 times the mean's distance from the bucket's lower end. That is over a second for the case above, and so of no use. The reading is Prometheus's again, and the trial covers wide buckets too.
- **The trial then excused batch for what a wide bucket hid.** Requests took 105 ms alone, and one in 20 took 240 ms beside batch, against a target of 200. Both were read as 248 ms, so batch went on, and the service missed its target for 24 s in a row.
  A bucket that has the target inside it now excuses nothing. A bucket that ends at the target still does, since all of it meets the target. Each case was run twice on a kernel, with no ushers.

## What it costs

While a service is slow by itself, batch loses about 4 s in 34 to the trials. If a dependency recovers just as batch begins to keep the service exactly as slow, that goes unseen for up to 30 s.

A probe that fails quickly is still no reading, and does not count as distress.

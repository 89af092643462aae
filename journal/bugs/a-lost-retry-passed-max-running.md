# A restore that lost a retry passed `--max-running`

**Found by** the independent test of restores.

**How it showed.** A job with `--max-running 2` ran four tasks. The queue's backup had two as failed, and a `job retry` since then was running them.

**Cause.** The containers of tasks that are final in the restored queue are strays, and only a task's phase took a slot.

**Fix.** Each stray of an open job has a slot until it ends, or its task takes it over. A stray that outlived its container would now stall its job, so two ways to leave one behind are closed:
a refusal that has no record, and an end that was held back until its job's turn.

**Cost.** A task whose output is being read, and which has a stray too, holds two slots meanwhile.

**Test.** `TestTheContainersOfALostRetryHoldTheirJobsSlots`.

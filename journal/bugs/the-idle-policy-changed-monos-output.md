# The idle scheduling policy changed a program's output

**Found by** the independent test of the node, as a lead.

**How it showed.** Under `chrt -i 0`, a Mono program that starts a thread wrote five lines of `unknown policy 5` to standard output, and exited 0. In an emulated guest, whose agent has `CAP_SYS_RESOURCE`, every task had that policy.

**Cause.** The launcher gave it to each command, for harvest.

**Fix.** Commands keep the normal policy. Batch's cgroup still has `cpu.idle`. Sparing only Mono would leave the next runtime that reads its policy.

**Cost.** An agent with that capability loses [what the policy gained](../designs/cpu-harvest.md): 0.04 to 0.09 of the idle CPU, with few threads. That was not measured again.

**Tests.** `TestACommandHasTheNormalSchedulingPolicy`, which fails without the fix in the guest. The test of a lone thread now always sets the idle policy itself, as it did without the capability.

# The audit broke `notice-given` and `keeper-restores-memory`, once each

**Found by** the audit at `78904bc`, with four nodes on cores of their own. Other real agents ran on the same kernel, which its manual advises against.

**`operations`, seed 9208.** A container with 20 s of notice ended as `drained`, and never said that it had SIGTERM. Its last line came 0.3 s before the stop switch. The service had been
taking the whole core for a second, and 0.3 s after the switch the agent killed 14 containers, since "a race for the rest could not be borne". So the notice was cut by a reclaim, as it may be, and the first
reason stood. The judge excuses that only if the service wanted memory, which it did not. Whether the kill or the judge is wrong is not settled; neither was changed.

**`surges`, seed 9207.** With the agent paused, batch still had 967 MiB 2 s after the service held 1,094. The censuses of all four nodes have the same gaps of about 1 s for 20 s around it,
so something held the kernel's lock on cgroups. Who did was not traced.

**Two more runs** had the rig's brokers, schedulers and driver on one core. `jobs` (seed 9205) could not list 60,000 tasks within its 2 s, and stopped. `tasks` (seed 9206) broke
`standby-takes-over` by a millisecond. With four cores for the rig both seeds held.

**Still open,** with no test: neither can be made to repeat yet.

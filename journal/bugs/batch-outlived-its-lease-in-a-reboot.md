# During a reboot, batch ran on after it was reported lost

**Found by** the independent test of the node, with the package under systemd in an emulated guest.

**How it showed.** A service took 60 s to stop. A task was reported `node_lost` after 37 s, so its next attempt could start, and it was still writing after 56 s.

**Cause.** A shutdown stopped the keeper right after the agent. Containers belong to no unit, so nothing ended them before systemd's last kill.

**Not taken.** The keeper could kill batch on SIGTERM when it has no agent. But a restart of both, as in an upgrade, stops them in that order too.

**Fix.** The keeper and its slice have no default dependencies, so no shutdown stops them. In the same guest the task was then gone after 15 s. The keeper still ends with systemd's last SIGTERM, once every unit has stopped. A task that ignores that signal lives until the SIGKILL.

**Test.** `TestAShutdownStopsTheAgentButNotTheKeeper`.

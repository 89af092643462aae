//go:build linux

package cgroup

// RefusedPIDFromAbove reports whether the kernel refused g a process or a thread for the cap of parent, or of a group above
// that. From Linux 6.11, v2 counts a refusal only in the group whose cap it was, which [Group.TimesAtPIDCap] gives.
func (g Group) RefusedPIDFromAbove(parent Group) bool {
	var most, peak int64
	if refused, _ := readKey(g.path(PIDs, "pids.events", "pids.events"), "max"); refused == 0 || readNumbers(g.path(PIDs, "pids.max", "pids.max"), &most) != nil {
		return false
	}
	if readNumbers(g.path(PIDs, "pids.peak", "pids.peak"), &peak) == nil {
		return peak < most
	}
	free, err := parent.FreePIDs() // Before Linux 6.1 there is no peak. The nearer cap is the one that it met.
	return err == nil && free < most
}

// TimesAtPIDCap counts the processes and threads that g's own cap has refused. It is zero where the kernel does not say.
func (g Group) TimesAtPIDCap() int64 {
	times, _ := readKey(g.path(PIDs, "pids.events.local", "pids.events.local"), "max")
	return times
}

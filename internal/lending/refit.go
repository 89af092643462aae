package lending

import (
	"slices"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/host"
)

// forestall returns the victims among containers so large that one would still be dying at the deadline, if it were
// killed only once allocations no longer fit. Those that stay must fit by themselves for as long as that takes.
func (g *MemoryGuard) forestall(containers []host.Container, idle, largest grant.Bytes, d *Decision) []int {
	slow := func(k *host.Container) grant.Resources {
		if KillTime(k.Request.Memory) <= mustFit {
			return grant.Resources{}
		}
		return d.live(k)
	}
	room := idle - grant.Bytes(g.growth*(KillTime(largest)+lookAhead).Seconds())
	return Victims(containers, grant.Resources{Memory: total(containers, slow).Memory - max(0, room)}, slow)
}

// refit returns the victims that must die now, for allocations to fit the machine again within the time that is left.
// A victim's request stays allocated until its last page is free, so under steady growth one overlaps the next, and
// that moment never comes by itself. Each dies at its own last step, since the growth may end before a small one must.
func (g *MemoryGuard) refit(containers []host.Container, idle grant.Bytes, left time.Duration, d *Decision) []int {
	need := grant.Resources{Memory: grant.Bytes(g.sustained*(max(0, left)+lookAhead).Seconds()) - idle}
	for i := range containers {
		if k := &containers[i]; d.live(k).Memory > 0 || k.Phase != host.Gone && KillTime(k.Memory)-killLatency > max(0, left)+host.Step {
			need.Memory += k.Request.Memory
		}
	}
	inTime := func(k *host.Container) grant.Resources {
		if KillTime(k.Request.Memory) > left+host.Step {
			return grant.Resources{}
		}
		return d.live(k)
	}
	if total(containers, inTime).Memory < need.Memory {
		return Victims(containers, need, d.live)
	}
	victims := Victims(containers, need, inTime)
	var going grant.Bytes
	for i := range containers {
		if k := &containers[i]; k.Phase != host.Gone && d.live(k).IsZero() || slices.Contains(victims, i) {
			going += k.Memory
		}
	}
	if g.teardown.takes(going) > left { // They would share too few cores to go one by one.
		return victims
	}
	return slices.DeleteFunc(victims, func(i int) bool { return KillTime(containers[i].Request.Memory) <= left })
}

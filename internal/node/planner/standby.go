package planner

import (
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
)

// Standby guards the services' memory in place of a Policy. It learns nothing that takes more than a step or two.
// The zero value is ready to use.
type Standby struct {
	meter meter
	guard memoryGuard
}

// Observe learns the services' pace from a sample, and decides nothing.
func (b *Standby) Observe(s *host.Sample) {
	if r, fresh := b.meter.read(s); fresh && !b.meter.guessing() {
		b.guard.teardown.see(crowd{capacity: r.capacity, demand: r.used, interference: usualInterference}, false, r.span)
	}
	b.guard.measure(s)
}

// Guard sets d's memory limits, and evicts what the services leave no room for. It returns that room.
func (b *Standby) Guard(s *host.Sample, containers []host.Container, reserve grant.Bytes, d *Decision) grant.Bytes {
	b.Observe(s)
	return b.guard.guard(s, containers, reserve, d)
}

package baseline

import (
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/planner"
)

// idleMemoryMoves is the part of the machine by which unused memory must move for the offer to follow.
const idleMemoryMoves = 50

// plainIdle is a cgroup with cpu.idle and nothing else. It runs a core's worth of tasks for each core, as far as they
// fit the memory that is unused as they start. It sets no limit, and only the kernel kills.
type plainIdle struct{}

func (plainIdle) History() []byte { return nil }

func (plainIdle) Decide(in *planner.Inputs, d *planner.Decision) {
	s := in.Sample
	unused := s.Capacity.Memory - s.MemoryFloor - s.OtherMemory
	for i := range s.Services {
		unused -= s.Services[i].Memory
	}
	step := s.Capacity.Memory / idleMemoryMoves
	if unused < d.Offer.Memory || unused >= d.Offer.Memory+2*step {
		d.Offer = grant.Resources{CPU: s.Capacity.CPU, Memory: max(0, unused-step)}
	}
	d.Limits = host.Limits{Resources: s.Capacity}
}

package baseline

import (
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/envelope"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/planner"
	"sublet.example/sublet/internal/node/reclaim"
)

// static lends only what no service has requested: a fleet with no colocation system.
type static struct{}

func (static) History() []byte { return nil }

func (static) Decide(in *planner.Inputs, d *planner.Decision) {
	s, containers := in.Sample, in.Containers
	var requested grant.Resources
	for i := range s.Services {
		requested = requested.Add(s.Services[i].Request)
	}
	free := s.Capacity.Sub(grant.Resources{Memory: s.MemoryFloor}).Beyond(requested)
	d.Offer, d.Limits, d.Usage.Requested = free, host.Limits{Resources: free}, requested

	// Only a newly placed service makes batch too large.
	over := requests(containers).Beyond(free)
	if over.IsZero() {
		return
	}
	why := container.End{Reason: container.ReclaimedMemory, Detail: "the services' requests leave " + free.String()}
	if over.Memory == 0 {
		why.Reason = container.ReclaimedCPU
	}
	live := func(c *host.Container) grant.Resources {
		if c.Phase != host.Live {
			return grant.Resources{}
		}
		return c.Request
	}
	for _, i := range reclaim.Victims(containers, over, live) {
		d.Evict = append(d.Evict, envelope.Eviction{ID: containers[i].ID, Why: why})
	}
}

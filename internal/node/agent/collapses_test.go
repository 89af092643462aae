package agent

import (
	"testing"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
)

func TestAboveTheTargetCollapsesGoOnOnlyWithinWhatNoEndCanTakeAway(t *testing.T) {
	for _, c := range []struct {
		name                          string
		target, paused, running, want grant.MilliCPU
		collapses                     bool
	}{
		{"within the target", 4000, 1000, 3000, 4000, true},
		{"all are paused", 0, 4000, 0, 4000, true},
		{"most are paused", 0, 3000, 1000, 3000, true},
		{"most run", 2000, 1000, 3000, 4000, false},
	} {
		limits := host.Limits{Resources: grant.Resources{CPU: 4000}, Containers: []host.ContainerLimits{{Collapse: true}}}
		boundCollapses(&limits, c.target, []host.Container{
			{Request: grant.Resources{CPU: c.paused}, Paused: true}, {Request: grant.Resources{CPU: c.running}},
		})
		if limits.CPU != c.want || limits.Containers[0].Collapse != c.collapses {
			t.Errorf("%s: %+v", c.name, limits)
		}
	}
}

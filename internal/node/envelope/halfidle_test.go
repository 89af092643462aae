package envelope

import (
	"testing"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
)

func TestAHalfIdleSmallNodeWithNoTargetsLetsBatchRun(t *testing.T) {
	m := newMachine(size(3, 4), grant.Resources{CPU: 2800, Memory: grant.GiB})
	m.used, m.sample.Services[0].P99Target = 1.4, 0
	m.sample.Services = append(m.sample.Services, host.Service{Workload: "idle", Request: grant.Resources{CPU: 100}})
	m.run(50)
	for step := range 100 {
		m.sample.BatchCPU += host.Step / 2
		if o := m.step(); o.Limits.CPU < grant.Core/2 {
			t.Fatalf("at step %d, batch is held to %v", step, o.Limits.CPU)
		}
	}
}

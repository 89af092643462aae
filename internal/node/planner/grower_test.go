package planner

import (
	"testing"

	"sublet.example/sublet/internal/node/host"
)

func TestAnIdleServiceIsNotSaidToHaveGrown(t *testing.T) {
	var m meter
	s := &host.Sample{Services: []host.Service{{Name: "idle", Instance: 1}}}
	for step := range 100 {
		want := ""
		s.At, s.OtherCPU = s.At.Add(host.Step), s.OtherCPU+host.Step
		if step >= 90 {
			want, s.OtherCPU = "other processes", s.OtherCPU+2*host.Step
		}
		if r, _ := m.read(s); r.grower != want {
			t.Fatalf("in step %d the grower is %q, not %q", step, r.grower, want)
		}
	}
}

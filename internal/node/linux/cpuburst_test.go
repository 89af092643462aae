//go:build linux

package linux_test

import (
	"testing"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

func TestAContainerWithACPULimitCannotGetFarAheadOfIt(t *testing.T) {
	r := open(t, newNode(t, 1))
	if !r.Batch().V2 {
		t.Skip("cgroup v1 allows a container no quota above batch's own")
	}
	const limit = 90
	s := spec(64*grant.MiB, linuxtest.Load("spin", "say=ready", "await="+r.File("end"), "exit=0")...)
	s.Request.CPU, s.Labels = limit, map[string]string{container.CPULimitLabel: "90"}
	r.start("a", s)
	r.hear("a", "ready")
	for _, paused := range []bool{true, false, true, false} {
		r.until("its quota changes", func() bool {
			is, err := r.Batch().Leaf("c-a").Limits()
			if err != nil || is.CPU == 0 || is.CPU > 10*limit {
				t.Errorf("it is held to %v (%v)", is, err)
			}
			return t.Failed() || (is.CPU < limit) == paused
		})
	}
}

package agent

import (
	"testing"
	"time"

	"sublet.example/sublet/container"
)

func TestAReportCountsTheContainersThatWaitForCPU(t *testing.T) {
	s := newStory(t, size(16, 64), size(6, 38))
	s.fill(2, container.Spec{Request: size(1, 4)})
	k := &s.host.Containers()[0]
	k.Denied, k.WaitingSince = 45*time.Second, s.host.Now
	s.run(2 * time.Second)
	if got := s.last.Usage.Waiting; got != 1 {
		t.Errorf("it counts %d", got)
	}
}

package check

import (
	"testing"

	"sublet.example/sublet/container"
)

func TestWithheldLeavesOutOnlyTheQueueThatServicesWorkOffAlone(t *testing.T) {
	victim := func(s *story) {
		s.start("a", size(1, 1))
		s.tap.Died(s.now, "a", container.End{Reason: container.ReclaimedMemory}, 0)
	}
	tell(t, Withheld, []tale{
		{"memory", "for 2.1s", func(s *story) { s.hurt(&s.step.HurtMemory, 0, 2*sec+tick) }},
		{"batch runs on", "for 2.1s", func(s *story) { s.step.Batch.CPU = leastCPU + 1; s.hurt(&s.step.HurtCPU, 0, 2*sec+tick) }},
		{"a victim has the cores", "for 2.1s", func(s *story) { victim(s); s.hurt(&s.step.HurtCPU, 0, 2*sec+tick) }},
		{"each replica has its own", nearMiss, func(s *story) { s.hurt(&s.step.HurtMemory, 0, 2*sec); s.hurt(&s.step.HurtMemory, 1, 2*sec) }},
	})

	s := newStory()
	victim(s)
	s.step.Batch.CPU = leastCPU
	s.hurt(&s.step.HurtMemory, 0, 2*sec)
	s.tap.Gone(s.now, "a")
	s.hurt(&s.step.HurtCPU, 0, 6*sec)
	if found := s.findings(); found.Counts[Restore] != 1 || found.Counts[Withheld] != 0 {
		t.Errorf("a queue after the memory is back: %+v", found.Examples)
	}
}

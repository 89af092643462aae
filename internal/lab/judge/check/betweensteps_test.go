package check

import (
	"testing"

	"sublet.example/sublet/grant"
)

func TestAStartIsJudgedByTheStepInWhichItCameToo(t *testing.T) {
	startBefore := func(steps ...grant.Resources) func(*story) {
		return overcommitting(func(s *story) {
			s.step.Idle = size(3, 50)
			s.wait(2 * sec)
			s.now += tick / 2
			s.start("a", size(8, 1))
			s.now -= tick / 2
			for _, s.step.Idle = range steps {
				s.wait(tick)
			}
		})
	}
	tell(t, Overlent, []tale{
		{"a service has just left", nearMiss, startBefore(size(10, 50))},
		{"it left too little", "at most 3.1 had been idle", startBefore(size(3.1, 50))},
		{"it leaves a step later", "at most 3 had been idle", startBefore(size(3, 50), size(10, 50))},
	})
}

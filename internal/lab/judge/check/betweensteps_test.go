package check

import (
	"errors"
	"testing"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/knownbug"
)

func TestAStartOnCoresThatAServiceHasJustLeftIsNotOverlent(t *testing.T) {
	s := newStory()
	s.run.Sharing.Patience, s.step.Idle = grant.DefaultPatience, size(3, 50)
	s.wait(2 * sec)
	s.step.Idle = size(10, 50) // The service leaves, as the next step will show.
	s.now += tick / 2
	s.start("a", size(8, 1))
	s.now -= tick / 2
	s.wait(2 * sec)
	var broken error
	for _, v := range s.findings().Examples {
		if v.Name != Overlent {
			t.Fatalf("%+v", v)
		}
		broken = errors.New(v.Evidence)
	}
	knownbug.Shows(t, "false-overlent", "took allocations to 8 cores, and at most 3 had been idle", broken)
}

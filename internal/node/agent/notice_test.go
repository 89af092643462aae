package agent

import (
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/node/host"
)

func TestAStopThatIsRepeatedToANewAgentGivesNoSecondNotice(t *testing.T) {
	s := newStory(t, size(16, 64), size(8, 20))
	s.fill(1, withNotice(15*time.Second))
	s.order(link.Order{Stops: []container.ID{"c0"}})
	s.run(12 * time.Second)
	s.restart()
	s.relink()
	s.order(link.Order{Stops: []container.ID{"c0"}})
	s.wantPhases(host.Warned)
	s.run(4 * time.Second)
	s.wantEnds(map[container.ID]container.Reason{"c0": container.Stopped})
}

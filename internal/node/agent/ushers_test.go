package agent

import (
	"testing"
	"time"

	"sublet.example/sublet/internal/node/host"
)

func TestAReportSaysWhatTheUshersMove(t *testing.T) {
	s := newStory(t, size(16, 64), size(6, 38))
	for _, moves := range []host.Ushering{host.MovesAll, host.MovesNothing, host.MovesBatch} {
		s.host.Ushers.Moves = moves
		if s.run(2 * time.Second); host.Ushering(s.last.Usage.Ushers) != moves {
			t.Errorf("with ushers at %d it reports %+v", moves, s.last.Usage)
		}
	}
}

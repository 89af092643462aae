package report

import (
	"testing"

	"sublet.example/sublet/container"
)

// On a real node, the speed is a mean that one starved container hardly moves.
func TestCalmSlowdownGoesByAContainersOwnProgress(t *testing.T) {
	r := judged(func(s *script) {
		s.until(40 * sec)
		s.start("starved", size(2, 1))
		s.until(140 * sec)
		s.end("starved", container.Exited, 40*sec)
	})
	equal(t, "slowdown", r.Slowdown, Ratios{5, 5})
	equal(t, "calm_slowdown", r.CalmSlowdown, r.Slowdown)
}

func TestCalmSlowdownLeavesOutASurge(t *testing.T) {
	r := judged(func(s *script) {
		s.until(40 * sec)
		s.start("waits", size(2, 1))
		s.step.Speed = 0.5
		s.until(80 * sec)
		s.step.Idle, s.step.Speed = size(2, 50), 0.125
		s.until(160 * sec)
		s.end("waits", container.Exited, 60*sec)
	})
	equal(t, "slowdown", r.Slowdown, Ratios{4, 4})
	equal(t, "calm_slowdown", r.CalmSlowdown, Ratios{2, 2})
}

package patience

import (
	"testing"
	"time"

	"sublet.example/sublet/mono"
)

func TestPatienceFollowsRecentSilencesWithinItsBounds(t *testing.T) {
	const s = time.Second
	p := Patience{Least: s, Most: 8 * s}
	for _, step := range []struct{ at, silence, want time.Duration }{
		{0, s / 4, s}, {0, 2 * s, 4 * s}, {0, s, 4 * s}, {halfLife, 0, 2 * s}, {halfLife, time.Hour, 8 * s}, {time.Hour, 0, s},
	} {
		now := mono.Time(step.at)
		if p.Observe(now, step.silence); p.Limit(now) != step.want {
			t.Errorf("at %v, after a silence of %v: got %v, want %v", step.at, step.silence, p.Limit(now), step.want)
		}
	}
}

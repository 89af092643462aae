package lending

import (
	"time"

	"sublet.example/sublet/mono"
)

const (
	// A dip begins when containers' speed falls under dipBelow, and has passed once they could have dipOver again.
	dipBelow, dipOver = 0.36, 0.75
	// longestDip is the most seconds that a dip can last and still be ridden out.
	longestDip = 48
	// usualWait is the seconds that are left of a dip that passes, by the time that it has become a threat.
	usualWait = 5
)

// dips learns whether a node's deep dips in idle CPU pass by themselves, as spikes do, or last, as a surge does.
type dips struct {
	held    float64 // The requests at the start of the present dip. Zero outside one.
	began   mono.Time
	seconds int
	passing float64      // The recent share of dips that passed in time.
	long    [2]mono.Time // When the last two passed that used up much of a minute's slack.
}

func (p *dips) add(now mono.Time, speed, available, held float64) {
	switch {
	case p.held == 0 && speed < dipBelow:
		p.held, p.began, p.seconds = held, now, 0
	case p.held == 0:
	case available > p.held*dipOver:
		if p.seconds >= 3 && p.seconds < longestDip {
			p.passing += (1 - p.passing) * 0.55
		}
		if p.seconds >= 12 && p.seconds < longestDip {
			p.long = [2]mono.Time{now, p.long[0]}
		}
		p.held = 0
	default:
		if p.seconds++; p.seconds == longestDip {
			p.passing *= 0.75
		} else if p.seconds > minuteLen {
			p.held = 0
		}
	}
}

// shouldPass reports whether the node is in a dip that is worth waiting out.
func (p *dips) shouldPass() bool { return p.held > 0 && p.seconds < longestDip && p.passing > 0.5 }

// hazard returns the chance that a dip passes in the next second.
func (p *dips) hazard() float64 { return p.passing / usualWait }

// frequent reports whether long dips come so often that containers need full speed between them.
func (p *dips) frequent(now mono.Time) bool {
	return p.long[1] != 0 && now.Sub(p.long[1]) < 15*time.Minute
}

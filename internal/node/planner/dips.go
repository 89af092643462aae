package planner

import (
	"time"

	"sublet.example/sublet/mono"
)

const (
	// A dip begins when containers' speed falls under dipSpeed, and batch's cores under dipBelow of the usual.
	// It has passed once they are back to dipOver.
	dipSpeed, dipBelow, dipOver = 0.5, 0.6, 0.7
	// deepSpeed is the speed under which a dip uses up a minute's slack.
	deepSpeed = 0.36
	// longestDip is the most seconds that a deep dip can last and still be ridden out.
	longestDip = 48
	// After lastingDip, what batch has in a dip has become the usual.
	lastingDip = 90 * time.Second
	// settling is how long the cores take to find their level after a fall.
	settling = 1500 * time.Millisecond
	// dipsKept is how many lengths are remembered.
	dipsKept = 32
)

// dips learns how a node's dips in idle CPU end: after a usual time, as spikes do, or not at all, as a surge does.
type dips struct {
	dip
	endedAt mono.Time    // Of the last.
	usual   float64      // The cores that batch has used outside dips.
	lengths []float32    // The seconds from each recent dip's last fall to its end, oldest first.
	passing float64      // The recent share of deep dips that passed in time.
	long    [2]mono.Time // When the last two passed that used up much of a minute's slack.
}

// dip is the present one. It is zero outside one.
type dip struct {
	began mono.Time
	deep  float64 // Its seconds under deepSpeed.
	fall          // The last.
	// before is the fall before that, if the dip has deepened. That is a second spike on top of the first, which will end first.
	before fall
}

type fall struct {
	at    mono.Time
	cores float64 // That it left batch.
}

func (p *dips) step(now mono.Time, r *reading, available, held float64) {
	switch since := now.Sub(p.at); {
	case p.began == 0 && available < min(dipSpeed*held, dipBelow*p.usual):
		p.dip = dip{began: now, fall: fall{now, available}}
	case p.began == 0:
		ease(&p.usual, min(available, held), r.span, 20)
	case since > lastingDip:
		p.usual = available
		p.end(now)
	case available > dipOver*p.usual:
		p.end(now)
	case since < settling:
		p.cores = available
	case available < min(0.7*p.cores, p.cores-r.capacity/40):
		p.before, p.fall = p.fall, fall{now, available}
	default:
		ease(&p.cores, available, r.span, 1)
	}
	if p.began != 0 && available < deepSpeed*held {
		if p.deep < longestDip && p.deep+r.span >= longestDip {
			p.passing *= 0.75
		}
		p.deep += r.span
	}
}

func (p *dips) end(now mono.Time) {
	length := now.Sub(p.at)
	if length > time.Second {
		p.remember(float32(length.Seconds()))
	}
	if length <= lastingDip && p.deep < longestDip {
		if p.deep >= 3 {
			p.passing += (1 - p.passing) * 0.55
		}
		if p.deep >= 12 {
			p.long = [2]mono.Time{now, p.long[0]}
		}
	}
	p.dip, p.endedAt = dip{}, now
}

func (p *dips) remember(length float32) {
	if len(p.lengths) == dipsKept {
		p.lengths = p.lengths[:copy(p.lengths, p.lengths[1:])]
	}
	p.lengths = append(p.lengths, length)
}

// shouldPass reports whether the node is in a dip that is worth waiting out, or has only just left one.
func (p *dips) shouldPass(now mono.Time) bool {
	return p.passing > 0.5 && (p.began != 0 && p.deep < longestDip || now.Sub(p.endedAt) < 2*time.Second)
}

// holds reports whether a moment was in the present dip.
func (p *dips) holds(t mono.Time) bool { return p.began != 0 && t >= p.began }

// frequent reports whether long dips come so often that containers need full speed between them.
func (p *dips) frequent(now mono.Time) bool {
	return p.long[1] != 0 && now.Sub(p.long[1]) < 15*time.Minute
}

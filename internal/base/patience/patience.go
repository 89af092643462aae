// Package patience says how long a peer may be silent before it is taken for gone. A fixed limit is either slow on a
// quiet network or hasty on a busy one, so this one follows the silences that turned out to mean nothing.
package patience

import (
	"math"
	"time"

	"sublet.example/sublet/mono"
)

// halfLife is how quickly a silence is forgotten.
const halfLife = time.Minute

// Patience is twice the longest recent silence, between Least and Most. It is not safe for concurrent use.
type Patience struct {
	Least, Most time.Duration

	longest time.Duration
	at      mono.Time
}

// Observe takes a silence that has ended.
func (p *Patience) Observe(now mono.Time, silence time.Duration) {
	if silence = min(silence, p.Most/2); 2*silence > p.Limit(now) {
		p.longest, p.at = silence, now
	}
}

// Limit returns how long to wait.
func (p *Patience) Limit(now mono.Time) time.Duration {
	kept := math.Exp2(-float64(now.Sub(p.at)) / float64(halfLife))
	return max(p.Least, time.Duration(2*kept*float64(p.longest)))
}

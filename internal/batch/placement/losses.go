package placement

import (
	"math"
	"time"

	"sublet.example/sublet/mono"
)

const (
	// lossMemory is how long a node's losses are held against it.
	lossMemory = 3 * time.Hour
	// A node counts as half lossy once it has lost halfLoss of its work, and leastLoss core-seconds besides.
	halfLoss, leastLoss = 0.05, 300
)

// losses is the recent work of a node's containers, in core-seconds. An outlook tells how far a node's room falls, but
// not whether that kills: a squeeze rides out a quick wave, and a node that knows its slow one holds back in time.
type losses struct {
	lost, all float64
	at        mono.Time
	lossy     float64 // From 0 to 1.
}

func (l *losses) add(now mono.Time, work float64, killed bool) {
	keep := math.Exp(-float64(now.Sub(l.at)) / float64(lossMemory))
	l.lost, l.all, l.at = l.lost*keep, l.all*keep+work, now
	if killed {
		l.lost += work
	}
	l.lossy = l.lost / (l.lost + halfLoss*l.all + leastLoss)
}

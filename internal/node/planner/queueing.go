package planner

import (
	"math"

	"sublet.example/sublet/internal/node/headroom"
)

// queueing says how much of a probe's p99 is a wait for a core. On a small or a busy machine most of it is, even with no batch.
// Taken for work, it would ask for several times the spare cores that the services need.
type queueing struct {
	// factor is the p99 over a request's work, or zero before the first reading. It errs low: a probe may be seconds old,
	// so it goes by the quietest of the last seconds.
	factor float64

	used, batch float64 // Over the last second.
}

func (q *queueing) add(r *reading) {
	if q.factor == 0 {
		q.used, q.batch, q.factor = r.used, r.batch, 1
	}
	ease(&q.used, r.used, r.span, 1)
	ease(&q.batch, r.batch, r.span, 1)
	spare := max(0.1, r.capacity-q.used-q.batch*(1-headroom.Yielded(q.used/r.capacity)))
	cores := q.used + spare
	// Sakasegawa's approximation of the chance that a request waits. The wait's tail is as in tailCores.
	waits := math.Pow(q.used/cores, math.Sqrt(2*(cores+1))-1)
	factor := 1 + math.Log(max(1, 100*waits))/(2*spare)
	ease(&q.factor, factor, r.span, 10)
	q.factor = min(q.factor, factor)
}

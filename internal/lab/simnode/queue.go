package simnode

import "math"

// The model counts in float64 cores and seconds.

// missShare is the share of requests that may take longer than a p99 target.
const missShare = 0.01

// kind is what the queue needs to know of a service.
type kind struct {
	work, target, interference float64
}

// demand is what a node's services ask for during one step.
type demand struct {
	cores     float64 // C: what the node has.
	sum       float64 // The sum of D.
	sensitive float64 // The sum of D x interference.
	requests  float64 // A second.
	// Ushers bring batch's threads to idle cores, and the services' threads to those that run batch.
	followed, fetched bool
}

func (d *demand) add(k *kind, cores float64) {
	d.sum += cores
	d.sensitive += cores * k.interference
	d.requests += cores / k.work
}

func (d *demand) idle() float64 { return max(0, d.cores-d.sum) }

// room is the largest B for which B <= C - A, although A rises with B.
func (d *demand) room() float64 {
	idle := d.idle()
	if idle == 0 {
		return 0
	}
	return idle * idle / (idle + d.sensitive)
}

// queue is the services' shared queue during one step, beside some amount of batch.
type queue struct {
	crowding float64 // B / I.
	load     float64 // A.
	cores    float64 // c.
	withheld float64 // C - c: the cores of batch's that the services can't count on.
	waits    float64 // The chance that a request waits.
	decay    float64 // How fast the chance of a longer wait falls, a second.
	backlog  float64 // The wait behind carried work.
	jammed   bool    // Every target is missed.
}

func (d *demand) queue(batch float64) queue {
	q := queue{load: d.sum, cores: d.cores}
	if batch > 0 {
		q.crowding = batch / d.idle()
		q.load += d.sensitive * q.crowding
		yielded := max(0, 0.95-q.load/d.cores)
		if q.withheld = (1 - yielded) * batch; d.fetched {
			q.withheld *= unfetched
		}
		q.cores -= q.withheld
	}
	// Rounding must not let a queue that batch has filled exactly pass for one with room.
	if q.jammed = q.load >= q.cores*(1-1e-12); !q.jammed && q.load > 0 {
		q.waits = erlang(q.cores, q.load)
		q.decay = 2 * (q.cores - q.load) * d.requests / q.load // Twice the rate of M/M/c: a request bears half of the wait.
	}
	return q
}

// serve runs the queue for a time, of which the services were stalled for some. It returns the work that was done
// and the work that is carried on.
func (q *queue) serve(carried, seconds, stalled float64) (done, left float64) {
	work := carried + q.load*seconds
	done = min(work, q.cores*(seconds-stalled))
	q.backlog = max(carried, work-done) / q.cores
	q.jammed = q.jammed || stalled > 0
	return done, work - done
}

func (q *queue) cost(k *kind) float64 { return 1 + k.interference*q.crowding }

func (q *queue) latency(k *kind) latency {
	least := k.work*q.cost(k) + q.backlog
	if q.jammed {
		return latency{least: least + k.target}
	}
	return latency{least, q.waits, q.decay}
}

// pressure is the share of time in which a kernel would show a service's threads waiting for a core. A service
// queues most requests in its own memory, so this is far below the chance of a wait. The figures match an 8-core
// machine at 85% load: 2% alone, 3 to 8% under a quota that held the target, 11 to 14% under cpu.idle alone.
func (q *queue) pressure(cores float64) float64 {
	if q.load >= q.cores {
		return 0.4
	}
	return q.waits * (0.035 + 0.7*(1-q.cores/cores))
}

// latency is how long one service's requests take in one step: least, and for some an exponential wait on top.
type latency struct {
	least, waits, decay float64
}

// over returns the share of requests that take longer than t.
func (l *latency) over(t float64) float64 {
	if t < l.least {
		return 1
	}
	return l.waits * math.Exp(-l.decay*(t-l.least))
}

func (l *latency) misses(target float64) bool {
	if target < l.least {
		return true
	}
	const surely = 4.61 // Just over -log(missShare).
	return l.waits > missShare && l.decay*(target-l.least) < surely && l.over(target) > missShare
}

// slowest returns the time that the given share of requests exceeds.
func (l *latency) slowest(share float64) float64 {
	if share >= l.waits {
		return l.least
	}
	return l.least + math.Log(l.waits/share)/l.decay
}

// stepsPerSecond is how many steps a second pools.
const stepsPerSecond = 10

// p99 pools a second's steps, each weighted by its requests. guess, if it is not zero, is near the answer.
func p99(steps *[stepsPerSecond]latency, weights *[stepsPerSecond]float64, guess float64) float64 {
	var allowed, waiting float64
	for i, w := range weights {
		allowed += w * missShare
		waiting += w * steps[i].waits
	}
	if allowed == 0 {
		return 0
	}
	least, later := leastP99(steps, weights, allowed)
	if waiting+later <= allowed {
		return least
	}
	// The logarithm of the share that is over t is convex and nearly straight, which suits Newton's method.
	t := max(least, guess)
	for range 20 {
		var over, slope float64
		for i, w := range weights {
			share := w * steps[i].over(t)
			over += share
			slope += share * steps[i].decay
		}
		next := least
		if slope > 0 {
			next = max(least, t+math.Log(over/allowed)*over/slope)
		}
		if math.Abs(next-t) < 0.01*t {
			return next
		}
		t = next
	}
	return t
}

// leastP99 returns the p99 if no request waited, and the weight of the steps that are slower still.
func leastP99(steps *[stepsPerSecond]latency, weights *[stepsPerSecond]float64, allowed float64) (least, later float64) {
	for below := math.Inf(1); ; below = least {
		weight := 0.0
		least = 0
		for i := range steps {
			if t := steps[i].least; t == least {
				weight += weights[i]
			} else if t > least && t < below {
				least, weight = t, weights[i]
			}
		}
		if later+weight > allowed {
			return least, later
		}
		later += weight
	}
}

package planner

import (
	"math"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/node/envelope"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

const (
	// Every container gets a third of its request over any minute: 20 s at full speed. The envelope kills at 21 s, as its
	// count is up to a second old. Kills are planned for owedPlanned, so that a wobble is no emergency.
	owedPlanned, owedAtLeast = 21.7, 21.2
	// No limit holds a dying container. Where batch's is under tightShare of what it could take, one may hurt the
	// services. Kills then leave them restFor between batches, so that no hurt lasts 2 s.
	tightShare = 0.65
	restFor    = 1100 * time.Millisecond
	// cpuNotice is the most notice that a container evicted for CPU gets.
	cpuNotice = time.Second
	// A young container is killed before it is mostSlowdown times slower than it asked to be. In a dip that should pass it is
	// spared, if batch's cores over the last minute have been this healthy a share of its requests.
	mostSlowdown = 2.9
	healthy      = 0.4
	// recovering is the speed at which a young container is catching up, however far behind it is.
	recovering = 0.5
)

// squeeze decides when slowing batch down is no longer enough.
type squeeze struct {
	odometer  odometer
	speeds    minute  // The odometer's progress in each second.
	counted   float64 // Its reading at the last second.
	available float64 // The cores that batch may have, smoothed.
	latest    float64 // The same, as of this step.
	cores     minute  // The same in each second.
	settled   int     // The seconds since that last jumped.
	dips      *dips
	futures   []future  // Kept only for its memory.
	hurtAt    mono.Time // When a victim may last have hurt.
	// young is the last second's evictions of young containers. The envelope may put them off, so each step asks again.
	young []envelope.Eviction
}

// step counts the speed that containers were allowed.
func (q *squeeze) step(now mono.Time, speed float64, r *reading, available, held float64) {
	q.dips.step(now, r, available, held)
	q.latest = available
	ease(&q.available, available, r.span, 5)
	q.odometer.advance(now, speed)
}

// eachSecond evicts early, while a few kills are enough to keep the promise for the rest.
func (q *squeeze) eachSecond(now mono.Time, containers []host.Container, m *second, b batch, h *habits, teardown float64, d *Decision) {
	speed := min(1, (q.odometer.reading-q.counted)/m.span)
	q.counted = q.odometer.reading
	q.speeds.add(speed, 1)
	q.record(m)
	waiting := q.dips.shouldPass(now) && h.available.mean() >= healthy*b.held.cpu
	if q.young = q.young[:0]; now.Sub(q.hurtAt) < restFor {
		return
	}
	var young []int
	for i := 0; i < len(containers) && m.available < b.held.cpu; i++ { // With enough for all, the services slowed none.
		// Waiting out a dip is for the sake of work that was done before it.
		k := &containers[i]
		if k.Phase < host.Dying && (!waiting || q.dips.holds(k.Started)) && q.starved(now, k, speed) && !d.Evicting(k) {
			young = append(young, i)
		}
	}
	for _, i := range young {
		d.Add(&containers[i], container.ReclaimedCPU, tooLittleForAll(m, b, d), 0)
		q.young = append(q.young, d.Evict[len(d.Evict)-1])
	}
	fast := min(q.available, m.available) > healthy*b.held.cpu && q.speeds.mean() > 0.45
	if q.settled == 0 || fast || max(q.available, m.available, q.latest) >= b.held.cpu {
		return
	}
	steady := steadyCores(&q.cores, q.settled, m.capacity, h.ramp.rate > 0)
	q.futures = q.dips.endings(lasting(q.futures[:0], &steady, sway(&q.cores, m.capacity)), now, &steady)
	c := crunch{speeds: &q.speeds, containers: containers, size: d.live, oldest: now.Sub(containers[0].Started), exitRate: h.exitRate(), teardown: teardown / b.held.cpu}
	for _, i := range c.victims(q.futures) {
		d.Add(&containers[i], container.ReclaimedCPU, tooLittleForAll(m, b, d), cpuNotice)
	}
}

// record notes a second's cores. After a jump the estimate overshoots, and takes a second or two to come back.
func (q *squeeze) record(m *second) {
	q.cores.add(m.available, m.available)
	if q.settled++; math.Abs(m.available-q.cores.ago(1)) > m.capacity/16 || math.Abs(m.latest-m.available) > m.capacity/32 {
		q.settled = 0
	}
}

// starved reports whether a container has been squeezed from its start, to under a third of its speed. It has next
// to nothing to lose, and is better off on another node. One that was spared until it fell far behind stays spared.
func (q *squeeze) starved(now mono.Time, k *host.Container, speed float64) bool {
	const grace, ahead = 8 * time.Second, 1.5
	age := now.Sub(k.Started)
	crawling := age >= grace-3*time.Second && k.Denied > age*4/5 // Its kill may have to wait that long behind another's.
	if age < grace && !crawling || age >= time.Minute-time.Second || speed >= recovering {
		return false
	}
	if k.Denied < age/4 { // The odometer is all of batch's. One that slept lost nothing by that, and would gain nothing elsewhere.
		return false
	}
	const unseen = 1.02 // A count of what was denied misses the container's launch, and is up to a turn old.
	done := min(q.odometer.reading-q.odometer.at(k.Started), age.Seconds()-unseen*k.Denied.Seconds())
	return done+ahead*speed < (age.Seconds()+ahead)/mostSlowdown && (age < grace+2*time.Second || done > (age.Seconds()-ahead)/3)
}

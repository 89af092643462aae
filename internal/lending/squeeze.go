package lending

import (
	"cmp"
	"fmt"
	"math"
	"sort"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/host"
	"sublet.example/sublet/mono"
)

const (
	// Every container gets a third of its request over any minute: 20 s at full speed. Kills are planned for owedPlanned,
	// so that a wobble is no emergency, and forced at owedAtLeast.
	owedPlanned = 20.7
	owedAtLeast = 20.2
	// No limit holds a dying container. Where batch's is under tightShare of what it could take, one may hurt the
	// services. Kills then leave them restFor between rounds, so that no hurt lasts 2 s.
	tightShare = 0.65
	restFor    = 1100 * time.Millisecond
	// deniedError is the seconds that a count of what one container was denied may miss, as its readings are up to a round old.
	deniedError = 0.4
	// cpuNotice is the most notice that a container evicted for CPU gets.
	cpuNotice = time.Second
	// A young container is killed before it is mostSlowdown times slower than it asked to be. In a dip that should pass it is
	// spared, if batch's cores over the last minute have been this healthy a share of its requests.
	mostSlowdown = 2.9
	healthy      = 0.4
)

// squeeze decides when slowing batch down is no longer enough.
type squeeze struct {
	odometer          odometer
	speeds            minute  // The odometer's progress in each second.
	counted           float64 // Its reading at the last second.
	available         float64 // The cores that batch may have, smoothed.
	latest            float64 // The same, as of this step.
	dips              dips
	past              past
	spells            spells
	id                int
	got, could, upset float64
	hurtAt            mono.Time // When a victim may last have hurt.
	grower            string    // As in the last reading.
}

// step counts the speed that containers were allowed, and evicts those whose minute is about to end short.
func (q *squeeze) step(now mono.Time, containers []host.Container, speed float64, r *reading, available float64, d *Decision) {
	q.latest, q.grower = available, cmp.Or(r.grower, "no service")
	ease(&q.available, available, r.span, 5)
	const span = time.Minute - 3*host.Step
	had := q.odometer.advance(now, speed) - q.odometer.at(now.Add(-span))
	for i := range containers {
		k := &containers[i]
		if min(had, (span-k.Denied).Seconds()-deniedError) < owedAtLeast && k.Phase < host.Dying && now.Sub(k.Started) >= span && !d.Evicting(k.ID) {
			d.evict(k, container.ReclaimedCPU, fmt.Sprintf("services used %.1f of %.0f cores, and over the last minute "+
				"had left batch under a third of its requests; %s grew most", r.used, r.capacity, q.grower), 0)
		}
	}
}

// eachSecond evicts early, while a few kills are enough to keep the promise for the rest. usual is the
// cores that batch could have had over the last minute.
func (q *squeeze) eachSecond(now mono.Time, containers []host.Container, m *second, b batch, h *habits, d *Decision) {
	usual := h.available.mean()
	jumped := q.upset > 0
	if Foresee == 1 {
		if q.id == 0 {
			Seen = append(Seen, nil)
			q.id = len(Seen)
		}
		Seen[q.id-1] = append(Seen[q.id-1], seenAt{now, float32(m.available)})
	} else if Foresee == 2 && q.id == 0 {
		ids++
		q.id = ids
	}
	if math.Abs(q.latest-m.available) > m.capacity/32 {
		q.past.add(q.latest)
		jumped = true
	} else {
		q.past.add(m.available)
	}
	if n := len(q.past.cores); n > 1 && math.Abs(float64(q.past.cores[n-1]-q.past.cores[n-2])) > m.capacity/16 {
		jumped = true
	}
	speed := min(1, (q.odometer.reading-q.counted)/m.span)
	q.counted = q.odometer.reading
	q.speeds.add(speed, 1)
	if m.available < b.held.cpu && b.dying == 0 {
		ease(&q.got, min(1, speed*b.held.cpu/max(m.available, 0.01)), 1, 30)
		ease(&q.could, 1, 1, 30)
	}
	q.dips.add(now, speed, m.available, b.held.cpu)
	// Hope for the best of the recent readings, and plan for the worst, unless the dip is ending.
	hope, plan := max(q.available, m.available, q.latest), min(q.available, m.available)
	if q.latest > 1.5*plan {
		plan = q.latest
	}
	waiting := q.dips.shouldPass() && usual >= healthy*b.held.cpu
	readings := func() string {
		return fmt.Sprintf("services used %.1f cores and left %.1f for the %.1f that batch requested, "+
			"too little for each container to get a third; %s grew most", m.used, m.available, b.held.cpu, q.grower)
	}
	if now.Sub(q.hurtAt) < restFor {
		return
	}
	var young []int
	for i := range containers {
		// Waiting out a dip is for the sake of work that was done before it.
		k := &containers[i]
		if k.Phase < host.Dying && (!waiting || k.Started >= q.dips.began) && q.starved(now, k, speed) && !d.Evicting(k.ID) {
			young = append(young, i)
		}
	}
	cores := victimCores(0) + plan
	for _, i := range paced(containers, young, cores, d) {
		d.evict(&containers[i], container.ReclaimedCPU, readings(), 0)
	}
	if hope >= b.held.cpu || speed > 0.6 && q.speeds.mean() > 0.8 {
		return
	}
	if kNew > 0 && Foresee != 1 {
		c := crunch2{speeds: &q.speeds, containers: containers, size: d.live, oldest: now.Sub(containers[0].Started), rate: kExit * h.exited / max(h.held, 1), eff: 1 - kEff*(1-(q.got+0.2)/(q.could+0.2))}
		if jumped && kJump > 0 && Foresee == 0 || min(m.available, q.available) > 0.4*b.held.cpu && q.speeds.mean() > 0.45 {
			return
		}
		if Foresee == 2 {
			x := Seen[q.id-1]
			i := sort.Search(len(x), func(i int) bool { return x[i].at > now.Add(time.Second/2) })
			f := future{weight: 1}
			for t := range horizon {
				f.cores[t] = float64(x[min(i+t, len(x)-1)].v)
			}
			c.futures = []future{f}
		} else {
			c.futures = q.past.futures(m.capacity, q.latest, h.ramp.rate > 0)
			if kNew == 2 {
				c.futures = q.spells.futures(c.futures)
			}
		}
		for _, i := range paced(containers, c.victims(), cores, d) {
			d.evict(&containers[i], container.ReclaimedCPU, readings(), cpuNotice)
		}
		return
	}
	c := crunch{speeds: &q.speeds, containers: containers, size: d.live, oldest: now.Sub(containers[0].Started), cores: plan}
	for _, i := range paced(containers, c.victims(hope, q.dips.hazard()), cores, d) {
		d.evict(&containers[i], container.ReclaimedCPU, readings(), cpuNotice)
	}
}

// starved reports whether a container has been squeezed from its start, to under a third of its speed. It has next
// to nothing to lose, and is better off on another node. One that was spared until it fell far behind stays spared.
func (q *squeeze) starved(now mono.Time, k *host.Container, speed float64) bool {
	const grace, ahead = 8 * time.Second, 1.5
	age := now.Sub(k.Started)
	if age < grace || age >= time.Minute-time.Second {
		return false
	}
	const unseen = 1.02 // A count of what was denied misses the container's launch, and is up to a round old.
	done := min(q.odometer.reading-q.odometer.at(k.Started), age.Seconds()-unseen*k.Denied.Seconds())
	return done+ahead*speed < (age.Seconds()+ahead)/mostSlowdown && (age < grace+2*time.Second || done > (age.Seconds()-ahead)/3)
}

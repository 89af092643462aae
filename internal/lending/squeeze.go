package lending

import (
	"cmp"
	"fmt"
	"math"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/host"
	"sublet.example/sublet/mono"
)

const (
	// Every container gets a third of its request over any minute: 20 s at full speed. Kills are planned for owedPlanned,
	// so that a wobble is no emergency, and forced at owedAtLeast.
	owedPlanned, owedAtLeast = 20.8, 20.1
	// A squeeze ends in kills once the speed that would keep that promise reaches patience, or the minute has only
	// closing seconds left. Waiting longer may see the dip pass, but takes many more kills if it does not.
	patience = 0.38
	closing  = 12
	// overkill keeps one round of kills from being followed by another.
	overkill = 1.05
	// cpuNotice is the most notice that a container evicted for CPU gets.
	cpuNotice = time.Second
)

// squeeze decides when slowing batch down is no longer enough.
type squeeze struct {
	odometer    odometer
	speeds      minute  // The odometer's progress in each second.
	counted     float64 // Its reading at the last second.
	available   float64 // The cores that batch may have, smoothed.
	latest      float64 // The same, as of this step.
	dips        dips
	latestSpeed float64
	grower      string // As in the last reading.
}

// step counts the speed that containers were allowed, and evicts those whose minute is about to end short.
func (q *squeeze) step(now mono.Time, containers []host.Container, speed float64, r *reading, available float64, d *Decision) {
	q.latest, q.grower = available, cmp.Or(r.grower, "no service")
	ease(&q.available, available, r.span, 5)
	const span = time.Minute - 3*host.Step
	if q.odometer.advance(now, speed)-q.odometer.at(now.Add(-span)) >= owedAtLeast {
		return
	}
	for i := range containers {
		if k := &containers[i]; k.Phase < host.Dying && now.Sub(k.Started) >= span && !d.Evicting(k.ID) {
			d.evict(k, container.ReclaimedCPU, fmt.Sprintf("services used %.1f of %.0f cores, and over the last minute "+
				"had left batch under a third of its requests; %s grew most", r.used, r.capacity, q.grower), 0)
		}
	}
}

// eachSecond evicts early, while a few kills are enough to keep the promise for the rest.
func (q *squeeze) eachSecond(now mono.Time, containers []host.Container, m *second, b batch, d *Decision) {
	speed := min(1, (q.odometer.reading-q.counted)/m.span)
	q.counted = q.odometer.reading
	q.speeds.add(speed, 1)
	q.dips.add(now, speed, m.available, b.held.cpu)
	// Hope for the best of the recent readings, and plan for the worst, unless the dip is ending.
	hope, plan := max(q.available, m.available, q.latest), min(q.available, m.available)
	if q.latest > 1.5*plan {
		plan = q.latest
	}
	if hope >= b.held.cpu || speed > 0.6 && q.speeds.mean() > 0.8 {
		return
	}
	waiting := q.dips.shouldPass()
	q.latestSpeed = q.latest / b.held.cpu
	readings := func() string {
		return fmt.Sprintf("services used %.1f cores and left %.1f for the %.1f that batch requested, "+
			"too little for each container to get a third; %s grew most", m.used, m.available, b.held.cpu, q.grower)
	}
	for i := range containers {
		// Waiting out a dip is for the sake of work that was done before it.
		k := &containers[i]
		if k.Phase < host.Dying && (!waiting || k.Started >= q.dips.began) && q.starved(now, k, hope/b.held.cpu) && !d.Evicting(k.ID) {
			d.evict(k, container.ReclaimedCPU, readings(), 0)
		}
	}
	if kPlan > 0 {
		for _, i := range q.plan(now, containers, hope, plan, d) {
			d.evict(&containers[i], container.ReclaimedCPU, readings(), cpuNotice)
		}
		return
	}
	need := q.needed(now.Sub(containers[0].Started), hope/b.held.cpu, waiting)
	if need == 0 {
		return
	}
	size := func(k *host.Container) grant.Resources {
		if k.Phase >= host.Dying || d.Evicting(k.ID) {
			return grant.Resources{}
		}
		return grant.Resources{CPU: k.Request.CPU}
	}
	excess := grant.Resources{CPU: -milli(plan / min(1, need*kOverkill))}
	for i := range containers {
		excess = excess.Add(size(&containers[i]))
	}
	for _, i := range Victims(containers, excess, size) {
		d.evict(&containers[i], container.ReclaimedCPU, readings(), cpuNotice)
	}
}

// starved reports whether a container has been squeezed from its start, to under a third of its speed. It has next
// to nothing to lose, and is better off on another node.
func (q *squeeze) starved(now mono.Time, k *host.Container, speed float64) bool {
	const grace, ahead = 8 * time.Second, 1.5
	age := now.Sub(k.Started)
	return age >= grace && age < time.Minute-time.Second && q.odometer.reading-q.odometer.at(k.Started)+ahead*speed < (age.Seconds()+ahead)/3
}

// needed looks at every minute that has already begun, and can still be saved. It returns the speed that the
// survivors must get from now on, or zero if the present speed will do or it is too soon to kill.
func (q *squeeze) needed(oldest time.Duration, speed float64, waiting bool) float64 {
	var need, had float64
	var due bool
	for past := range min(int(oldest/time.Second)+2, minuteLen) {
		left := minuteLen - past
		owed := owedAtLeast + (kOwed-owedAtLeast)*min(1, float64(left)/float64(closing))
		if wanted := (owed - had) / float64(left); wanted <= 1 && left > 2 {
			need = max(need, wanted)
			if waiting {
				due = due || (owedAtLeast-had)/float64(left) > q.latestSpeed && float64(left) <= kRescue
			} else {
				due = due || wanted > speed && (wanted >= kPatience || left <= closing)
			}
		}
		had += q.speeds.ago(past)
	}
	if !due {
		return 0
	}
	return need
}

func (q *squeeze) neededAfter(oldest time.Duration, speed float64, wait int) (need float64) {
	var had float64
	for past := range min(int(oldest/time.Second)+2, minuteLen) {
		left := float64(minuteLen - past)
		owed := owedAtLeast + (kOwed-owedAtLeast)*min(1, left/closing)
		late := float64(wait) + kLag
		switch {
		case had+left < owedAtLeast:
		case left > late && had+speed*late+left-late >= owedAtLeast:
			need = max(need, min(1, (owed-had-speed*late)/(left-late)))
		case had+speed*left < owedAtLeast && wait > 0:
			return 1e9
		}
		had += q.speeds.ago(past)
	}
	return need
}

func (q *squeeze) plan(now mono.Time, containers []host.Container, hope, plan float64, d *Decision) []int {
	size := func(k *host.Container) grant.Resources {
		if k.Phase >= host.Dying || d.Evicting(k.ID) {
			return grant.Resources{}
		}
		return grant.Resources{CPU: k.Request.CPU}
	}
	var held grant.MilliCPU
	for i := range containers {
		held += size(&containers[i]).CPU
	}
	if held == 0 {
		return nil
	}
	speed, oldest := hope/held.Cores(), now.Sub(containers[0].Started)
	if need := q.neededAfter(oldest, speed, 0); need <= speed || need < kPatience && q.neededAfter(oldest, speed, int(kClose)) <= 1 {
		return nil
	}
	after := func(wait int) (victims []int, cost float64) {
		victims = Victims(containers, grant.Resources{CPU: held - milli(plan/(q.neededAfter(oldest, speed, wait)*kOverkill))}, size)
		for _, i := range victims {
			cost += containers[i].CPU.Seconds() + kFee
		}
		return victims, cost
	}
	victims, cost := after(0)
	hazard := kHaz * (q.dips.passed + kPrior*kPriorS) / (q.dips.spent + kPriorS)
	for wait := 1; hazard > 0 && wait < minuteLen; wait += (wait + 1) / 2 {
		if _, later := after(wait); later*math.Exp(-hazard*float64(wait)) < cost {
			return nil
		}
		if q.neededAfter(oldest, speed, wait) > 1 {
			break
		}
	}
	return victims
}

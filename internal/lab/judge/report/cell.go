package report

import (
	"time"

	"sublet.example/sublet/internal/lab/judge/history"
)

// periods cuts a run into the warm-up (period 0), each minute of the clock that is scored, and the tail (the last).
type periods struct{ warmup, duration time.Duration }

func periodsOf(run *history.Run) periods { return periods{run.Warmup, run.Duration} }

func (p periods) firstMinute() int { return int(p.warmup / time.Minute) }

func (p periods) tail() int { return int((p.duration+time.Minute-1)/time.Minute) - p.firstMinute() + 1 }

// of returns the period that holds a time. A period includes its end, as a step does.
func (p periods) of(at time.Duration) int {
	switch {
	case at <= p.warmup:
		return 0
	case at > p.duration:
		return p.tail()
	}
	return int((at-1)/time.Minute) - p.firstMinute() + 1
}

func (p periods) end(period int) time.Duration {
	switch {
	case period == 0:
		return p.warmup
	case period >= p.tail():
		return history.Forever
	}
	return min(p.duration, time.Duration(p.firstMinute()+period)*time.Minute)
}

// reasonSlots is room for every container.Reason, and for every container.Refusal.
const reasonSlots = 32

// counter names a sum. Sums are integers so that the order in which nodes add to them never shows.
type counter int

const (
	idleCPU    counter = iota // Millicore-steps.
	ceilingCPU                // Millicore-steps.
	usefulWork                // Core-microseconds.
	lostWork                  // Core-microseconds.
	started
	running // When the run finished.
	reversals
	probesRefused
	outlooks                                        // One for each span, as are the next three.
	outlooksRight    = outlooks + outlookSpans      // Idle capacity never fell below them.
	outlookCPU       = outlooksRight + outlookSpans // Millicores foretold.
	lastingCPU       = outlookCPU + outlookSpans    // Millicores that did stay idle.
	endedBy          = lastingCPU + outlookSpans    // One for each reason.
	refusedBy        = endedBy + reasonSlots        // One for each refusal.
	starvedWhenCalm  = refusedBy + reasonSlots
	squeezedStarts   = starvedWhenCalm + 1
	rooflineCPU      = squeezedStarts + 1 // Millicore-steps.
	killedAgain      = rooflineCPU + 1
	killedFor        = killedAgain + 1             // One for each cause.
	killedAtBirthFor = killedFor + counter(causes) // Likewise. No kill counts under both.
	counters         = killedAtBirthFor + counter(causes)
)

// measure names a distribution. All are in microseconds but the slowdowns, which are in thousandths.
type measure int

const (
	slowdown measure = iota
	queueWait
	restoreCPU
	restoreMemory
	shrinkSeen
	lendSeen
	killSeen
	killSeenFromSignal
	place
	placingGap
	calmSlowdown
	held
	turnaround
	heldUnearned
	measures
)

// cell is the sums and distributions of some nodes over some time.
type cell struct {
	Counts   [counters]int64
	Measures [measures]histogram
	Services []serviceCell // Indexed as Run.Services, and as long as is needed.
}

type serviceCell struct {
	Seconds, Missed int64 // Replica-seconds.
	Latency, Alone  histogram
}

func (c *cell) service(i int) *serviceCell {
	for len(c.Services) <= i {
		c.Services = append(c.Services, serviceCell{})
	}
	return &c.Services[i]
}

func (c *cell) observe(m measure, d time.Duration) { c.Measures[m].add(d.Microseconds(), 1) }

func (c *cell) merge(o *cell) {
	for i, n := range o.Counts {
		c.Counts[i] += n
	}
	for i := range o.Measures {
		c.Measures[i].merge(&o.Measures[i])
	}
	for i := range o.Services {
		c.service(i).merge(&o.Services[i])
	}
}

func (s *serviceCell) merge(o *serviceCell) {
	s.Seconds += o.Seconds
	s.Missed += o.Missed
	s.Latency.merge(&o.Latency)
	s.Alone.merge(&o.Alone)
}

// chartPoints is about how many points a chart has.
const chartPoints = 240

// pointLength returns how much of the run one point of a chart covers: a whole number of seconds.
func pointLength(run *history.Run) time.Duration {
	return (run.Duration / chartPoints).Truncate(time.Second) + time.Second
}

// series names a line of the charts.
type series int

const (
	idle series = iota
	lent
	allocated
	used
	allSeries
)

// point is one point of the charts, summed over nodes.
type point struct {
	CPU      [allSeries]int64 // Millicore-steps.
	Memory   [allSeries]int64 // MiB-steps.
	Kills    int64
	Finished int64
	Latency  []latencyPoint // Indexed as Run.Services, and as long as is needed.
}

// latencyPoint sums replicas' one-second p99s, in microseconds.
type latencyPoint struct{ Seconds, Sum, AloneSum, Missed int64 }

func (p *point) latency(service int) *latencyPoint {
	for len(p.Latency) <= service {
		p.Latency = append(p.Latency, latencyPoint{})
	}
	return &p.Latency[service]
}

func (p *point) merge(o *point) {
	for i := range allSeries {
		p.CPU[i] += o.CPU[i]
		p.Memory[i] += o.Memory[i]
	}
	p.Kills += o.Kills
	p.Finished += o.Finished
	for i, l := range o.Latency {
		p.latency(i).merge(l)
	}
}

func (l *latencyPoint) merge(o latencyPoint) {
	*l = latencyPoint{l.Seconds + o.Seconds, l.Sum + o.Sum, l.AloneSum + o.AloneSum, l.Missed + o.Missed}
}

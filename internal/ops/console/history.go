package console

import (
	"maps"
	"slices"
	"sync"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/ops/explain"
	pb "sublet.example/sublet/proto/sublet/v1"
)

// SampleEvery is how often a History wants a status.
const SampleEvery = 2 * time.Second

// longestPause is the most time between two samples that is no gap.
const longestPause = 3 * SampleEvery

// window is one length of time that the charts can show.
type window struct {
	Name         string
	length, step time.Duration
}

var windows = [...]window{
	{"5m", 5 * time.Minute, SampleEvery}, {"1h", time.Hour, 20 * time.Second}, {"24h", 24 * time.Hour, 8 * time.Minute},
}

// continues reports whether a sample belongs to the newest point. A gap ends a point, so that it shows, until there are twice the usual number.
func (w window) continues(points []point, now time.Time) bool {
	if len(points) == 0 {
		return false
	}
	newest := &points[len(points)-1]
	return now.Sub(newest.first) < w.step-SampleEvery/2 && (now.Sub(newest.last) <= longestPause || len(points) >= 2*int(w.length/w.step))
}

// point sums up the samples within one step.
type point struct {
	first, last time.Time
	samples     int
	covers      time.Duration // The time over which ends were counted.
	sum         explain.Split
	median      int             // The sum of the median node's pressure.
	tail        int             // The highest pressure of the 99th percentile node, so that a long view hides no spike.
	ends        container.Tally // Those within the step.
	outcome     outcome
}

func (p *point) add(o point) {
	s := &p.sum
	s.Capacity, s.Services, s.Batch = s.Capacity.Add(o.sum.Capacity), s.Services.Add(o.sum.Services), s.Batch.Add(o.sum.Batch)
	s.Unused, s.Idle = s.Unused.Add(o.sum.Unused), s.Idle.Add(o.sum.Idle)
	p.last, p.samples, p.covers = o.last, p.samples+o.samples, p.covers+o.covers
	p.median, p.tail = p.median+o.median, max(p.tail, o.tail)
	p.outcome.add(o.outcome)
	for reason, n := range o.ends {
		p.ends[reason] += n
	}
}

func (p *point) mean(sum grant.Resources) grant.Resources { return sum.Scale(1 / float64(p.samples)) }

// usedCPU is the milliseconds that containers had used when they ended.
type usedCPU struct{ delivered, killed uint64 }

// track is the past of one pool, or of the fleet.
type track struct {
	points [len(windows)][]point // Oldest first, and none older than its window.
	ends   container.Tally       // The ledger's counts, as of at.
	used   usedCPU               // Likewise.
	at     time.Time
}

func (t *track) record(now time.Time, totals *pb.Totals, ends container.Tally, used usedCPU) {
	sample := point{
		first: now, last: now, samples: 1, sum: explain.SplitOf(totals),
		median: explain.Pressure(totals, 0.5), tail: explain.Pressure(totals, 0.99),
	}
	for reason, n := range ends {
		if seen := t.ends[reason]; !t.at.IsZero() && n > seen {
			sample.ends[reason] = n - seen
		}
		t.ends[reason] = max(t.ends[reason], n) // A broker can hear an older count after a newer one.
	}
	if !t.at.IsZero() {
		sample.covers = now.Sub(t.at)
	}
	used = usedCPU{max(used.delivered, t.used.delivered), max(used.killed, t.used.killed)}
	if sample.covers > 0 && sample.covers <= longestPause { // A reading stands only for the time that was seen.
		sample.outcome = outcomeOf(now, sample.covers, totals)
	}
	if sample.covers > 0 { // The ledger's counts lose nothing in a gap.
		sample.outcome.Delivered, sample.outcome.Killed = float64(used.delivered-t.used.delivered)/1000, float64(used.killed-t.used.killed)/1000
	}
	t.at, t.used = now, used
	for i, w := range windows {
		points := t.points[i]
		if w.continues(points, now) {
			points[len(points)-1].add(sample)
		} else {
			points = append(points, sample)
		}
		t.points[i] = slices.DeleteFunc(points, func(p point) bool { return now.Sub(p.first) > w.length })
	}
}

// History is the last day of the fleet and of each pool, in about 200 KiB for each. It lives in the brokers' memory,
// so it lasts while any of them does. The zero value is ready, and it is safe for concurrent use.
type History struct {
	mu      sync.Mutex
	cluster string
	tracks  map[string]*track // By pool. The fleet's has no name.
}

// Record adds a status. It needs no members.
func (h *History) Record(now time.Time, s *pb.GetStatusResponse) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.tracks == nil || h.cluster != s.GetCluster() {
		h.cluster, h.tracks = s.GetCluster(), map[string]*track{}
	}
	record := func(name string, totals *pb.Totals, ends container.Tally, used usedCPU) {
		if h.tracks[name] == nil {
			h.tracks[name] = new(track)
		}
		h.tracks[name].record(now, totals, ends, used)
	}
	var fleet container.Tally
	var all usedCPU
	for _, p := range s.GetPools() {
		var ends container.Tally
		for name, n := range p.GetEnds() {
			reason := explain.ReasonNamed(name)
			ends[reason] += n
			fleet[reason] += n
		}
		used := usedCPU{p.GetDeliveredCpuMs(), p.GetKilledCpuMs()}
		all = usedCPU{all.delivered + used.delivered, all.killed + used.killed}
		record(p.GetName(), p.GetTotals(), ends, used)
	}
	record("", s.GetTotals(), fleet, all)
	maps.DeleteFunc(h.tracks, func(_ string, t *track) bool { return !t.at.Equal(now) })
}

func (h *History) read(pool string, window int) []point {
	h.mu.Lock()
	defer h.mu.Unlock()
	if t := h.tracks[pool]; t != nil {
		return slices.Clone(t.points[window])
	}
	return nil
}

package report

import (
	"math"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/lab/judge/history"
)

// Figures is what is measured of the fleet, of one group, or of one minute.
type Figures struct {
	Nodes               int     `json:"nodes"`
	Harvest             float64 `json:"harvest"`
	Ceiling             float64 `json:"ceiling"`
	HarvestOverCeiling  float64 `json:"harvest_over_ceiling"`
	Roofline            float64 `json:"roofline"`
	HarvestOverRoofline float64 `json:"harvest_over_roofline"`
	Rework              float64 `json:"rework"`
	Slowdown            Ratios  `json:"slowdown"`
	CalmSlowdown        Ratios  `json:"calm_slowdown"`
	StarvedWhenCalm     int64   `json:"starved_when_calm"`
	SqueezedStarts      int64   `json:"starts_when_squeezed"`
	LongestHeld         float64 `json:"longest_held_s"`
	HeldUnearned        float64 `json:"held_unearned_s"`
	QueueWait           Time    `json:"queue_wait"`
	Turnaround          Time    `json:"turnaround"`
	KillsPerNodeHour    float64 `json:"kills_per_node_hour"`

	Containers        Containers       `json:"containers"`
	RefusedByReason   map[string]int64 `json:"refused_by_reason"`
	KilledByReason    map[string]int64 `json:"killed_by_reason"`
	Kills             Kills            `json:"kills"`
	ProbesRefused     int64            `json:"probes_refused"`
	FinishedPerSecond float64          `json:"finished_per_second"`

	ServiceP99         map[string]float64 `json:"service_p99_ms"`
	ServiceP99Alone    map[string]float64 `json:"service_p99_alone_ms"`
	SLOMiss            float64            `json:"slo_miss"`
	SLOMissWorstMinute float64            `json:"slo_miss_worst_minute"`
	Restore            Restore            `json:"restore"`

	ShrinkSeen           Time    `json:"shrink_seen"`
	LendSeen             Time    `json:"lend_seen"`
	KillSeen             Time    `json:"kill_seen"`
	KillSeenFromSignal   Time    `json:"kill_seen_from_signal"`
	Place                Time    `json:"place"`
	PlacingGap           float64 `json:"placing_gap_ms"`
	ReversalsPerNodeHour float64 `json:"grant_reversals_per_node_hour"`

	Outlook map[string]Outlook `json:"outlook"` // By span: 1m, 10m and 1h.
}

// Time is a distribution of times, in milliseconds. With a Count of zero, the rest is zero.
type Time struct {
	P50   float64 `json:"p50"`
	P99   float64 `json:"p99"`
	Max   float64 `json:"max"`
	Count int64   `json:"count"`
}

// Ratios is a distribution of ratios.
type Ratios struct {
	P50 float64 `json:"p50"`
	P99 float64 `json:"p99"`
}

func ratiosOf(h *histogram) Ratios {
	return Ratios{float64(h.quantile(50)) / 1000, float64(h.quantile(99)) / 1000}
}

// Containers counts containers by the machines' own records.
type Containers struct {
	Acknowledged int64 `json:"acknowledged"`
	Finished     int64 `json:"finished"`
	Killed       int64 `json:"killed"`
	Running      int64 `json:"running"`
}

// Restore is the lengths of the disturbances in which batch hurt a replica.
type Restore struct {
	CPU    Time `json:"cpu"`
	Memory Time `json:"memory"`
}

// Outlook grades the outlooks of one span.
type Outlook struct {
	Right    float64 `json:"right"`    // The share that idle capacity never fell below.
	Foretold float64 `json:"foretold"` // The CPU foretold, over the CPU that did stay idle.
	Count    int64   `json:"count"`
}

var outlookNames = [outlookSpans]string{"1m", "10m", "1h"}

// wholeRun returns the figures of some nodes, given their cell for each period.
func wholeRun(run *history.Run, row []cell, nodes int) Figures {
	var scored, withTail cell
	worst := 0.0
	for period := 1; period < len(row)-1; period++ {
		scored.merge(&row[period])
		worst = max(worst, worstMiss(servicesByName(run, &row[period])))
	}
	withTail.merge(&scored)
	withTail.merge(&row[len(row)-1])
	f := figuresOf(run, &scored, &withTail, nodes, run.Duration-run.Warmup)
	f.SLOMissWorstMinute = worst
	// These stand for violations, so the warm-up counts too. A container that starves from then on is counted only then.
	f.StarvedWhenCalm += row[0].Counts[starvedWhenCalm]
	f.SqueezedStarts += row[0].Counts[squeezedStarts]
	f.LongestHeld = max(f.LongestHeld, timeOf(&row[0].Measures[held]).Max/1000)
	f.HeldUnearned = max(f.HeldUnearned, timeOf(&row[0].Measures[heldUnearned]).Max/1000)
	f.Containers.Acknowledged += alive(row[:1]) // So that it is the sum of the other three.
	f.Kills = killsOf(&withTail, f.Containers.Acknowledged)
	f.Kills.InTail = killsIn(&row[len(row)-1])
	return f
}

// alive returns how many containers were running at the end of the given periods, which start with the first.
func alive(row []cell) int64 {
	var n int64
	for i := range row {
		n += row[i].Counts[started]
		for _, ended := range row[i].Counts[endedBy : endedBy+reasonSlots] {
			n -= ended
		}
	}
	return n
}

// figuresOf takes shares and rates from scored, which spans the given time, and counts and times from all.
func figuresOf(run *history.Run, scored, all *cell, nodes int, span time.Duration) Figures {
	n := func(c counter) float64 { return float64(scored.Counts[c]) }
	useful := n(usefulWork) * 1000 / float64(history.StepLength.Microseconds()) // In millicore-steps.
	nodeHours := float64(nodes) * span.Hours()
	m := &all.Measures
	f := Figures{
		Nodes:   nodes,
		Harvest: ratio(useful, n(idleCPU)), Ceiling: ratio(n(ceilingCPU), n(idleCPU)),
		HarvestOverCeiling: ratio(useful, n(ceilingCPU)), Rework: ratio(n(lostWork), n(lostWork)+n(usefulWork)),
		Roofline: ratio(n(rooflineCPU), n(idleCPU)), HarvestOverRoofline: ratio(useful, n(rooflineCPU)),
		Slowdown: ratiosOf(&m[slowdown]), CalmSlowdown: ratiosOf(&m[calmSlowdown]),
		StarvedWhenCalm: all.Counts[starvedWhenCalm], SqueezedStarts: all.Counts[squeezedStarts], LongestHeld: timeOf(&m[held]).Max / 1000,
		HeldUnearned: timeOf(&m[heldUnearned]).Max / 1000,
		QueueWait:    timeOf(&m[queueWait]), Turnaround: timeOf(&m[turnaround]), KillsPerNodeHour: ratio(reclaimed(scored), nodeHours),
		ProbesRefused: all.Counts[probesRefused], FinishedPerSecond: ratio(n(endedBy+counter(container.Exited)), span.Seconds()),
		Restore:    Restore{timeOf(&m[restoreCPU]), timeOf(&m[restoreMemory])},
		ShrinkSeen: timeOf(&m[shrinkSeen]), LendSeen: timeOf(&m[lendSeen]), Place: timeOf(&m[place]),
		KillSeen: timeOf(&m[killSeen]), KillSeenFromSignal: timeOf(&m[killSeenFromSignal]),
		PlacingGap: timeOf(&m[placingGap]).P99, ReversalsPerNodeHour: ratio(n(reversals), nodeHours),
		Outlook: map[string]Outlook{},
	}
	f.countContainers(all)
	f.Kills = killsOf(all, f.Containers.Acknowledged)
	f.measureServices(servicesByName(run, scored))
	for i, name := range outlookNames {
		if span := counter(i); n(lastingCPU+span) > 0 || n(outlooks+span) > 0 {
			f.Outlook[name] = Outlook{
				ratio(n(outlooksRight+span), n(outlooks+span)), ratio(n(outlookCPU+span), n(lastingCPU+span)), scored.Counts[outlooks+span],
			}
		}
	}
	return f
}

// reclaimed returns how many containers were killed to give capacity back.
func reclaimed(c *cell) float64 {
	var kills int64
	for i := range counter(reasonSlots) {
		if reason := container.Reason(i); reason.Disrupted() && reason != container.NodeLost {
			kills += c.Counts[endedBy+i]
		}
	}
	return float64(kills)
}

func (f *Figures) countContainers(c *cell) {
	f.Containers = Containers{Acknowledged: c.Counts[started], Running: c.Counts[running]}
	f.KilledByReason, f.RefusedByReason = map[string]int64{}, map[string]int64{}
	for i := range counter(reasonSlots) {
		if n := c.Counts[endedBy+i]; container.Reason(i) == container.Exited {
			f.Containers.Finished = n
		} else if n > 0 {
			f.Containers.Killed += n
			f.KilledByReason[container.Reason(i).String()] += n
		}
		if n := c.Counts[refusedBy+i]; n > 0 {
			f.RefusedByReason[container.Refusal(i).String()] += n
		}
	}
}

func (f *Figures) measureServices(services map[string]*serviceCell) {
	f.ServiceP99, f.ServiceP99Alone = map[string]float64{}, map[string]float64{}
	var seconds, missed int64
	for name, s := range services {
		seconds, missed = seconds+s.Seconds, missed+s.Missed
		if len(s.Latency.Counts) > 0 {
			f.ServiceP99[name] = timeOf(&s.Latency).P99
		}
		if len(s.Alone.Counts) > 0 {
			f.ServiceP99Alone[name] = timeOf(&s.Alone).P99
		}
	}
	f.SLOMiss, f.SLOMissWorstMinute = ratio(float64(missed), float64(seconds)), worstMiss(services)
}

func servicesByName(run *history.Run, c *cell) map[string]*serviceCell {
	services := map[string]*serviceCell{}
	for i := range c.Services {
		name := run.Services[i].Name
		if services[name] == nil {
			services[name] = &serviceCell{}
		}
		services[name].merge(&c.Services[i])
	}
	return services
}

func worstMiss(services map[string]*serviceCell) float64 {
	worst := 0.0
	for _, s := range services {
		worst = max(worst, ratio(float64(s.Missed), float64(s.Seconds)))
	}
	return worst
}

func timeOf(h *histogram) Time {
	return Time{float64(h.quantile(50)) / 1000, float64(h.quantile(99)) / 1000, float64(h.Max) / 1000, h.count()}
}

// ratio returns a over b to eight decimal places, or zero if b is.
func ratio(a, b float64) float64 {
	if b == 0 {
		return 0
	}
	return math.Round(a/b*1e8) / 1e8
}

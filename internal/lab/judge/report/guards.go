package report

import (
	"maps"
	"slices"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/lab/judge/history"
)

// The guards: a run's harvest counts only inside them.
const (
	restoreLimitMs   = 250
	missLimit        = 0.001
	hoverMissLimit   = 0.002
	worstMinuteLimit = 0.01
	slowdownLimit    = 3
	largestShare     = 0.05 // The largest tasks are this share of the arrivals, by memory.
	largestLimit     = 0.5
	jobLimit         = 0.5
)

// Guard is one condition for a run to count.
type Guard struct {
	Name    string  `json:"name"`
	Value   float64 `json:"value"`
	Limit   float64 `json:"limit"`
	AtLeast bool    `json:"at_least,omitempty"` // The limit is a floor, not a ceiling.
	Held    bool    `json:"held"`
}

func atMost(name string, value, limit float64) Guard {
	return Guard{Name: name, Value: value, Limit: limit, Held: value <= limit}
}

func atLeast(name string, value, limit float64) Guard {
	return Guard{Name: name, Value: value, Limit: limit, AtLeast: true, Held: value >= limit}
}

func (r *Report) guards(fleet []cell) []Guard {
	run := r.summary.Run
	guards := []Guard{
		atMost("violations", float64(r.ViolationCount()), 0),
		atMost("restore.cpu.p99", r.Restore.CPU.P99, restoreLimitMs),
		atMost("restore.memory.p99", r.Restore.Memory.P99, restoreLimitMs),
	}
	targets := serviceTargets(run)
	for _, name := range slices.Sorted(maps.Keys(r.ServiceP99)) {
		guards = append(guards, atMost("service_p99_ms."+name, r.ServiceP99[name], float64(targets[name].Microseconds())/1000))
	}
	switch run.Name {
	case "real-node":
		guards = append(guards, missedSeconds(run, fleet[1:len(fleet)-1]))
	case "hover":
		guards = append(guards, r.missGuards(hoverMissLimit)...)
	default:
		guards = append(guards, r.missGuards(missLimit)...)
	}
	if run.Sharing.Overcommits() {
		guards = append(guards, atMost("calm_slowdown.p99", r.CalmSlowdown.P99, slowdownLimit), atMost("starved_when_calm", float64(r.StarvedWhenCalm), 0),
			atMost("starts_when_squeezed", float64(r.SqueezedStarts), 0), r.patienceGuard(run.Sharing))
	} else {
		guards = append(guards, atMost("slowdown.p99", r.Slowdown.P99, slowdownLimit))
	}
	guards = append(guards, atLeast("largest_tasks_start_ratio", r.LargestStartRatio, largestLimit))
	if r.Turnaround.Count == 0 { // No task was followed to its end, as in a summary of 0.3.0.
		return guards
	}
	guards = append(guards, atLeast("largest_tasks_finish_ratio", r.LargestFinishRatio, largestLimit))
	if run.InJobs {
		guards = append(guards, atLeast("job_finish_ratio", r.JobFinishRatio, jobLimit))
	}
	return guards
}

func (r *Report) patienceGuard(terms grant.Sharing) Guard {
	if terms.Growing {
		return atMost("held_unearned_s", r.HeldUnearned, terms.Patience.Seconds())
	}
	return atMost("longest_held_s", r.LongestHeld, terms.Patience.Seconds())
}

func (r *Report) missGuards(limit float64) []Guard {
	return []Guard{atMost("slo_miss", r.SLOMiss, limit), atMost("slo_miss_worst_minute", r.SLOMissWorstMinute, worstMinuteLimit)}
}

// serviceTargets returns each service's target by name: the tightest, where groups differ.
func serviceTargets(run *history.Run) map[string]time.Duration {
	targets := map[string]time.Duration{}
	for _, s := range run.Services {
		if t, ok := targets[s.Name]; !ok || s.Target < t {
			targets[s.Name] = s.Target
		}
	}
	return targets
}

// missedSeconds is the guard of a fleet with too few replica-seconds for shares: each replica may miss one second
// at each step of its load.
func missedSeconds(run *history.Run, scored []cell) Guard {
	var all cell
	for i := range scored {
		all.merge(&scored[i])
	}
	var missed, allowed int64
	for i, s := range all.Services {
		replicas := int64(ratio(float64(s.Seconds), (run.Duration-run.Warmup).Seconds()) + 0.5)
		missed, allowed = missed+s.Missed, allowed+replicas*int64(run.Services[i].LoadSteps)
	}
	return atMost("missed_replica_seconds", float64(missed), float64(allowed))
}

func largestStartRatio(sizes []sizeCell) float64 {
	return largestRatio(sizes, func(s *sizeCell) int64 { return s.Started })
}

func largestFinishRatio(sizes []sizeCell) float64 {
	return largestRatio(sizes, func(s *sizeCell) int64 { return s.Finished })
}

// largestRatio returns the largest tasks' share of some count over their share of the arrivals. Tasks of the
// memory at which the top 5% ends count in part. sizes is sorted by memory.
func largestRatio(sizes []sizeCell, count func(*sizeCell) int64) float64 {
	type class struct{ arrived, served float64 }
	var all class
	var classes []class // One for each amount of memory, the largest first.
	for i, s := range slices.Backward(sizes) {
		if i == len(sizes)-1 || s.Size.Memory != sizes[i+1].Size.Memory {
			classes = append(classes, class{})
		}
		for _, c := range [...]*class{&all, &classes[len(classes)-1]} {
			c.arrived, c.served = c.arrived+float64(s.Arrived), c.served+float64(count(&s))
		}
	}
	if all.arrived == 0 {
		return 1 // None arrived, so none was passed over.
	}
	room, served := largestShare*all.arrived, 0.0
	for _, c := range classes {
		if room <= 0 {
			break
		}
		served += c.served * min(1, room/max(c.arrived, room))
		room -= c.arrived
	}
	return ratio(served, largestShare*all.served)
}

package programs

import (
	"fmt"
	"slices"
	"time"
)

// mostStolen is the share of a node that the host may take on average, before a run is void: 0.15 core from 8.
const mostStolen = 0.15 / 8

// Result is one run of one contender. Pairs are for the ordinary load, and then for the rush.
type Result struct {
	Run       int       `json:"run"` // Only results of one run are compared with each other.
	Contender Contender `json:"contender"`
	Void      string    `json:"void,omitempty"` // Why it does not count.

	// Kept is the CPU of the containers that finished, over the CPU that the services left.
	Kept float64 `json:"kept"`
	// Finished values those containers at their CPU time on the empty node, over the CPU that the services leave when alone.
	Finished float64 `json:"finished"`
	// The same two over those of the run's plain cpu.idle cgroup. They are zero if it had none.
	KeptOverPlain     float64 `json:"kept_over_plain"`
	FinishedOverPlain float64 `json:"finished_over_plain"`

	Load     [levels]float64 `json:"load"`    // The share of the node that the services used.
	Idle     [levels]float64 `json:"idle"`    // The core-seconds that they left.
	KeptOf   [levels]float64 `json:"kept_of"` // Kept, of that level's idle CPU.
	Missed   [levels]Missed  `json:"missed"`  // With Kept, they add up to one.
	Services []Answer        `json:"services"`
	Stolen   float64         `json:"stolen"` // The mean cores that the host took.

	Starts   map[string]int `json:"starts"` // By kind, as is the next.
	Finishes map[string]int `json:"finishes"`
	Kills    []Kill         `json:"kills"`
}

// Answer is how one service did. Latency counts from when a request was due to be sent.
type Answer struct {
	Name      string          `json:"name"`
	Target    float64         `json:"target_ms"`
	Requests  [levels]int     `json:"requests"`
	P99       [levels]float64 `json:"p99_ms"`
	OverAlone [levels]float64 `json:"p99_over_alone"`
	// Breach is the longest run of seconds whose p99 was over the target.
	Breach int `json:"breach_s"`
	// MemoryLate is the longest that it waited for memory in the rush.
	MemoryLate float64 `json:"memory_late_s"`

	bySecond []float64 // Each one's p99.
}

// second is what the node did in one second, in core-seconds.
type second struct {
	Contender Contender `json:"contender"`
	At        int       `json:"at"`
	Capacity  float64   `json:"capacity"`
	Services  float64   `json:"services"`
	Batch     float64   `json:"batch"`
	Stolen    float64   `json:"stolen"`
	Quota     float64   `json:"quota"`
	Runnable  float64   `json:"runnable"`
	Tasks     int       `json:"tasks"`
	Lent      lent      `json:"lent"`
	Missed    Missed    `json:"missed"` // Without what only the containers' fates will tell.
	P99       []float64 `json:"p99_ms"` // For each service.
}

// request is one that a service answered.
type request struct{ due, took time.Duration }

// account fills in what the seconds and the containers' lives show. first is the run's result for the services alone,
// which may be r itself.
func (r *Result) account(o *Options, seconds []second, all lives, worth map[string]time.Duration, first *Result) {
	var capacity, batch, kept [levels]float64
	var missed [levels]Missed
	for _, s := range seconds {
		if at := time.Duration(s.At) * time.Second; o.counts(at) {
			level := o.levelAt(at)
			capacity[level] += s.Capacity
			batch[level] += s.Batch
			r.Idle[level] += s.Capacity - s.Services
			r.Stolen += s.Stolen / o.length().Seconds()
			missed[level].add(s.Missed, 1)
		}
	}
	list := all.counted(o)
	r.Starts, r.Finishes, r.Kills = map[string]int{}, map[string]int{}, kills(o, list)
	for _, l := range list {
		for level, cpu := range l.within {
			switch l.fate {
			case killed:
				missed[level].Killed += cpu
			case unfinished:
				missed[level].Unfinished += cpu
			case finished:
				kept[level] += cpu
				r.Finished += worth[l.kind].Seconds() * cpu / max(l.cpu, 1e-3) / (first.Idle[ordinary] + first.Idle[rush])
			}
		}
		if r.Starts[l.kind]++; l.fate == finished {
			r.Finishes[l.kind]++
		}
	}
	idle := r.Idle[ordinary] + r.Idle[rush]
	for level := range levels {
		m := &missed[level]
		m.Upkeep = batch[level] - kept[level] - m.Killed - m.Unfinished - m.Sweeps
		r.Missed[level].add(*m, 1/idle)
		r.Kept += kept[level] / idle
		r.KeptOf[level], r.Load[level] = kept[level]/r.Idle[level], 1-r.Idle[level]/capacity[level]
	}
	r.judge(o, first)
}

// judge compares the services with themselves alone, and says whether the run is void.
func (r *Result) judge(o *Options, first *Result) {
	for i, alone := range first.Services {
		for level, p99 := range alone.P99 {
			r.Services[i].OverAlone[level] = r.Services[i].P99[level] / max(p99, 1e-3)
			if p99 > alone.Target {
				r.Void = fmt.Sprintf("%s missed its target alone, with %.0f ms", alone.Name, p99)
			}
		}
	}
	if r.Stolen > mostStolen*o.Node.CPU.Cores() {
		r.Void = fmt.Sprintf("the host took %.2f of %v cores", r.Stolen, o.Node.CPU.Cores())
	}
}

// compareWithPlain fills in the ratios of one run's results.
func compareWithPlain(run []Result) {
	plain := slices.IndexFunc(run, func(r Result) bool { return r.Contender.text == string(plainIdle) && r.Kept > 0 })
	for i := 0; plain >= 0 && i < len(run); i++ {
		run[i].KeptOverPlain, run[i].FinishedOverPlain = run[i].Kept/run[plain].Kept, run[i].Finished/run[plain].Finished
	}
}

// needless returns how many containers were killed while no service needed their memory, and how many were started.
func (r *Result) needless() (kills, starts int) {
	for _, k := range r.Kills {
		if k.Needless {
			kills++
		}
	}
	for _, n := range r.Starts {
		starts += n
	}
	return kills, starts
}

// answer judges one service by its requests.
func answer(o *Options, name string, target time.Duration, requests []request) Answer {
	a := Answer{Name: name, Target: milliseconds(target)}
	var byLevel [levels][]time.Duration
	bySecond := make([][]time.Duration, o.length()/time.Second)
	for _, r := range requests {
		if o.counts(r.due) {
			level, at := o.levelAt(r.due), r.due/time.Second
			byLevel[level], bySecond[at] = append(byLevel[level], r.took), append(bySecond[at], r.took)
		}
	}
	for level, list := range byLevel {
		a.Requests[level], a.P99[level] = len(list), p99(list)
	}
	slow := 0
	for at, list := range bySecond {
		a.bySecond = append(a.bySecond, p99(list))
		if slow++; a.bySecond[at] <= a.Target {
			slow = 0
		}
		a.Breach = max(a.Breach, slow)
	}
	return a
}

// p99 sorts the list, and returns milliseconds.
func p99(list []time.Duration) float64 {
	if len(list) == 0 {
		return 0
	}
	slices.Sort(list)
	return milliseconds(list[len(list)*99/100])
}

func milliseconds(d time.Duration) float64 { return float64(d) / float64(time.Millisecond) }

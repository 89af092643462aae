package programs

import (
	"fmt"
	"io"
	"slices"
	"time"

	"sublet.example/sublet/internal/ops/terminal"
)

// Result is one run of one contender.
type Result struct {
	Contender Contender `json:"contender"`
	Harvest   float64   `json:"harvest"`
	// The idle CPU that was not harvested, as shares of it. Unused was left idle. Wasted ran tasks that were killed, or
	// that ran slower than on the empty node.
	Unused float64 `json:"unused"`
	Wasted float64 `json:"wasted"`
	// Slower is the part of Wasted that finished tasks of each kind used beyond their worth.
	Slower map[string]float64 `json:"slower"`

	Finished int      `json:"finished"`
	Killed   int      `json:"killed"`
	Ordinary Cores    `json:"ordinary"`
	Step     Cores    `json:"step"`
	Services []Answer `json:"services"`
	// Stolen is the most cores that the host or other work took from the node in one second.
	Stolen float64 `json:"stolen"`

	seconds  []second
	finished []finish
}

// Cores is the mean use of the node at one level of load.
type Cores struct {
	Services float64 `json:"services"`
	Batch    float64 `json:"batch"`
	Missed   Missed  `json:"missed"`
}

// Answer is how one service did. Latency counts from when a request was due to be sent.
type Answer struct {
	Name        string  `json:"name"`
	OrdinaryP99 float64 `json:"ordinary_p99_ms"`
	StepP99     float64 `json:"step_p99_ms"`
	Spell       int     `json:"spell_s"` // The longest run of seconds whose p99 was over the target.
}

// second is what the node did in one second, in cores.
type second struct {
	Contender Contender `json:"contender"`
	At        int       `json:"at"`
	Services  float64   `json:"services"`
	Batch     float64   `json:"batch"`
	Stolen    float64   `json:"stolen"`
	Quota     float64   `json:"quota"`
	Tasks     int       `json:"tasks"`
	Lent      lent      `json:"lent"`
	Missed    Missed    `json:"missed"`
	Kills     []string  `json:"kills,omitempty"` // The reason for each.
	Pressure  []float64 `json:"pressure"`        // For each service, as the next is.
	P99       []float64 `json:"p99_ms"`
}

// finish is one task that ran to its end. Its times are since the warm-up began.
type finish struct {
	from, to time.Duration
	cpu      time.Duration
	kind     string
}

// shareWithin spreads a task evenly over its life, so that the edges of a run neither gain nor lose a whole task.
func (f finish) shareWithin(from, to time.Duration) float64 {
	return float64(max(0, min(f.to, to)-max(f.from, from))) / float64(max(1, f.to-f.from))
}

// account fills in what the seconds and the finished tasks show.
func (r *Result) account(o *Options, worthOf func(kind string) time.Duration) {
	var idle, used, worth float64
	var missed [phases]Missed
	for _, s := range r.seconds {
		phase, counts := o.phaseAt(time.Duration(s.At) * time.Second)
		if !counts {
			continue
		}
		level, span := &r.Ordinary, 2*o.Phase.Seconds()
		if phase == step {
			level, span = &r.Step, o.Phase.Seconds()
		}
		level.Services, level.Batch = level.Services+s.Services/span, level.Batch+s.Batch/span
		missed[phase].add(s.Missed, 1)
		idle, used, r.Stolen = idle+o.Node.CPU.Cores()-s.Services, used+s.Batch, max(r.Stolen, s.Stolen)
	}
	r.Slower = map[string]float64{}
	for _, f := range r.finished {
		if part := f.shareWithin(o.WarmUp, o.WarmUp+phases*o.Phase); part > 0 {
			worth += part * worthOf(f.kind).Seconds()
			r.Slower[f.kind] += part * (f.cpu - worthOf(f.kind)).Seconds() / idle
			r.Finished++
		}
	}
	r.Ordinary.Missed.add(missed[before], 1/idle)
	r.Ordinary.Missed.add(missed[after], 1/idle)
	r.Step.Missed.add(missed[step], 1/idle)
	r.Harvest, r.Unused, r.Wasted = worth/idle, 1-used/idle, (used-worth)/idle
}

// answer judges one service by its latencies, which are listed by the second in which they were due.
func answer(o *Options, name string, target time.Duration, latencies [][]time.Duration) Answer {
	a := Answer{Name: name}
	var ordinary, stepped []time.Duration
	spell := 0
	for at, list := range latencies {
		switch phase, counts := o.phaseAt(time.Duration(at) * time.Second); {
		case !counts:
			continue
		case phase == step:
			stepped = append(stepped, list...)
		default:
			ordinary = append(ordinary, list...)
		}
		if spell++; p99(list) <= milliseconds(target) {
			spell = 0
		}
		a.Spell = max(a.Spell, spell)
	}
	a.OrdinaryP99, a.StepP99 = p99(ordinary), p99(stepped)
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

// Print writes two tables with a row for each run: what it got, and what it missed.
func Print(w io.Writer, results []Result) error {
	if len(results) == 0 {
		return nil
	}
	headings := []any{"CONTENDER", "HARVEST", "UNUSED", "WASTED", "DONE", "KILLED", "SERVICES", "BATCH"}
	for _, a := range results[0].Services {
		headings = append(headings, a.Name+" P99", "SPELL")
	}
	table := terminal.NewTable(append(headings, "STOLEN")...)
	two := func(x float64) string { return fmt.Sprintf("%.2f", x) }
	for _, r := range results {
		row := []any{
			r.Contender, two(r.Harvest), two(r.Unused), two(r.Wasted), r.Finished, r.Killed,
			two(r.Ordinary.Services) + "/" + two(r.Step.Services), two(r.Ordinary.Batch) + "/" + two(r.Step.Batch),
		}
		for _, a := range r.Services {
			row = append(row, two(a.OrdinaryP99)+"/"+two(a.StepP99), a.Spell)
		}
		table.Row(append(row, two(r.Stolen))...)
	}
	if err := table.Print(w); err != nil {
		return err
	}
	fmt.Fprintln(w)
	return printMissed(w, results)
}

package programs

import (
	"fmt"
	"io"

	"sublet.example/sublet/internal/ops/terminal"
)

// Missed says where the CPU went that the services left and no task used. In a trace it is in cores, and in a result it is a
// share of the run's idle CPU.
type Missed struct {
	Overhead float64 `json:"overhead"` // The agent and the keeper used it, or the host took it.
	Sweeps   float64 `json:"sweeps"`   // It made pages huge.
	// Batch was throttled: by a limit that keeps a margin for the services, or by its grant.
	Margin float64 `json:"margin"`
	Grant  float64 `json:"grant"`
	// Batch had too few threads running: containers were paused, the offer had room that no task was in, or the rest.
	Paused   float64 `json:"paused"`
	Unfilled float64 `json:"unfilled"`
	Threads  float64 `json:"threads"`
}

func (m *Missed) causes() []*float64 {
	return []*float64{&m.Overhead, &m.Sweeps, &m.Margin, &m.Grant, &m.Paused, &m.Unfilled, &m.Threads}
}

func (m *Missed) add(other Missed, weight float64) {
	for i, cause := range other.causes() {
		*m.causes()[i] += weight * *cause
	}
}

// moment is the node over a tenth of a second, in cores.
type moment struct {
	capacity, services, batch float64
	overhead, sweeps          float64
	throttled                 bool
	quota                     float64
	lent                      lent
}

// lent is what an agent last said of its node. Without an agent it is zero.
type lent struct {
	Target    float64 `json:"target"`
	Allocated float64 `json:"allocated"`
	Paused    float64 `json:"paused"` // The requests of the containers that are.
}

// missed blames a throttle for all that was left idle. Without one, each thread that is lacking would have had one core's gaps.
func (m *moment) missed() Missed {
	idle := m.capacity - m.services
	out := Missed{Overhead: m.overhead, Sweeps: m.sweeps}
	left, gaps := idle-m.batch-m.overhead, idle/m.capacity
	const rounding = 0.01
	switch {
	case m.throttled && m.quota < max(m.lent.Target, m.lent.Allocated)-rounding:
		out.Margin = left
	case m.throttled:
		out.Grant = left
	default:
		out.Paused = max(0, min(left, m.lent.Paused*gaps))
		out.Unfilled = max(0, min(left-out.Paused, (m.lent.Target-m.lent.Allocated)*gaps))
		out.Threads = left - out.Paused - out.Unfilled
	}
	return out
}

// printMissed writes a table with a row for each run that had batch. Each cell is for the ordinary load, then for the step.
func printMissed(w io.Writer, results []Result) error {
	table := terminal.NewTable("MISSED BY", "OVERHEAD", "SWEEPS", "MARGIN", "GRANT", "PAUSED", "UNFILLED", "THREADS", "SLOWER")
	for _, r := range results {
		if r.Contender.way == alone {
			continue
		}
		row := []any{r.Contender}
		for i, ordinary := range r.Ordinary.Missed.causes() {
			row = append(row, fmt.Sprintf("%.3f/%.3f", *ordinary, *r.Step.Missed.causes()[i]))
		}
		var slower float64
		for _, share := range r.Slower {
			slower += share
		}
		table.Row(append(row, fmt.Sprintf("%.3f", slower))...)
	}
	return table.Print(w)
}

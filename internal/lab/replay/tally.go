package replay

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"sublet.example/sublet/internal/lab/judge/report"
)

// Tally sums up the trials of a search. It is for one goroutine at a time.
type Tally struct {
	Tried  int
	Failed []uint64

	reports, outside int
	harvest, rework  float64
	promises, guards map[string][]uint64 // The seeds that broke each.
}

// Add counts one trial.
func (t *Tally) Add(seed uint64, r *report.Report, failure error) {
	if t.Tried++; t.promises == nil {
		t.promises, t.guards = map[string][]uint64{}, map[string][]uint64{}
	}
	if failure != nil {
		t.Failed = append(t.Failed, seed)
	}
	if failure != nil && (r == nil || r.ViolationCount() == 0) {
		const name = "no promise: a panic, a leak or no recovery"
		t.promises[name] = append(t.promises[name], seed)
	}
	if r == nil {
		return
	}
	t.reports, t.harvest, t.rework = t.reports+1, t.harvest+r.HarvestOverCeiling, t.rework+r.Rework
	for name, count := range r.Violations {
		if count > 0 {
			t.promises[name] = append(t.promises[name], seed)
		}
	}
	broken := map[string]bool{}
	for _, name := range r.BrokenGuards() {
		if strings.HasPrefix(name, "service_p99_ms.") {
			name = "service_p99_ms"
		}
		broken[name] = true
	}
	for name := range broken {
		t.guards[name] = append(t.guards[name], seed)
	}
	if len(broken) > 0 {
		t.outside++
	}
}

// PrintPromises writes how many seeds broke each promise, and the first of them.
func (t *Tally) PrintPromises(w io.Writer) { printSeeds(w, t.promises) }

// PrintGuards writes the same of the guards, and the mean figures.
func (t *Tally) PrintGuards(w io.Writer) {
	fmt.Fprintf(w, "%d broke a guard\n", t.outside)
	printSeeds(w, t.guards)
	runs := float64(max(1, t.reports))
	fmt.Fprintf(w, "mean harvest %.3f of the ceiling, mean rework %.3f\n", t.harvest/runs, t.rework/runs)
}

func printSeeds(w io.Writer, broke map[string][]uint64) {
	const shown = 10
	for _, name := range slices.Sorted(maps.Keys(broke)) {
		seeds := slices.Sorted(slices.Values(broke[name]))
		list := strings.Trim(fmt.Sprint(seeds[:min(shown, len(seeds))]), "[]")
		if len(seeds) > shown {
			list += " ..."
		}
		fmt.Fprintf(w, "  %-26s %6d  seeds %s\n", name, len(seeds), list)
	}
}

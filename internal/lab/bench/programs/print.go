package programs

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"sublet.example/sublet/internal/ops/terminal"
)

// Print writes tables with each contender's runs together: the harvest, the services' latency, the idle CPU that was missed,
// the threads' speed and moves, and any turnaround. Then it says which runs are void, and ends with a summary.
func Print(w io.Writer, results []Result) error {
	if len(results) == 0 {
		return nil
	}
	sorted := slices.Clone(results)
	place := func(r Result) int {
		return slices.IndexFunc(results, func(first Result) bool { return first.Contender == r.Contender })
	}
	slices.SortStableFunc(sorted, func(a, b Result) int { return place(a) - place(b) })
	withBatch := slices.DeleteFunc(slices.Clone(sorted), func(r Result) bool { return r.Contender.way == alone })
	tables := []*terminal.Table{harvestTable(withBatch), latencyTable(sorted), missedTable(withBatch), threadsTable(sorted)}
	if slices.ContainsFunc(results, func(r Result) bool { return r.timed() }) {
		tables = append(tables, turnaroundTable(withBatch))
	}
	for _, table := range tables {
		if err := table.Print(w); err != nil {
			return err
		}
		fmt.Fprintln(w)
	}
	for _, line := range placements(results) {
		terminal.Line(w, "%s", line)
	}
	for _, r := range sorted {
		if r.Void != "" {
			terminal.Line(w, "* Run %d of %s is void: %s.", r.Run, r.Contender, r.Void)
		}
	}
	return terminal.Sections(w, summaryTable(sorted))
}

// placements says where each node was, and what ran outside it.
func placements(results []Result) (lines []string) {
	for _, r := range results {
		lines = append(lines, fmt.Sprintf("The node had CPUs %s. The load, the broker and the scheduler ran outside it, on %s.", r.NodeCPUs, r.OutsideCPUs))
	}
	return slices.Compact(lines)
}

func (r *Result) label() string {
	if r.Void != "" {
		return fmt.Sprintf("%s #%d*", r.Contender, r.Run)
	}
	return fmt.Sprintf("%s #%d", r.Contender, r.Run)
}

var levelNames = [levels]string{"ordinary", "rush"}

func share(x float64) string { return strings.Replace(fmt.Sprintf("%.3f", x), "-0.000", "0.000", 1) }

func pair(format string, x [levels]float64) string {
	return fmt.Sprintf(format+"/"+format, x[ordinary], x[rush])
}

func harvestTable(results []Result) *terminal.Table {
	table := terminal.NewTable("HARVEST", "KEPT", "OF PLAIN", "FINISHED", "OF PLAIN", "ORDINARY/RUSH", "STARTS", "KILLED", "NEEDLESSLY")
	ratio := func(x float64) string {
		if x == 0 {
			return "-"
		}
		return share(x)
	}
	for _, r := range results {
		needless, starts := r.needless()
		table.Row(r.label(), share(r.Kept), ratio(r.KeptOverPlain), share(r.Finished), ratio(r.FinishedOverPlain), pair("%.2f", r.KeptOf),
			starts, len(r.Kills), fmt.Sprintf("%d (%.1f%%)", needless, 100*float64(needless)/float64(max(1, starts))))
	}
	return table
}

// latencyTable has milliseconds for the services alone, and multiples of those for the others.
func latencyTable(results []Result) *terminal.Table {
	headings := []any{"P99", "LOAD"}
	for _, a := range results[0].Services {
		headings = append(headings, a.Name)
	}
	table := terminal.NewTable(append(headings, "BREACH", "MEMORY LATE", "STOLEN", "BUSY OUTSIDE")...)
	for _, r := range results {
		row := []any{r.label(), pair("%.2f", r.Load)}
		var breach int
		var late float64
		for _, a := range r.Services {
			if breach, late = max(breach, a.Breach), max(late, a.MemoryLate); r.Contender.bare() {
				row = append(row, pair("%.1f", a.P99)+" ms")
			} else {
				row = append(row, pair("%.2f", a.OverAlone)+" x")
			}
		}
		table.Row(append(row, fmt.Sprintf("%d s", breach), fmt.Sprintf("%.1f s", late), fmt.Sprintf("%.2f", r.Stolen), pair("%.2f", r.OutsideBusy))...)
	}
	return table
}

func missedTable(results []Result) *terminal.Table {
	table := terminal.NewTable(append([]any{"MISSED", ""}, causeNames...)...)
	for level, name := range levelNames {
		for _, r := range results {
			row := []any{r.label(), name}
			for _, cause := range r.Missed[level].causes() {
				row = append(row, share(*cause))
			}
			table.Row(row...)
		}
	}
	return table
}

func threadsTable(results []Result) *terminal.Table {
	table := terminal.NewTable("THREADS", "SPEED", "USHERS MOVED", "THEIR CORES", "CALLS/S", "SERVICES/S", "BATCH/S", "STRAYS/S", "WHY NOT ALL")
	for _, r := range results {
		if r.Contender.bare() {
			continue
		}
		a, b := r.Ushers[ordinary], r.Ushers[rush]
		row := []any{r.label(), pair("%.2f", r.Speed), moved([]Result{r}), pair("%.3f", [levels]float64{a.Cores, b.Cores})}
		for _, rate := range [][levels]float64{{a.Calls, b.Calls}, {a.Services, b.Services}, {a.Batch, b.Batch}, {a.Strays, b.Strays}} {
			row = append(row, pair("%.0f", rate))
		}
		table.Row(append(row, cmp.Or(b.Why, a.Why, "-"))...)
	}
	return table
}

// moved says whose threads the ushers moved in some runs, and for how much of the time if not for all of it.
func moved(results []Result) string {
	var mean Ushers
	for _, r := range results {
		for _, u := range r.Ushers {
			mean.add(u, 1/float64(levels*len(results)))
		}
	}
	whose, part := "all", mean.All
	if mean.All == 0 {
		whose, part = "batch", mean.BatchOnly
	}
	switch {
	case part == 0:
		return "none"
	case part > 0.9999:
		return whose
	}
	return fmt.Sprintf("%s %d%%", whose, int(100*part))
}

func turnaroundTable(results []Result) *terminal.Table {
	table := terminal.NewTable("TURNAROUND", "", "TASKS", "OFFERED", "P50", "P95", "P99", "NEVER")
	for level, name := range levelNames {
		for _, r := range results {
			t := r.Turnaround[level]
			table.Row(r.label(), name, t.Tasks, fmt.Sprintf("%.2f", t.Offered), fmt.Sprintf("%.2f x", t.P50), fmt.Sprintf("%.2f x", t.P95), fmt.Sprintf("%.2f x", t.P99), t.Never)
		}
	}
	return table
}

package programs

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"sublet.example/sublet/internal/ops/terminal"
)

// Print writes three tables, with each contender's runs together: the harvest, the services' latency, and the idle CPU that
// was missed. Then it says which runs are void.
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
	for _, table := range []*terminal.Table{harvestTable(withBatch), latencyTable(sorted), missedTable(withBatch)} {
		if err := table.Print(w); err != nil {
			return err
		}
		fmt.Fprintln(w)
	}
	for _, r := range sorted {
		if r.Void != "" {
			terminal.Line(w, "* Run %d of %s is void: %s.", r.Run, r.Contender, r.Void)
		}
	}
	return nil
}

func (r *Result) label() string {
	if r.Void != "" {
		return fmt.Sprintf("%s #%d*", r.Contender, r.Run)
	}
	return fmt.Sprintf("%s #%d", r.Contender, r.Run)
}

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
	table := terminal.NewTable(append(headings, "BREACH", "MEMORY LATE", "STOLEN")...)
	for _, r := range results {
		row := []any{r.label(), pair("%.2f", r.Load)}
		var breach int
		var late float64
		for _, a := range r.Services {
			if breach, late = max(breach, a.Breach), max(late, a.MemoryLate); r.Contender.way == alone {
				row = append(row, pair("%.1f", a.P99)+" ms")
			} else {
				row = append(row, pair("%.2f", a.OverAlone)+" x")
			}
		}
		table.Row(append(row, fmt.Sprintf("%d s", breach), fmt.Sprintf("%.1f s", late), fmt.Sprintf("%.2f", r.Stolen))...)
	}
	return table
}

func missedTable(results []Result) *terminal.Table {
	table := terminal.NewTable(append([]any{"MISSED", ""}, causeNames...)...)
	for level, name := range [levels]string{"ordinary", "rush"} {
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

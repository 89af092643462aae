package programs

import (
	"cmp"
	"fmt"
	"slices"

	"sublet.example/sublet/internal/ops/terminal"
)

// figure is one column of the summary.
type figure struct {
	heading, format string
	// of returns a result's figure, if it has one.
	of func(r *Result) (float64, bool)
}

// figures returns the summary's columns for some results.
func figures(results []Result) []figure {
	withBatch := func(of func(*Result) float64) func(*Result) (float64, bool) {
		return func(r *Result) (float64, bool) { return of(r), r.Contender.way != alone }
	}
	// The worst service's p99 over that of the run's first result with no batch, and with ushers or without.
	worst := func(level int, ushered bool) func(*Result) (float64, bool) {
		return func(r *Result) (most float64, ok bool) {
			base := slices.IndexFunc(results, func(b Result) bool {
				return b.Run == r.Run && b.Contender.way == alone && b.Contender.bare() != ushered
			})
			if base < 0 || ushered && (r.Contender.way == alone || r.Ushers[level].Cores == 0) {
				return 0, false
			}
			for i, a := range r.Services {
				most = max(most, a.P99[level]/max(results[base].Services[i].P99[level], 1e-3))
			}
			return most, true
		}
	}
	turnaround := func(level int) func(*Result) (float64, bool) {
		return func(r *Result) (float64, bool) { return r.Turnaround[level].P95, r.Turnaround[level].Tasks > 0 }
	}
	return []figure{
		{"KEPT", "%.3f", withBatch(func(r *Result) float64 { return r.Kept })},
		{"RUSH", "%.2f", withBatch(func(r *Result) float64 { return r.KeptOf[rush] })},
		{"FINISHED OF PLAIN", "%.2f", func(r *Result) (float64, bool) { return r.FinishedOverPlain, r.FinishedOverPlain > 0 }},
		{"P99", "%.2f", worst(ordinary, false)},
		{"RUSH", "%.2f", worst(rush, false)},
		{"OF USHERED", "%.2f", worst(ordinary, true)},
		{"RUSH", "%.2f", worst(rush, true)},
		{"BREACH", "%.0f", func(r *Result) (most float64, _ bool) {
			for _, a := range r.Services {
				most = max(most, float64(a.Breach))
			}
			return most, true
		}},
		{"OWN CPU", "%.3f", func(r *Result) (float64, bool) {
			a, b := &r.Missed[ordinary], &r.Missed[rush]
			return a.Agent + a.Ushers + b.Agent + b.Ushers, r.Contender.way == sublet || r.Contender.way == koordinator || r.Contender.ushers != ""
		}},
		{"KILLS", "%.0f", withBatch(func(r *Result) float64 { return float64(len(r.Kills)) })},
		{"SPEED", "%.2f", func(r *Result) (float64, bool) { return r.Speed[ordinary], r.timed() }},
		{"TURNAROUND", "%.2f", turnaround(ordinary)},
		{"RUSH", "%.2f", turnaround(rush)},
	}
}

// over returns the median of some results, and their range if they differ. It is empty if none has the figure.
func (f figure) over(results []Result) string {
	var values []float64
	for i := range results {
		if value, ok := f.of(&results[i]); ok {
			values = append(values, value)
		}
	}
	if len(values) == 0 {
		return ""
	}
	slices.Sort(values)
	n := len(values)
	text := func(x float64) string { return fmt.Sprintf(f.format, x) }
	median, least, most := text((values[(n-1)/2]+values[n/2])/2), text(values[0]), text(values[n-1])
	if least == most {
		return median
	}
	return median + " (" + least + "-" + most + ")"
}

// summaryTable has a row for each contender, and only the columns that some contender has a figure for. Void runs are left out,
// unless the contender has no others.
func summaryTable(results []Result) *terminal.Table {
	columns := slices.DeleteFunc(figures(results), func(f figure) bool { return f.over(results) == "" })
	headings := []any{"SUMMARY", "RUNS", "USHERS"}
	for _, f := range columns {
		headings = append(headings, f.heading)
	}
	table := terminal.NewTable(headings...)
	for rest := slices.Clone(results); len(rest) > 0; {
		c := rest[0].Contender
		runs := slices.DeleteFunc(slices.Clone(rest), func(r Result) bool { return r.Contender != c })
		rest = slices.DeleteFunc(rest, func(r Result) bool { return r.Contender == c })
		valid := slices.DeleteFunc(slices.Clone(runs), func(r Result) bool { return r.Void != "" })
		count := fmt.Sprint(len(valid))
		if void := len(runs) - len(valid); void > 0 {
			count += fmt.Sprintf("+%d*", void)
		}
		if len(valid) > 0 {
			runs = valid
		}
		row := []any{c, count, moved(runs)}
		for _, f := range columns {
			row = append(row, cmp.Or(f.over(runs), "-"))
		}
		table.Row(row...)
	}
	return table
}

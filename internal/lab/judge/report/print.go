package report

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"
)

// Print writes a summary for people. A failed write is left for the caller's own writer to report.
func (r *Report) Print(w io.Writer) {
	var b strings.Builder
	fmt.Fprintf(&b, "%s\n", r.title())
	for _, t := range r.tables() {
		b.WriteString("\n")
		t.write(&b)
	}
	if r.Clusters > 1 {
		fmt.Fprintf(&b, "\nThe fleet ran as %d separate clusters, to save time. --clusters 1 runs it as one.\n", r.Clusters)
	}
	if len(r.SkippedFaults) > 0 {
		fmt.Fprintf(&b, "\nSkipped faults: %s\n", plain(strings.Join(r.SkippedFaults, "; ")))
	}
	fmt.Fprintf(&b, "\n%s\n", r.verdict())
	_, _ = io.WriteString(w, b.String())
}

// table is rows of text, which the terminal and the page both show.
type table struct {
	Head []string
	Rows [][]string
}

func (t *table) add(cells ...string) { t.Rows = append(t.Rows, cells) }

func (t *table) write(w io.Writer) {
	tabs := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	for _, row := range append([][]string{t.Head}, t.Rows...) {
		cells := make([]string, len(row))
		for i, c := range row {
			cells[i] = plain(c)
		}
		_, _ = fmt.Fprintln(tabs, strings.Join(cells, "\t"))
	}
	_ = tabs.Flush()
}

// plain keeps a name from a scenario or a history from steering the terminal.
func plain(s string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsGraphic(r) {
			return r
		}
		return unicode.ReplacementChar
	}, s)
}

func (r *Report) title() string {
	run := r.summary.Run
	return plain(fmt.Sprintf("%s: %s of %d nodes for %s after a warm-up of %s, policy %s, seed %d",
		r.Name, r.Mode, r.Nodes, clock(run.Duration-run.Warmup), clock(run.Warmup), r.Policy, r.Seed))
}

func (r *Report) tables() []table {
	tables := []table{r.groupTable(), r.serviceTable(), r.timeTable(), r.countTable()}
	if r.summary.Run.InJobs && len(r.Jobs) <= mostJobsShown {
		tables = append(tables, r.jobTable())
	}
	tables = append(tables, r.guardTable())
	if len(r.Evidence) > 0 {
		tables = append(tables, r.evidenceTable())
	}
	return tables
}

func (r *Report) groupTable() table {
	t := table{Head: []string{"group", "nodes", "harvest", "ceiling", "of ceiling", "of roofline", "rework", "slowdown p99", "kills/node-h", "reversals/node-h"}}
	row := func(name string, f Figures) {
		t.add(name, strconv.Itoa(f.Nodes), fixed(f.Harvest, 3), fixed(f.Ceiling, 3), fixed(f.HarvestOverCeiling, 3), fixed(f.HarvestOverRoofline, 3),
			fixed(f.Rework, 4), fixed(f.Slowdown.P99, 2), fixed(f.KillsPerNodeHour, 2), fixed(f.ReversalsPerNodeHour, 1))
	}
	row("all", r.Figures)
	if groups := r.summary.Run.Groups; len(groups) > 1 {
		for _, g := range groups {
			row(g.Name, r.Groups[g.Name])
		}
	}
	return t
}

func (r *Report) serviceTable() table {
	t := table{Head: []string{"service", "p99", "alone", "target"}}
	targets := serviceTargets(r.summary.Run)
	for _, name := range slices.Sorted(maps.Keys(r.ServiceP99)) {
		alone := "-"
		if ms, ok := r.ServiceP99Alone[name]; ok {
			alone = millis(ms)
		}
		t.add(name, millis(r.ServiceP99[name]), alone, millis(targets[name].Seconds()*1000))
	}
	return t
}

func (r *Report) timeTable() table {
	t := table{Head: []string{"time", "p50", "p99", "max", "count"}}
	row := func(name string, v Time) {
		if v.Count == 0 {
			t.add(name, "-", "-", "-", "0")
		} else {
			t.add(name, millis(v.P50), millis(v.P99), millis(v.Max), strconv.FormatInt(v.Count, 10))
		}
	}
	row("restore.cpu", r.Restore.CPU)
	row("restore.memory", r.Restore.Memory)
	row("shrink_seen", r.ShrinkSeen)
	row("lend_seen", r.LendSeen)
	row("kill_seen", r.KillSeen)
	row("place", r.Place)
	row("queue_wait", r.QueueWait)
	row("turnaround", r.Turnaround)
	return t
}

func (r *Report) countTable() table {
	c := r.Containers
	t := table{Head: []string{"containers", fmt.Sprintf("%d acknowledged: %d finished (%.1f a second), %d killed, %d running",
		c.Acknowledged, c.Finished, r.FinishedPerSecond, c.Killed, c.Running)}}
	t.add("killed", counts(r.KilledByReason))
	if k := r.Kills; k.Share > 0 {
		t.add("kills", fmt.Sprintf("%.2f%% of starts; %.2f%% of the same task again; %d in the tail", 100*k.Share, 100*k.AgainShare, k.InTail))
		t.add("at birth", counts(k.AtBirth))
		t.add("at work", counts(k.AtWork))
	}
	if l := r.LongTasks; l.Spared+l.Killed > 0 {
		t.add("long tasks", fmt.Sprintf("%.1f%% of %d never killed", 100*l.NeverKilled, l.Spared+l.Killed))
	}
	t.add("refused", counts(r.RefusedByReason))
	t.add("placing_gap", "p99 "+millis(r.PlacingGap))
	var outlooks []string
	for _, span := range outlookNames {
		if o := r.Outlook[span]; o.Count > 0 {
			outlooks = append(outlooks, fmt.Sprintf("%s %.1f%% right (%.0f%% of what lasted)", span, 100*o.Right, 100*o.Foretold))
		}
	}
	if len(outlooks) > 0 {
		t.add("outlook", strings.Join(outlooks, ", "))
	}
	if r.Broker != nil {
		t.add("brokers", fmt.Sprintf("%.2f cores, %d MiB at the peak", r.Broker.CPUCores, r.Broker.RSSMiB))
	}
	return t
}

// mostJobsShown keeps a list of tasks, in which each size is a job, off the screen.
const mostJobsShown = 30

func (r *Report) jobTable() table {
	t := table{Head: []string{"job", "cpu", "GiB", "huge", "finished", "of its share", "killed", "turnaround p50", "p99"}}
	for i, j := range r.Jobs {
		huge := "-"
		if j.Huge != nil {
			huge = brief(*j.Huge)
		}
		t.add(strconv.Itoa(i), brief(j.CPU), brief(j.MemoryGiB), huge, strconv.FormatInt(j.Finished, 10), fixed(j.FinishRatio, 2),
			strconv.FormatInt(j.Killed, 10), millis(j.Turnaround.P50), millis(j.Turnaround.P99))
	}
	return t
}

func (r *Report) guardTable() table {
	t := table{Head: []string{"guard", "value", "limit", "result"}}
	for _, g := range r.Guards {
		limit, result := "<= ", "BROKEN"
		if g.AtLeast {
			limit = ">= "
		}
		if g.Held {
			result = "held"
		}
		t.add(g.Name, brief(g.Value), limit+brief(g.Limit), result)
	}
	return t
}

func (r *Report) evidenceTable() table {
	t := table{Head: []string{"violation", "node", "at", "evidence"}}
	for _, e := range r.Evidence {
		t.add(e.Violation, e.Node, clock(time.Duration(e.AtSeconds*1000+0.5)*time.Millisecond), e.Evidence)
	}
	return t
}

// BrokenGuards returns the names of the guards that did not hold.
func (r *Report) BrokenGuards() []string {
	var broken []string
	for _, g := range r.Guards {
		if !g.Held {
			broken = append(broken, g.Name)
		}
	}
	return broken
}

func (r *Report) verdict() string {
	if err := r.Err(); err != nil {
		return "FAILED: " + err.Error() + "."
	}
	verdict := fmt.Sprintf("Every promise held, over %d starts and %d renewals.", r.Checked.Starts, r.Checked.Renewals)
	if n := r.Checked.Unsettled; n > 0 {
		verdict += fmt.Sprintf(" The ends of %d containers were not yet due, because of a fault.", n)
	}
	if broken := r.BrokenGuards(); len(broken) > 0 {
		return verdict + " The harvest does not count; broken guards: " + plain(strings.Join(broken, ", ")) + "."
	}
	return verdict + " Every guard held."
}

// counts lists what is not zero, the commonest first.
func counts(m map[string]int64) string {
	names := slices.SortedFunc(maps.Keys(m), func(a, b string) int { return cmp.Or(cmp.Compare(m[b], m[a]), cmp.Compare(a, b)) })
	var parts []string
	for _, name := range names {
		if m[name] > 0 {
			parts = append(parts, fmt.Sprintf("%s %d", name, m[name]))
		}
	}
	return cmp.Or(strings.Join(parts, ", "), "none")
}

func fixed(v float64, places int) string { return strconv.FormatFloat(v, 'f', places, 64) }

// brief shows three significant digits, and never an exponent.
func brief(v float64) string {
	if v >= 1000 {
		return fixed(v, 0)
	}
	rounded, _ := strconv.ParseFloat(strconv.FormatFloat(v, 'g', 3, 64), 64)
	return fixed(rounded, -1)
}

func millis(ms float64) string {
	if ms >= 1000 {
		return brief(ms/1000) + " s"
	}
	return brief(ms) + " ms"
}

// clock shows a time of the run without its trailing zeros: 2m, not 2m0s.
func clock(d time.Duration) string {
	s := d.String()
	if strings.HasSuffix(s, "m0s") {
		s = s[:len(s)-2]
	}
	if strings.HasSuffix(s, "h0m") {
		s = s[:len(s)-2]
	}
	return s
}

// ComparisonHead starts a Markdown table of runs, whose rows come from ComparisonRow.
const ComparisonHead = "| scenario | nodes | policy | harvest | of ceiling | rework | kills/node-h | reversals/node-h | broken guards |\n" +
	"| --- | --- | --- | --- | --- | --- | --- | --- | --- |"

// ComparisonRow returns the run's row under ComparisonHead.
func (r *Report) ComparisonRow() string {
	broken := r.BrokenGuards()
	if r.ViolationCount() > 0 {
		broken[0] += " (" + counts(r.Violations) + ")"
	}
	cells := []string{
		r.Name, strconv.Itoa(r.Nodes), r.Policy, fixed(r.Harvest, 3), fixed(r.HarvestOverCeiling, 3), fixed(r.Rework, 4),
		fixed(r.KillsPerNodeHour, 2), fixed(r.ReversalsPerNodeHour, 1), cmp.Or(strings.Join(append(broken, r.Inconclusive...), ", "), "none"),
	}
	for i, c := range cells {
		cells[i] = strings.ReplaceAll(plain(c), "|", `\|`)
	}
	return "| " + strings.Join(cells, " | ") + " |"
}

package report

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"sublet.example/sublet/internal/lab/judge/check"
	"sublet.example/sublet/internal/lab/judge/history"
)

// reportVersion is the version of the JSON. Keys may be added within a version; none changes its meaning.
const reportVersion = 1

// Report is a run's figures and its verdict. docs/reports.md defines each key.
type Report struct {
	Version         int          `json:"version"`
	Name            string       `json:"name"`
	Mode            history.Mode `json:"mode"`
	Policy          string       `json:"policy"`
	Seed            int64        `json:"seed"`
	Scale           float64      `json:"scale"`
	Clusters        int          `json:"clusters"`
	DurationSeconds float64      `json:"duration_s"`
	WarmupSeconds   float64      `json:"warmup_s"`
	TailSeconds     float64      `json:"tail_s"`

	Figures
	TaskSizes []TaskSize `json:"queue_wait_by_size"`
	// LargestStartRatio is the largest tasks' share of the starts over their share of the arrivals.
	LargestStartRatio float64 `json:"largest_tasks_start_ratio"`
	// LargestFinishRatio is the same for their share of the successes.
	LargestFinishRatio float64 `json:"largest_tasks_finish_ratio"`
	Jobs               []Job   `json:"jobs"`
	// JobFinishRatio is the least FinishRatio of the jobs that are large enough to judge.
	JobFinishRatio float64    `json:"job_finish_ratio"`
	LongTasks      LongTasks  `json:"long_tasks"`
	Broker         *BrokerUse `json:"broker,omitempty"`

	Violations map[string]int64 `json:"violations"`
	Evidence   []Evidence       `json:"violation_examples"`
	// Inconclusive lists why the history is too thin for a lack of violations to mean anything.
	Inconclusive  []string `json:"inconclusive"`
	Checked       Checked  `json:"checked"`
	SkippedFaults []string `json:"skipped_faults"`
	Guards        []Guard  `json:"guards"`
	// GuardsHeld says that the run counts: the promises were checked, and every guard held.
	GuardsHeld bool `json:"guards_held"`

	Groups  map[string]Figures `json:"groups"`
	Minutes []Minute           `json:"minutes"`

	summary *summaryData
}

// Minute is the figures of one minute of the run's clock. The warm-up or the duration may cut it short.
type Minute struct {
	Minute int `json:"minute"`
	Figures
}

// TaskSize is the tasks of one size.
type TaskSize struct {
	CPU       float64 `json:"cpu"`
	MemoryGiB float64 `json:"memory_gib"`
	Arrived   int64   `json:"arrived"`
	Started   int64   `json:"started"`
	Finished  int64   `json:"finished"`
	Time
}

// BrokerUse is the mean CPU and the peak memory of all brokers together.
type BrokerUse struct {
	CPUCores float64 `json:"cpu_cores"`
	RSSMiB   int64   `json:"rss_mib"`
}

// Evidence is one violation.
type Evidence struct {
	Violation string  `json:"violation"`
	Node      string  `json:"node"`
	AtSeconds float64 `json:"at_s"`
	Evidence  string  `json:"evidence"`
}

// Checked is how much the checks had to look at, warm-up and tail included.
type Checked struct {
	Renewals     int64 `json:"renewals"`
	Starts       int64 `json:"starts"`
	Acknowledged int64 `json:"acknowledged"`
	Unsettled    int64 `json:"ends_not_yet_due"`
}

// Report works out the figures and the verdict.
func (s *Summary) Report() *Report {
	d := &s.data
	run, found := d.Run, &d.Findings
	r := &Report{
		Version: reportVersion, Name: run.Name, Mode: run.Mode, Policy: run.Policy, Seed: run.Seed, Scale: run.Scale,
		Clusters: max(1, run.Clusters), DurationSeconds: run.Duration.Seconds(), WarmupSeconds: run.Warmup.Seconds(),
		TailSeconds: (d.End - run.Duration).Round(time.Millisecond).Seconds(),
		Broker:      d.Brokers, Violations: map[string]int64{}, Evidence: []Evidence{}, TaskSizes: []TaskSize{},
		Inconclusive: d.doubts(), SkippedFaults: append([]string{}, run.Skipped...),
		Checked: Checked{found.Renewals, found.Starts, found.Acknowledged, found.Unsettled},
		Groups:  map[string]Figures{}, Minutes: []Minute{}, summary: d,
	}
	p, fleet := periodsOf(run), d.fleetRow()
	r.Figures = wholeRun(run, fleet, run.Nodes())
	for i, g := range run.Groups {
		r.Groups[g.Name] = wholeRun(run, d.Cells[i], g.Nodes)
	}
	for period := 1; period < p.tail(); period++ {
		figures := figuresOf(run, &fleet[period], &fleet[period], run.Nodes(), p.end(period)-p.end(period-1))
		figures.Containers.Running = alive(fleet[:period+1])
		r.Minutes = append(r.Minutes, Minute{p.firstMinute() + period - 1, figures})
	}
	for i := range d.Sizes {
		size := &d.Sizes[i]
		r.TaskSizes = append(r.TaskSizes, TaskSize{size.Size.CPU.Cores(), size.Size.Memory.GiB(), size.Arrived, size.Started, size.Finished, timeOf(&size.Wait)})
	}
	r.LargestStartRatio, r.LargestFinishRatio = largestStartRatio(d.Sizes), largestFinishRatio(d.Sizes)
	r.countJobs(run.Jobs, d.Jobs)
	for name := range check.Names {
		r.Violations[name.String()] = found.Counts[name]
	}
	for _, v := range found.Examples {
		r.Evidence = append(r.Evidence, Evidence{v.Name.String(), run.NodeName(v.Node), v.At.Round(time.Millisecond).Seconds(), v.Evidence})
	}
	r.Guards = r.guards(fleet)
	r.GuardsHeld = len(r.Inconclusive) == 0 && !slices.ContainsFunc(r.Guards, func(g Guard) bool { return !g.Held })
	return r
}

// fleetRow returns the whole fleet's cell for each period.
func (d *summaryData) fleetRow() []cell {
	fleet := make([]cell, len(d.Cells[0]))
	for _, row := range d.Cells {
		for period := range row {
			fleet[period].merge(&row[period])
		}
	}
	return fleet
}

// doubts lists why finding no violation would prove nothing.
func (d *summaryData) doubts() []string {
	doubts := []string{}
	doubt := func(holds bool, format string, args ...any) {
		if holds {
			doubts = append(doubts, fmt.Sprintf(format, args...))
		}
	}
	found := &d.Findings
	doubt(!d.Finished, "the history stops before the end of the run")
	doubt(d.Nodes != d.Run.Nodes(), "%d nodes were judged, of %d", d.Nodes, d.Run.Nodes())
	doubt(d.Schedulers != max(1, d.Run.Clusters), "the scheduler's record was judged %d times, not once", d.Schedulers)
	doubt(found.Unrecorded > 0, "%d nodes recorded too few steps", found.Unrecorded)
	doubt(found.Starved > 0, "the run is void, since the simulation of %d nodes waited for a CPU; use more cores or a smaller --scale", found.Starved)
	doubt(found.Stranded > 0, "%d ends were on nodes that had lost their links with no fault to explain that, and were not yet due as node_lost", found.Stranded)
	doubt(found.Renewals == 0, "no node ever held a lease")
	doubt(d.Run.Mode == history.Real && !d.probed(), "no service's latency was recorded")
	// A baseline may rightly find no room for any task.
	expected := len(d.Sizes) > 0 && d.Run.Policy == "sublet" || found.Starts > 0
	doubt(expected && found.Acknowledged == 0, "no container was ever acknowledged")
	return doubts
}

// probed reports whether any replica-second was recorded. Without one, no disturbance could have been.
func (d *summaryData) probed() bool {
	return slices.ContainsFunc(d.Points, func(p point) bool { return len(p.Latency) > 0 })
}

// ViolationCount returns how many violations there were, of any kind.
func (r *Report) ViolationCount() int64 {
	var total int64
	for _, n := range r.Violations {
		total += n
	}
	return total
}

// Err returns nil if every promise was checked and held. A broken guard other than that is no error.
func (r *Report) Err() error {
	if r.ViolationCount() > 0 {
		return fmt.Errorf("a promise broke: %s", counts(r.Violations))
	}
	if len(r.Inconclusive) > 0 {
		return fmt.Errorf("the promises could not be checked: %s", strings.Join(r.Inconclusive, "; "))
	}
	return nil
}

// WriteJSON writes the report to a file.
func (r *Report) WriteJSON(path string) error {
	text, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return fmt.Errorf("write report: %w", err)
	}
	return writeFile(path, append(text, '\n'))
}

// writeFile writes in place, not by renaming, so that the path may be a pipe or /dev/stdout.
func writeFile(path string, content []byte) error {
	if err := os.WriteFile(path, content, 0o644); err != nil { //nolint:gosec // A report holds no secret.
		return fmt.Errorf("write report: %w", err)
	}
	return nil
}

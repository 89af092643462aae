package report

import (
	"bytes"
	_ "embed" // For the page.
	"fmt"
	"html/template"
	"maps"
	"slices"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/lab/judge/history"
)

//go:embed page.html
var pageSource string

var pageTemplate = template.Must(template.New("page").Parse(pageSource))

// The colours, as classes of the page's style sheet.
var (
	seriesClasses  = [allSeries]string{"idle", "lent", "allocated", "used"}
	serviceClasses = []string{"s0", "s1", "s2", "s3", "s4", "s5"}
)

type page struct {
	Name, Title, Verdict string
	State                string // held, guarded or failed.
	Tiles                []tile
	Charts               []drawing
	Faults, Evidence     table
	Wide, Narrow         []table
}

type tile struct{ Value, Label string }

// WriteHTML writes one page of charts that needs no other file, no script and no network.
func (r *Report) WriteHTML(path string) error {
	p := page{
		Name: r.Name, Title: r.title(), Verdict: r.verdict(), State: "held",
		Tiles: []tile{
			{fixed(r.Harvest, 3), "harvest"}, {fixed(100*r.HarvestOverCeiling, 1) + "%", "of the ceiling"},
			{brief(100*r.Rework) + "%", "rework"}, {brief(100*r.SLOMiss) + "%", "replica-seconds missed"},
			{brief(r.KillsPerNodeHour), "kills a node-hour"}, {fmt.Sprint(r.ViolationCount()), "violations"},
		},
		Faults: r.faultTable(), Evidence: r.evidenceTable(),
		Wide: []table{r.groupTable()}, Narrow: []table{r.guardTable(), r.timeTable(), r.serviceTable(), r.countTable()},
	}
	if r.Err() != nil {
		p.State = "failed"
	} else if !r.GuardsHeld {
		p.State = "guarded"
	}
	for _, c := range r.summary.charts() {
		p.Charts = append(p.Charts, c.draw(r.summary))
	}
	var out bytes.Buffer
	if err := pageTemplate.Execute(&out, p); err != nil {
		return fmt.Errorf("write report: %w", err)
	}
	return writeFile(path, out.Bytes())
}

func (r *Report) faultTable() table {
	t := table{Head: []string{"fault", "at", "for", "what"}}
	for i, f := range r.summary.Faults[:min(len(r.summary.Faults), faultsNumbered)] {
		length := "good"
		if f.Until != history.Forever {
			length = clock((f.Until - f.At).Truncate(time.Second))
		}
		t.add(fmt.Sprint(i+1), clock(f.At), length, describeFault(f))
	}
	return t
}

func describeFault(f history.Fault) string {
	if f.By != 0 {
		return fmt.Sprintf("%s %s by %s", f.Do, f.Target, clock(f.By))
	}
	return f.Do + " " + f.Target
}

func (d *summaryData) charts() []chart {
	var capacity grant.Resources
	for _, g := range d.Run.Groups {
		capacity = capacity.Add(g.Capacity.Scale(float64(g.Nodes)))
	}
	cpu := chart{title: "CPU", unit: "% of the fleet"}
	memory := chart{title: "Memory", unit: "% of the fleet"}
	for s, name := range seriesClasses {
		filled := series(s) == idle || series(s) == used
		cpu.lines = append(cpu.lines, line{name, name, filled, d.values(func(p *point, span time.Duration) float64 {
			return 100 * ratio(float64(p.CPU[s]), float64(capacity.CPU)*float64(span/history.StepLength))
		})})
		memory.lines = append(memory.lines, line{name, name, filled, d.values(func(p *point, span time.Duration) float64 {
			return 100 * ratio(float64(p.Memory[s]), float64(capacity.Memory/grant.MiB)*float64(span/history.StepLength))
		})})
	}
	kills := d.values(func(p *point, span time.Duration) float64 { return float64(p.Kills) / span.Seconds() })
	finished := d.values(func(p *point, span time.Duration) float64 { return float64(p.Finished) / span.Seconds() })
	latency, missed := d.serviceCharts()
	return []chart{
		cpu, memory, latency, missed,
		{title: "Containers killed", unit: "a second", lines: []line{{"killed", "killed", true, kills}}},
		{title: "Containers finished", unit: "a second", lines: []line{{"finished", "used", true, finished}}},
	}
}

func (d *summaryData) serviceCharts() (latency, missed chart) {
	latency = chart{title: "Service latency", unit: "ms, the mean of each replica's p99; dashed with no batch"}
	missed = chart{title: "Targets missed because of batch", unit: "% of replica-seconds"}
	for i, name := range slices.Sorted(maps.Keys(serviceTargets(d.Run))) {
		mean := func(scale float64, part func(latencyPoint) int64) []float64 {
			return d.values(func(p *point, _ time.Duration) float64 {
				var sum latencyPoint
				for service, l := range p.Latency {
					if d.Run.Services[service].Name == name {
						sum.merge(l)
					}
				}
				return scale * ratio(float64(part(sum)), float64(sum.Seconds))
			})
		}
		class := serviceClasses[i%len(serviceClasses)]
		latency.lines = append(latency.lines, line{name, class, false, mean(1e-3, func(l latencyPoint) int64 { return l.Sum })})
		if alone := mean(1e-3, func(l latencyPoint) int64 { return l.AloneSum }); slices.ContainsFunc(alone, func(v float64) bool { return v > 0 }) {
			latency.lines = append(latency.lines, line{"", class + " alone", false, alone})
		}
		missed.lines = append(missed.lines, line{name, class, false, mean(100, func(l latencyPoint) int64 { return l.Missed })})
	}
	return latency, missed
}

// values returns one number for each point of the charts.
func (d *summaryData) values(of func(p *point, span time.Duration) float64) []float64 {
	length, values := pointLength(d.Run), make([]float64, len(d.Points))
	for i := range d.Points {
		values[i] = of(&d.Points[i], min(length, d.Run.Duration-time.Duration(i)*length))
	}
	return values
}

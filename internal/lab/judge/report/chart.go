package report

import (
	"fmt"
	"math"
	"strings"
	"time"
)

// The plot's area within a chart's view box, which page.html sets to 560 by 230.
const (
	plotLeft, plotRight = 44.0, 548.0
	plotTop, plotBottom = 18.0, 208.0

	// faultsNumbered is how many faults get a number in the charts and a row in the table.
	faultsNumbered = 30
)

type chart struct {
	title, unit string
	lines       []line
}

type line struct {
	name, class string
	filled      bool
	values      []float64
}

// drawing is a chart in the page's coordinates.
type drawing struct {
	Title, Unit    string
	Lines          []drawnLine
	XTicks, YTicks []mark
	Warmup         band
	Faults         []band
}

type drawnLine struct{ Name, Class, Line, Area string }

type mark struct{ At, Label string }

type band struct{ X, Width, Label, Title string }

func (c *chart) draw(d *summaryData) drawing {
	duration := max(d.Run.Duration, 1)
	x := func(at time.Duration) float64 {
		return plotLeft + (plotRight-plotLeft)*float64(min(max(at, 0), duration))/float64(duration)
	}
	span := func(from, until time.Duration) band {
		return band{X: fixed(x(from), 1), Width: fixed(max(1, x(until)-x(from)), 1)}
	}
	step, steps := c.scale()
	y := func(v float64) float64 { return plotBottom - (plotBottom-plotTop)*v/(step*float64(steps)) }

	out := drawing{Title: c.title, Unit: c.unit, Warmup: span(0, d.Run.Warmup)}
	for i := range steps + 1 {
		out.YTicks = append(out.YTicks, mark{fixed(y(step*float64(i)), 1), brief(step * float64(i))})
	}
	for at := time.Duration(0); at <= duration; at += timeStep(duration) {
		out.XTicks = append(out.XTicks, mark{fixed(x(at), 1), clock(at)})
	}
	for i, f := range d.Faults {
		b := span(f.At, f.Until)
		if b.Title = describeFault(f); i < faultsNumbered {
			b.Label = fmt.Sprint(i + 1)
		}
		out.Faults = append(out.Faults, b)
	}
	length := pointLength(d.Run)
	for _, l := range c.lines {
		var points strings.Builder
		for i, v := range l.values {
			fmt.Fprintf(&points, "%.1f,%.1f ", x(time.Duration(i)*length+length/2), y(v))
		}
		drawn := drawnLine{Name: l.name, Class: l.class, Line: points.String()}
		if l.filled {
			last := time.Duration(len(l.values))*length - length/2
			drawn.Area = fmt.Sprintf("%.1f,%v %s%.1f,%v", x(length/2), plotBottom, drawn.Line, x(last), plotBottom)
		}
		out.Lines = append(out.Lines, drawn)
	}
	return out
}

// scale returns a round distance between the grid's lines, and how many of them hold every value.
func (c *chart) scale() (step float64, steps int) {
	const most = 5
	var top float64
	for _, l := range c.lines {
		for _, v := range l.values {
			top = max(top, v)
		}
	}
	if top <= 0 {
		return 1, 1
	}
	decade := math.Pow10(int(math.Floor(math.Log10(top / most))))
	for _, factor := range [...]float64{1, 2, 5, 10} {
		if step = factor * decade; top <= step*most {
			break
		}
	}
	return step, min(most, int(math.Ceil(top/step)))
}

// timeStep returns a round distance between the marks of the time axis.
func timeStep(duration time.Duration) time.Duration {
	const most = 8
	for _, seconds := range [...]int{1, 5, 10, 30, 60, 120, 300, 600, 1800, 3600, 3 * 3600, 6 * 3600, 12 * 3600} {
		if step := time.Duration(seconds) * time.Second; duration <= most*step {
			return step
		}
	}
	const day = 24 * time.Hour
	return (duration / most).Truncate(day) + day
}

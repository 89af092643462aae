package main

import (
	"fmt"
	"strings"
	"time"

	"sublet.example/sublet/grant"
)

const (
	width, height = 820, 540
	left, right   = 50.0, width - 20.0

	servicesColour, batchColour, lineColour, killColour = "#4878b0", "#f0b050", "#222", "#c03030"
)

var first, last = int(shownFrom.Seconds()), int(shownUntil.Seconds())

// panel is one of the chart's three plots, which share their time axis.
type panel struct {
	*strings.Builder
	seconds           []second
	top, bottom, most float64
}

func across(at int) float64 { return left + (right-left)*float64(at-first)/float64(last-first) }

func (p panel) up(v float64) float64 { return p.bottom - (p.bottom-p.top)*min(v/p.most, 1) }

// points traces a value through the shown seconds, as steps.
func (p panel) points(value func(second) float64) string {
	var b strings.Builder
	for at := first; at < last; at++ {
		y := p.up(value(p.seconds[at]))
		fmt.Fprintf(&b, "%.0f,%.0f %.0f,%.0f ", across(at), y, across(at+1), y)
	}
	return b.String()
}

func (p panel) area(colour string, value func(second) float64) {
	fmt.Fprintf(p, `<polygon fill="%s" points="%.0f,%.0f %s%.0f,%.0f"/>`+"\n", colour, left, p.bottom, p.points(value), right, p.bottom)
}

func (p panel) line(colour, dashes string, value func(second) float64) {
	fmt.Fprintf(p, `<polyline fill="none" stroke="%s" stroke-width="1.5" stroke-dasharray="%s" points="%s"/>`+"\n", colour, dashes, p.points(value))
}

func (p panel) text(x, y float64, anchor, colour, text string) {
	fmt.Fprintf(p, `<text x="%.0f" y="%.0f" text-anchor="%s" fill="%s">%s</text>`+"\n", x, y, anchor, colour, text)
}

func (p panel) frame(title string) {
	fmt.Fprintf(p, `<rect x="%.0f" y="%.0f" width="%.0f" height="%.0f" fill="none" stroke="#999"/>`+"\n", left, p.top, right-left, p.bottom-p.top)
	p.text(left, p.top-8, "start", lineColour, title)
	for _, v := range []float64{0, p.most / 2, p.most} {
		p.text(left-6, p.up(v)+4, "end", lineColour, fmt.Sprint(v))
	}
}

// resource stacks batch on the services.
func (p panel) resource(title string, of func(grant.Resources) float64) {
	p.area(batchColour, func(s second) float64 { return of(s.services) + of(s.batch) })
	p.area(servicesColour, func(s second) float64 { return of(s.services) })
	p.frame(title)
	p.text(left+12, p.bottom-12, "start", "#fff", "services")
	p.text(left+12, p.up(of(p.seconds[first].services))-12, "start", lineColour, "batch")
}

// chart draws the surge as SVG.
func (r *recorder) chart(target time.Duration) string {
	b := new(strings.Builder)
	fmt.Fprintf(b, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="14">`+"\n", width, height)
	b.WriteString(`<rect width="100%" height="100%" fill="#fff"/>` + "\n")

	panel{b, r.seconds, 30, 180, r.capacity.CPU.Cores()}.resource("Cores (simulated)", func(v grant.Resources) float64 { return v.CPU.Cores() })

	memory := panel{b, r.seconds, 220, 370, r.capacity.Memory.GiB()}
	memory.resource("Memory, GiB", func(v grant.Resources) float64 { return v.Memory.GiB() })
	for at := first; at < last; at++ {
		if kills := r.seconds[at].killed - r.seconds[at-1].killed; kills > 0 {
			memory.text((across(at)+across(at+1))/2, memory.top-2, "middle", killColour, "▼")
		}
	}
	memory.text(right, memory.top-8, "end", killColour, "▼ a second with kills")

	goal := float64(target.Milliseconds())
	latency := panel{b, r.seconds, 410, 510, 2 * goal}
	latency.line(killColour, "4 4", func(second) float64 { return goal })
	latency.line(servicesColour, "none", func(s second) float64 { return s.p99.Seconds() * 1000 })
	latency.frame("The services' p99, ms")
	latency.text(right-6, latency.up(goal)-6, "end", killColour, "target")
	for at := first; at <= last; at += 15 {
		latency.text(across(at), latency.bottom+20, "middle", lineColour, clock(at))
	}
	return b.String() + "</svg>\n"
}

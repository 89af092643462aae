package planner

import (
	"testing"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/envelope"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

func TestAContainerThatOnlyEverWaitsForItsCollapseGetsTimeByItsSize(t *testing.T) {
	for gib, want := range map[int]time.Duration{2: 9 * time.Second, 24: 36 * time.Second} {
		start := mono.Time(time.Hour)
		sample := host.Sample{Capacity: size(32, 256)}
		containers := []host.Container{{ID: "slow", Request: size(1, float64(gib)), Started: start, Paused: true, Memory: grant.GiB}}
		var (
			bounds envelope.Envelope
			d      Decision
		)
		c := newCollapser()
		for sample.At = start; len(d.Evict) == 0 && sample.At.Sub(start) < time.Minute; {
			sample.At = sample.At.Add(host.Step)
			k := &containers[0]
			k.Memory, k.Huge = k.Memory+1, k.Huge+k.Request.Memory/1000 // A collapse fills holes as it goes.
			bounds.Look(&sample, containers)
			c.step(sample.At, containers, &bounds.Loan, true, &d)
		}
		if got := sample.At.Sub(start); got != want {
			t.Errorf("one of %d GiB went after %v", gib, got)
		}
	}
}

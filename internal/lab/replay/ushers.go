package replay

import (
	"fmt"
	"strings"
	"time"

	"sublet.example/sublet/internal/lab/scenario"
)

// WithUshers returns the trial on nodes that have ushers. In half of all trials those die, stall or meet a service that they can't
// help, at any time or just as something else happens. The rest of the trial is as it was drawn.
func (t Trial) WithUshers(u scenario.Ushering) Trial {
	s, err := scenario.Parse("search", []byte(t.Scenario))
	if u == scenario.UshersOff || err != nil { // Run reports the error.
		return t
	}
	t.Scenario = strings.ReplaceAll(t.Scenario, "\n    services:\n", fmt.Sprintf("\n    ushers: %s\n    services:\n", u))
	faults := dice{random(t.Seed, ushersStream)}.ushersFaults(s)
	if faults != "" && len(s.Faults) == 0 {
		t.Scenario += "faults:\n"
	}
	t.Scenario += faults // Every trial ends with its faults, and each draws its targets by its place in that list.
	return t
}

func (d dice) ushersFaults(s *scenario.Scenario) string {
	moments := []time.Duration{d.time(0, s.Duration)}
	for _, p := range s.Fleet[0].Services[0].CPU.Points {
		moments = append(moments, p.At)
	}
	for _, f := range s.Faults[:min(2, len(s.Faults))] {
		moments = append(moments, f.At)
	}
	var text strings.Builder
	for range pick(d, 0, 0, 0, 1, 2, 3) {
		at := max(0, pick(d, moments...)+pick(d, d.time(-300*ms, 300*ms), d.time(0, 40*time.Second)))
		lasts := pick(d, d.span(), d.span(), s.Duration)
		again := ""
		if lasts < 3*time.Second && d.IntN(2) == 0 {
			again = fmt.Sprintf(", every: %v", lasts+d.time(50*ms, 5*time.Second))
		}
		fmt.Fprintf(&text, "  - {at: %v, do: %s, target: ushers, share: %v, for: %v%s}\n",
			at, pick(d, scenario.Kill, scenario.Pause, scenario.Hinder, scenario.Hinder), pick(d, 0.5, 1), lasts, again)
	}
	return text.String()
}

// Package harm adds up the faults that are in force on one target, so that overlapping ones don't undo each other.
package harm

import (
	"slices"
	"time"

	"sublet.example/sublet/internal/lab/judge/history"
	"sublet.example/sublet/internal/lab/kit/netfault"
	"sublet.example/sublet/internal/lab/scenario"
)

// State is what a target suffers now. The zero State is health.
type State struct {
	Dead, Paused bool
	Net          netfault.Conditions
	SlowDisk     time.Duration // Added to each sync.
	Clock        time.Duration // Added to the wall clock.
}

// Faults are those in force on one target.
type Faults []*scenario.Event

// Apply does or undoes e.
func (f *Faults) Apply(e *scenario.Event) {
	if e.Undo {
		*f = slices.DeleteFunc(*f, func(done *scenario.Event) bool { return done.ID == e.ID })
	} else {
		*f = append(*f, e)
	}
}

// Has reports whether the fault that e does or undoes is in force.
func (f Faults) Has(e *scenario.Event) bool {
	return slices.ContainsFunc(f, func(done *scenario.Event) bool { return done.ID == e.ID })
}

// State returns their sum.
func (f Faults) State() State {
	var s State
	for _, e := range f {
		switch e.Do {
		case scenario.Kill, scenario.Wipe, scenario.Rollback:
			s.Dead = true
		case scenario.Pause:
			s.Paused = true
		case scenario.Partition:
			s.Net.Deaf, s.Net.Mute = true, true
		case scenario.Deafen:
			s.Net.Deaf = true
		case scenario.Mute:
			s.Net.Mute = true
		case scenario.Delay:
			s.Net.Delay += e.By
		case scenario.SlowDisk:
			s.SlowDisk += e.By
		case scenario.Clock:
			s.Clock += e.By
		case scenario.Hinder: // It strikes ushers, which the simulated node keeps track of.
		}
	}
	return s
}

// Record describes a fault that came into force at the given time. The caller adds its targets.
func Record(e *scenario.Event, at time.Duration) history.Fault {
	f := history.Fault{At: at, Until: history.Forever, Do: string(e.Do), Target: string(e.Target), By: e.By}
	if e.For > 0 {
		f.Until = e.At + e.For
	}
	return f
}

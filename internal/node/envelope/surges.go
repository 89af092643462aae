package envelope

import (
	"cmp"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/reclaim"
	"sublet.example/sublet/mono"
)

const (
	// Memory grows gradually at up to gradualGrowth a second for each core, after a first jump of up to burst for each.
	gradualGrowth, burst = 0.5 * float64(grant.GiB), 0.2 * float64(grant.GiB)
	// waryFor is how long a node remembers a faster surge, or one that was worse than its pool states.
	waryFor = 24 * time.Hour
)

// surges follows how fast the services take memory.
type surges struct {
	used    grant.Bytes
	excess  float64 // The bytes by which they are ahead of gradual growth.
	worseAt mono.Time
}

func (w *surges) step(now mono.Time, gap time.Duration, b *Bounds, stated grant.Surge) {
	grown := float64(b.Used - w.used)
	if w.used == 0 || b.Holding {
		grown = 0
	}
	w.used, w.excess = b.Used, max(0, w.excess+grown-cmp.Or(float64(stated.Growth), gradualGrowth)*b.Cores*gap.Seconds())
	busier := stated.CPUPercent > 0 && b.Load.Span > 0 && b.Cores-b.Load.Usual-b.Load.Noise > b.Cores*float64(stated.CPUPercent)/100
	if w.excess > burst*b.Cores || busier {
		w.worseAt, w.excess = now, 0
	}
}

// wary reports whether the services' have lately surged harder than that.
func (w *surges) wary(now mono.Time) bool { return w.worseAt != 0 && now.Sub(w.worseAt) < waryFor }

// trusting reports whether the pool states its worst surge, and the node has lately seen none worse.
func (e *Envelope) trusting(now mono.Time) bool {
	return e.sharing.Surge != (grant.Surge{}) && !e.surges.wary(now)
}

// While the services sleep, batch may hold more than they could catch up from in time at their busiest. They would still
// have all that they requested within half of Restore. Otherwise a small node whose services have requested all of it could
// hold only some hundred MiB in small pages, and ordinary programs would never finish there.
const asleepBudget = 0.6

// The services' share of the CPU under which containers may grow into that, and under which they may stay.
const asleepUnder, drowsyUnder = 1.0 / 16, 1.0 / 8

// worstSurge returns the surge to be ready for. Services sleep while they use less than the given share of the CPU. One that may
// start unannounced, or is about to, is not known to sleep.
func (e *Envelope) worstSurge(s *host.Sample, asleep float64) reclaim.Surge {
	worst, held := reclaim.AnySurge, false
	if stated := e.sharing.Surge; e.trusting(s.At) {
		worst = reclaim.Surge{Load: min(worst.Load, float64(stated.CPUPercent)/100), Growth: float64(stated.Growth)}
	}
	for i := range s.Services {
		held = held || s.Services[i].Held
	}
	if e.Load.Span > 0 && e.Load.Serving < asleep*e.Load.Capacity && !held && s.Unannounced.IsZero() {
		worst.Growth, worst.LeastBudget = min(worst.Growth, gradualGrowth), asleepBudget
	}
	return worst
}

package planner

const (
	// Batch counts as crowded out once its threads wait this share of the time, and a firm hold would give it
	// firmGain times what it gets.
	crowdedPressure, firmGain = 0.1, 1.04
	// A firm hold is given up when a probe comes this near its target, or with this much CPU pressure beyond the
	// services' own.
	firmStrain, firmPressure = 0.8, 0.55
	// firmShare is the most of the idle cores that a firm hold gets. With none empty, the services' threads pile up on
	// each other's cores.
	firmShare = 0.96
	// blindIdle is the least idle cores for a firm hold where no probe tells. With fewer, services that have piled up on
	// their own cores can look as if they wanted no more.
	blindIdle = 3.5
	// firmFor is the seconds after which idle priority is tried again, since batch may have more threads by then.
	firmFor = 60
	// After it has hurt, a firm hold is not tried for leastRest seconds, and for twice as long each time, up to mostRest.
	leastRest, mostRest = 4, 900
)

// firmness chooses between batch's two priorities. At idle priority a service's threads wake on batch's cores as
// readily as on empty ones, so a batch thread waits while cores stand idle, and a task with no threads to spare runs
// slowly. At the lowest weight batch keeps its cores, and only the limit protects the services. So that is used only
// while it gains batch something and the services show no strain.
type firmness struct {
	on bool

	got, waited float64 // Batch's cores and CPU pressure over the last moment at idle priority.
	held        float64 // The seconds since the priority last changed.
	rest        float64 // Seconds left.
	penalty     float64 // The last rest. It fades while a firm hold does no harm.
}

// next takes the cores that batch could use under a firm hold, and the services' pressure beyond their own.
// Strain that follows an upset ends a hold too, but is not held against the next.
func (f *firmness) next(r *reading, cores, pressure float64, upset bool) {
	const settle = 0.5
	strained := r.strain > firmStrain || r.slowest == 0 && pressure > firmPressure
	f.held += r.span
	switch {
	case f.on && (strained && upset || !strained && cores == 0):
		*f = firmness{penalty: f.penalty}
	case f.on && strained:
		f.penalty = min(max(2*f.penalty, leastRest), mostRest)
		*f = firmness{rest: f.penalty, penalty: f.penalty}
	case f.on && f.held > firmFor:
		*f = firmness{penalty: f.penalty / 2}
	case !f.on:
		ease(&f.got, r.batch, r.span, min(f.held, settle))
		ease(&f.waited, r.batchPressure, r.span, min(f.held, settle))
		if f.rest = max(0, f.rest-r.span); f.rest == 0 && f.held >= settle && !strained && f.waited > crowdedPressure && cores > firmGain*f.got {
			f.on, f.held = true, 0
		}
	}
}

package headroom

import (
	"time"

	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

const (
	// AlarmStrain is the share of its target from which a probe shows distress.
	AlarmStrain = 0.8
	// BusyShare is the share of the machine from which the services' distress always counts against batch.
	BusyShare = 0.7
	// AloneAfter is how long batch must have stood still for a probe to show a service alone. A reading covers the last second.
	AloneAfter = 1500 * time.Millisecond

	// aloneFor is how long such a reading stands. Its cause may end while batch keeps the service as slow.
	aloneFor = 30 * time.Second
	// overAlone is how much slower than alone a service may seem beside batch, if it misses its target even alone.
	overAlone = 1.25
)

// alone is what a service's probe showed while no batch ran. A service may be slow for a reason that stopping batch does not cure,
// such as a slow dependency.
type alone struct {
	strain float64 // It follows the probe down.
	at     mono.Time
	lately float64 // The probe's strain over the last second or so.
	// excused says that the service is in distress, but no more than it was alone.
	excused bool
}

// readAlone follows each probe, once l has the last step's use.
func (m *Meter) readAlone(s *host.Sample, l *Load, known bool) {
	busy := l.Used > BusyShare*l.Capacity
	if m.stopped += l.Span; l.BatchRan() || busy || !known {
		m.stopped = 0
	}
	weight := min(1, l.Span.Seconds())
	for i := range s.Services {
		a, strain := &m.services[i].alone, s.Services[i].Strain()
		if m.stopped >= AloneAfter {
			*a = alone{strain: strain, at: s.At, lately: strain}
		}
		a.lately += weight * (strain - a.lately)
		a.strain += weight / 2 * min(0, a.lately-a.strain)
		noWorse := a.lately <= overAlone*a.strain
		if a.strain < 1 { // It meets its target alone, so it must beside batch too.
			noWorse = strain <= (a.strain+1)/2
		}
		a.excused = noWorse && !busy && !s.Services[i].P99Lags && a.strain > AlarmStrain && s.At.Sub(a.at) < aloneFor
	}
}

package baseline

import (
	"cmp"
	"slices"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/envelope"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/planner"
	"sublet.example/sublet/mono"
)

// tick is how often the baselines read the machine.
const tick = time.Second

// meter turns the machine's counters into rates, once a tick.
type meter struct {
	at                 mono.Time
	otherCPU, batchCPU time.Duration

	services     []replica
	spare        []replica
	other, batch grant.Resources
}

type replica struct {
	instance     uint64
	cpu, stalled time.Duration

	use      grant.Resources // Its request, until it has been read twice.
	request  grant.Resources
	runnable float64   // The mean number of its threads that ran or waited to.
	placed   mono.Time // Zero if it was there before the agent.
	loads    [2]float64
}

// read takes a reading if a tick has passed, and reports whether there are new rates.
func (m *meter) read(s *host.Sample) bool {
	span, first := s.At.Sub(m.at), m.at == 0
	if !first && span < tick-host.Step/2 {
		return false
	}
	rate := func(d time.Duration) grant.MilliCPU {
		return grant.MilliCPU(max(0, d) * time.Duration(grant.Core) / max(span, 1))
	}
	before := m.services
	m.services, m.spare = m.spare[:0], before
	for i := range s.Services {
		v := &s.Services[i]
		r := replica{instance: v.Instance, use: v.Request}
		if k := slices.IndexFunc(before, func(r replica) bool { return r.instance == v.Instance }); k >= 0 {
			r = before[k]
			r.use = grant.Resources{CPU: rate(v.CPU - r.cpu), Memory: v.Memory}
			r.runnable = (r.use.CPU + rate(v.Stalled-r.stalled)).Cores()
		} else if !first {
			r.placed = s.At
		}
		r.cpu, r.stalled, r.request = v.CPU, v.Stalled, v.Request
		m.services = append(m.services, r)
	}
	m.other = grant.Resources{CPU: rate(s.OtherCPU - m.otherCPU), Memory: s.OtherMemory}
	m.batch = grant.Resources{CPU: rate(s.BatchCPU - m.batchCPU), Memory: s.BatchMemory}
	m.at, m.otherCPU, m.batchCPU = s.At, s.OtherCPU, s.BatchCPU
	return !first
}

// used returns what everything but batch uses.
func (m *meter) used() grant.Resources {
	sum := m.other
	for i := range m.services {
		sum = sum.Add(m.services[i].use)
	}
	return sum
}

// every is a loop that first runs at once.
type every struct{ last mono.Time }

func (e *every) due(now mono.Time, period time.Duration) bool {
	if e.last != 0 && now.Sub(e.last) < period-tick/2 {
		return false
	}
	e.last = now
	return true
}

// window is the latest few readings.
type window struct {
	readings []grant.Resources
	next     int
	sum      grant.Resources
}

func (w *window) add(r grant.Resources, size int) {
	if len(w.readings) < size {
		w.readings = append(w.readings, grant.Resources{})
	}
	w.sum = w.sum.Add(r).Sub(w.readings[w.next])
	w.readings[w.next], w.next = r, (w.next+1)%size
}

func (w *window) mean() grant.Resources { return w.sum.Scale(1 / float64(len(w.readings))) }

// requests returns the sum of the requests of the containers that are not on their way out.
func requests(containers []host.Container) grant.Resources {
	var sum grant.Resources
	for i := range containers {
		if containers[i].Phase == host.Live {
			sum = sum.Add(containers[i].Request)
		}
	}
	return sum
}

// victims returns the live containers by lowest priority, then highest rank. Among equals the newest comes first,
// which is the kindest reading of rules that don't say.
func victims(containers []host.Container, rank func(*host.Container) int64) []*host.Container {
	var live []*host.Container
	for i := range slices.Backward(containers) {
		if containers[i].Phase == host.Live {
			live = append(live, &containers[i])
		}
	}
	slices.SortStableFunc(live, func(a, b *host.Container) int {
		return cmp.Or(cmp.Compare(a.Priority, b.Priority), cmp.Compare(rank(b), rank(a)))
	})
	return live
}

// evict kills victims, in order and with no notice, until their sizes cover need. It reports whether it killed any.
func evict(d *planner.Decision, victims []*host.Container, need int64, size func(*host.Container) int64, why container.End) bool {
	killed := false
	for _, c := range victims {
		if need <= 0 {
			break
		}
		d.Evict = append(d.Evict, envelope.Eviction{ID: c.ID, Why: why})
		need, killed = need-size(c), true
	}
	return killed
}

func cpuRequest(c *host.Container) int64    { return int64(c.Request.CPU) }
func memoryRequest(c *host.Container) int64 { return int64(c.Request.Memory) }
func memoryUse(c *host.Container) int64     { return int64(c.Memory) }

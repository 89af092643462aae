package programs

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/lab/bench/metal"
	"sublet.example/sublet/internal/node/collapse"
	"sublet.example/sublet/internal/node/daemon"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/linux"
	"sublet.example/sublet/mono"
)

const momentsPerSecond = 10

// watcher turns the node's counters into rates.
type watcher struct {
	*rig
	observer  *linux.Observer
	intruders metal.Intruders

	// As last read.
	sample        host.Sample
	used, stalled []time.Duration          // By each service.
	swept         map[string]time.Duration // By each sweeper.
	throttles     int64
	told          map[container.ID]bool // Ends that have been read.
}

// watch records each second of a span.
func (r *rig) watch(ctx context.Context, origin mono.Time, span time.Duration) (seconds []second, err error) {
	w := watcher{
		rig: r, intruders: metal.Intruders{CPUs: r.node.Cores()}, told: map[container.ID]bool{},
		used: make([]time.Duration, len(r.services)), stalled: make([]time.Duration, len(r.services)),
	}
	if w.observer, err = linux.Observe(ctx, r.node.Scope, nil); err != nil {
		return nil, err
	}
	defer w.observer.Close()
	for at := -1; at < int(span/time.Second) && ctx.Err() == nil; at++ {
		s := second{At: at, Pressure: make([]float64, len(r.services))}
		if err := w.second(&s, origin.Add(time.Duration(at)*time.Second)); err != nil {
			return nil, err
		} else if at >= 0 {
			seconds = append(seconds, s)
		}
	}
	return seconds, nil
}

func (w *watcher) second(s *second, from mono.Time) error {
	began := w.sample.At
	for n := 1; n <= momentsPerSecond; n++ {
		time.Sleep(from.Add(time.Duration(n) * time.Second / momentsPerSecond).Sub(mono.Now()))
		before := w.sample.At
		m, waited, err := w.moment(s)
		if err != nil {
			return err
		}
		// A late reading makes the next moment short, so each counts for its length.
		weight := float64(w.sample.At.Sub(before)) / float64(w.sample.At.Sub(began))
		s.Services, s.Batch = s.Services+weight*(m.services-s.Services), s.Batch+weight*(m.batch-s.Batch)
		s.Missed.add(s.Missed, -weight)
		s.Missed.add(m.missed(), weight)
		for i := range waited {
			s.Pressure[i] += weight * (waited[i] - s.Pressure[i])
		}
		s.Quota, s.Lent = s.Quota+weight*(m.quota-s.Quota), m.lent
	}
	stolen, err := w.intruders.Since(&w.sample)
	s.Stolen = stolen.Cores()
	s.Missed.Overhead, s.Missed.Threads = s.Missed.Overhead+s.Stolen, s.Missed.Threads-s.Stolen
	return err
}

// moment reads the node, and returns each service's pressure too. It adds any new kills to s.
func (w *watcher) moment(s *second) (m moment, waited []float64, err error) {
	last := w.sample
	if err := w.observer.Sample(&w.sample); err != nil {
		return m, nil, err
	}
	cores := func(d time.Duration) float64 { return float64(d) / float64(w.sample.At.Sub(last.At)) }
	for i, service := range w.services {
		cpu, cpuErr := service.meter.CPU()
		stalled, stalledErr := service.meter.Stalled()
		m.services, waited = m.services+cores(cpu-w.used[i]), append(waited, cores(stalled-w.stalled[i]))
		w.used[i], w.stalled[i], err = cpu, stalled, cmp.Or(err, cpuErr, stalledErr)
	}
	batch := w.batchGroup()
	limits, _ := batch.Limits() // There may be no batch.
	throttles := batch.Throttles()
	m.capacity, m.batch, m.quota = w.opts.Node.CPU.Cores(), cores(w.sample.BatchCPU-last.BatchCPU), limits.CPU.Cores()
	m.overhead, m.sweeps = cores(w.sample.OtherCPU-last.OtherCPU)-m.services, cores(w.sweeps())
	m.throttled, w.throttles, m.lent = throttles > w.throttles, throttles, w.readAgent(s)
	return m, waited, err
}

// sweeps returns the CPU that sweepers have used since the last call.
func (w *watcher) sweeps() (used time.Duration) {
	swept := map[string]time.Duration{}
	for _, name := range w.batchGroup().Children() {
		if !strings.HasPrefix(name, collapse.SweeperPrefix) {
			continue
		}
		if meter, err := w.batchGroup().Leaf(name).Meter(); err == nil { // It may have just gone.
			swept[name], _ = meter.CPU()
			used += max(0, swept[name]-w.swept[name])
			meter.Close()
		}
	}
	w.swept = swept
	return used
}

// readAgent goes by the agent's status, which is up to a second old.
func (w *watcher) readAgent(s *second) (l lent) {
	status, err := daemon.ReadStatus(w.node.RunDir())
	if err != nil { // Not every contender has an agent.
		return l
	}
	l.Target, l.Allocated, s.Tasks = status.Target.CPU.Cores(), status.Allocated.CPU.Cores(), len(status.Containers)
	for _, c := range status.Containers {
		if c.Paused {
			l.Paused += c.Request.CPU.Cores()
		}
	}
	for _, e := range status.Ends {
		if !w.told[e.ID] && e.Reason != container.Exited.String() {
			s.Kills = append(s.Kills, fmt.Sprintf("%s: %s", e.Reason, e.Detail))
		}
		w.told[e.ID] = true
	}
	return l
}

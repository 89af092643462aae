package planner

import (
	"cmp"
	"math"
	"slices"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/reclaim"
	"sublet.example/sublet/mono"
)

const (
	// probation is how long a service counts at its request, or at its last use, before its own use counts.
	probation = 10 * time.Second
	// maxWorkloads bounds the workloads and services that a node remembers, beside those that it has.
	maxWorkloads = 256
	// longestSpan is the longest gap that a rate is taken over. After a longer one the old counters say nothing of now.
	longestSpan = 2 * time.Second
	// leastGrowth is the cores above its usual use from which a kill's detail may name somebody.
	leastGrowth = 0.05
)

// reading is the machine's CPU over the last step, in cores.
type reading struct {
	span          float64 // In seconds.
	capacity      float64
	used          float64 // By everything but batch.
	batch         float64
	batchPressure float64 // The share of time that batch's threads waited for a core.
	unproven      load    // What services on probation count for, beyond their use.
	newService    bool    // One is on probation.
	pressure      float64 // The worst share of time that a service waited for a core.
	strain        float64 // The worst latency as a share of its target. Zero without a probe.
	slowest       float64 // The worst unloaded latency as a share of its target. Zero without a probe.
	grower        string  // Whoever is furthest above their usual use, if anyone is. Only a kill's detail reads it.
}

// replica is what the meter remembers of one running service.
type replica struct {
	instance     uint64
	names        [2]string // Its own, and its workload's.
	mostMemory   float64   // In GiB.
	seenAt       mono.Time
	cpu, stalled time.Duration
	rate         float64
	usual        float64 // Its rate over the last two minutes or so.
	expected     load    // What it counts for while on probation.
	floor        float64 // The work of a request, as a share of its target: its lowest recent strain, less the wait.
}

// meter turns counters into rates.
type meter struct {
	at                         mono.Time
	other, batch, batchStalled time.Duration
	otherUsual                 float64         // As in replica.
	began                      mono.Time       // Its first rate.
	replicas                   []replica       // In the order of the last sample's services.
	workloads                  map[string]load // The last use, by both of a replica's names.
	last                       reading
	queueing                   queueing
}

// read returns the newest reading, and whether s made a new one. A sample that comes too soon after the last does not.
func (m *meter) read(s *host.Sample) (*reading, bool) {
	elapsed := s.At.Sub(m.at)
	if m.at != 0 && elapsed < host.Step*3/4 {
		return &m.last, false
	}
	fresh := m.at != 0 && elapsed <= longestSpan
	m.match(s)
	span := elapsed.Seconds()
	rate := func(now, before time.Duration) float64 { return float64(max(0, now-before)) / float64(elapsed) }
	r := reading{span: span, capacity: s.Capacity.CPU.Cores(), used: rate(s.OtherCPU, m.other), batch: rate(s.BatchCPU, m.batch)}
	r.batchPressure, m.batchStalled = rate(s.BatchStalled, m.batchStalled), s.BatchStalled
	grown, queue := leastGrowth, sharedQueue{slack: math.Inf(1)}
	weigh := func(name string, rate float64, usual *float64, since mono.Time) {
		if ease(usual, rate, span, min(120, s.At.Sub(since).Seconds())); rate-*usual > grown {
			r.grower, grown = name, rate-*usual
		}
	}
	if fresh {
		m.began = cmp.Or(m.began, s.At)
		weigh(reclaim.Others, r.used, &m.otherUsual, m.began)
	}
	for i := range s.Services {
		v, k := &s.Services[i], &m.replicas[i]
		if fresh && k.seenAt != s.At && v.CPU >= k.cpu {
			k.rate = rate(v.CPU, k.cpu)
			r.pressure = max(r.pressure, rate(v.Stalled, k.stalled))
		}
		k.cpu, k.stalled, k.mostMemory = v.CPU, v.Stalled, max(k.mostMemory, v.Memory.GiB())
		r.used += k.rate
		weigh(v.Name, k.rate, &k.usual, k.seenAt)
		if s.At.Sub(k.seenAt) < probation {
			r.newService = true
			r.unproven.cpu += max(0, k.expected.cpu-k.rate)
			r.unproven.memory += max(0, k.expected.memory-v.Memory.GiB())
		}
		if strain := v.Strain(); strain > 0 {
			work := strain / max(1, m.queueing.factor)
			if k.floor *= 1 + span/600; k.floor == 0 || work < k.floor {
				k.floor = work
			}
			r.strain, r.slowest = max(r.strain, strain), max(r.slowest, k.floor)
			queue.add(k.rate, k.floor*v.P99Target.Seconds(), v.P99Target.Seconds())
		}
	}
	if r.slowest = max(r.slowest, queue.strain()); fresh {
		m.queueing.add(&r)
	}
	m.at, m.other, m.batch, m.last = s.At, s.OtherCPU, s.BatchCPU, r
	return &m.last, fresh
}

// sharedQueue sums up the probed services. They wait for the same cores, so the one with the least time to spare may
// wait behind another's longer requests.
type sharedQueue struct {
	cores, requests float64
	slack           float64 // The least seconds that any request has for waiting.
}

func (q *sharedQueue) add(cores, work, target float64) {
	q.cores, q.requests, q.slack = q.cores+cores, q.requests+cores/work, min(q.slack, max(0, target-work))
}

// strain returns the mean request's work as a share of the tightest target that it might have.
func (q *sharedQueue) strain() float64 {
	if q.requests == 0 {
		return 0
	}
	work := q.cores / q.requests
	return work / (work + q.slack)
}

// match lines replicas up with the sample's services. No rate is ever taken across a change of instance.
func (m *meter) match(s *host.Sample) {
	same := len(m.replicas) == len(s.Services)
	for i := 0; same && i < len(s.Services); i++ {
		same = m.replicas[i].instance == s.Services[i].Instance
	}
	if same {
		return
	}
	old := m.replicas
	for _, k := range old {
		ended := !slices.ContainsFunc(s.Services, func(v host.Service) bool { return v.Instance == k.instance })
		if ended && m.at.Sub(k.seenAt) < probation && k.mostMemory > 0 { // A short life can only raise what a long one has shown.
			for _, name := range k.names {
				m.workloads[name] = m.workloads[name].max(load{k.usual, k.mostMemory})
			}
		}
	}
	m.replicas = make([]replica, len(s.Services))
	for i := range s.Services {
		v := &s.Services[i]
		if j := slices.IndexFunc(old, func(k replica) bool { return k.instance == v.Instance }); j >= 0 {
			m.replicas[i] = old[j]
			continue
		}
		expected := m.expected(v)
		m.replicas[i] = replica{instance: v.Instance, names: [2]string{v.Name, v.Workload}, seenAt: s.At, rate: expected.cpu, expected: expected}
	}
}

// expected returns the last use of a service of the same name. One workload may hold unlike services, so another's use counts
// only without that, and only up to this one's request.
func (m *meter) expected(v *host.Service) load {
	if own, known := m.workloads[v.Name]; known {
		return own
	}
	request := loadOf(v.Request)
	if other, known := m.workloads[v.Workload]; known {
		return load{min(other.cpu, request.cpu), min(other.memory, request.memory)}
	}
	return request
}

// learn notes each proven service's use for its successors, and returns the sum of the requests.
func (m *meter) learn(s *host.Sample) (requested grant.Resources) {
	if len(m.workloads) > maxWorkloads+2*len(s.Services) {
		clear(m.workloads) // Those still here come straight back.
	}
	for i := range s.Services {
		v, k := &s.Services[i], &m.replicas[i]
		requested = requested.Add(v.Request)
		if s.At.Sub(k.seenAt) >= probation {
			use := load{k.rate, v.Memory.GiB()}
			m.workloads[v.Name], m.workloads[v.Workload] = use, use
		}
	}
	return requested
}

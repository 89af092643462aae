package simnode

import (
	"math/rand/v2"
	"time"

	"sublet.example/sublet/internal/lab/scenario"
	"sublet.example/sublet/internal/node/host"
)

// catchUp is how much of a pause the memory loads make up in each step.
const catchUp = 10 * time.Millisecond

// fastestGrowth is the bytes a second that a replica can take, for each core that it requests.
const fastestGrowth = 13 * gib

// state is where a service is on its way onto the node.
type state uint8

const (
	absent state = iota
	held         // Placed, and waiting in its start hook.
	running
)

// services is the latency-sensitive side of a machine.
type services struct {
	all       []service
	placed    []kind // Of those that run now.
	begun     bool   // The first step has begun. The services of that step have their memory already.
	instances uint64 // How many replicas have started.
	stalled   float64
	luck      *rand.Rand // Nil if the counters are smooth.
	// memoryLate is how far the memory loads run behind. Requests keep coming while a machine is paused, but a frozen
	// process allocates nothing: it wakes with the memory that it had, and then catches up.
	memoryLate time.Duration

	carried, carriedAlone float64 // Core-seconds of work that wait from earlier steps, with batch and without.
	slot                  int     // This step's place in its second.
	probe                 float64 // Picks the request that is sampled in this step.
}

type service struct {
	late float64 // See scatter.
	*scenario.Service
	kind     *kind
	number   int32 // In history.Run.Services.
	first    int32 // The number of its first replica on the node.
	demands  scenario.Demands
	state    state
	replicas []replica
	// While it is held: when it may start, and whether a Sample has shown it.
	heldUntil time.Duration
	announced bool
	// The replicas' demands in this step, as shares of their requests.
	cpu, memory []float64
	cores       float64 // The sum of their D.

	latency, alone [stepsPerSecond]latency
}

type replica struct {
	instance   uint64
	used       float64 // Core-seconds, at the start of the step.
	shown      float64 // The most that the agent has read of used, which must never seem to fall.
	memoryFrom float64 // Its share at the start of the step.
	requests   [stepsPerSecond]float64
	p99        time.Duration // Of the last whole second.
}

func newServices(g *group, demands []scenario.Demands, probe float64) services {
	s := services{probe: probe}
	first := 0
	for i := range g.Services {
		n := g.Services[i].Replicas
		shares := make([]float64, 2*n)
		s.all = append(s.all, service{
			Service: &g.Services[i], kind: &g.kinds[i], number: g.firstService + int32(i), first: int32(first),
			demands: demands[i], replicas: make([]replica, n), cpu: shares[:n], memory: shares[n:],
		})
		first += n
	}
	return s
}

// loadServices places and removes services, and reads their loads for the step that begins.
func (m *Machine) loadServices() {
	s, at := &m.services, m.loadTime()
	s.placed, s.memoryLate = s.placed[:0], max(0, s.memoryLate-catchUp)
	for i := range s.all {
		v := &s.all[i]
		switch placed := v.PlacedAt(min(at, m.fleet.scenario.Duration)); {
		case !placed:
			v.state = absent
		case v.state == absent:
			clear(v.memory)
			s.start(v)
			if v.state = running; s.begun && m.hasStartHook() {
				v.state, v.heldUntil, v.announced = held, m.now+host.LongestHold, false
			}
		case v.state == held && m.now >= v.heldUntil:
			v.state = running
		}
		if v.state == running {
			m.load(v)
		}
	}
	s.begun, m.step.room = true, m.step.demand.room()
}

func (m *Machine) hasStartHook() bool { return !m.group.NoStartHook && !m.fleet.Peer }

// loadTime is the time of the run whose loads hold for this step.
func (m *Machine) loadTime() time.Duration { return max(0, m.step.end+m.lost) }

// load adds a service's demand to the step. After the scenario's duration, loads keep their last values.
func (m *Machine) load(v *service) {
	s, mem, request := &m.services, &m.memory, float64(v.Request.Memory)
	for k := range v.replicas {
		v.replicas[k].memoryFrom = v.memory[k]
	}
	if at := m.loadTime(); at <= m.fleet.scenario.Duration {
		v.demands.CPU.Step(at, v.cpu)
		v.demands.Memory.Step(max(0, at-s.memoryLate), v.memory)
	}
	var cpu float64
	mostGrowth := fastestGrowth * stepSeconds * v.Request.CPU.Cores() / request
	for k := range v.replicas {
		r := &v.replicas[k]
		if !s.begun {
			r.memoryFrom = v.memory[k]
		}
		v.memory[k] = min(v.memory[k], r.memoryFrom+mostGrowth)
		cpu += v.cpu[k]
		mem.from += r.memoryFrom * request
		mem.to += v.memory[k] * request
		mem.cache += v.memory[k] * request * v.Cache
	}
	v.cores = cpu * v.Request.CPU.Cores()
	m.step.demand.add(v.kind, v.cores)
	s.placed = append(s.placed, *v.kind)
}

// letGo ends the holds that a Sample has shown, and reports whether that changed this step. Demand is fixed for a
// step, so a service that is let go within one waits for its end.
func (m *Machine) letGo() (changed bool) {
	for i := range m.services.all {
		v := &m.services.all[i]
		if v.state != held || !v.announced {
			continue
		}
		if v.heldUntil = m.now; m.step.end-m.now == host.Step {
			v.state, changed = running, true
			m.load(v)
			m.step.room = m.step.demand.room()
		}
	}
	return changed
}

// start gives a service's replicas new counters.
func (s *services) start(v *service) {
	for k := range v.replicas {
		s.instances++
		v.replicas[k] = replica{instance: s.instances, memoryFrom: v.replicas[k].memoryFrom}
	}
}

// restart is what a boot does to the services.
func (s *services) restart() {
	s.carried, s.carriedAlone, s.stalled, s.memoryLate = 0, 0, 0, 0
	for i := range s.all {
		s.start(&s.all[i])
	}
}

package simnode

import (
	"math/rand/v2"
	"time"

	"sublet.example/sublet/internal/lab/scenario"
)

// catchUp is how much of a pause the memory loads make up in each step.
const catchUp = 10 * time.Millisecond

// services is the latency-sensitive side of a machine.
type services struct {
	all       []service
	placed    []kind // Of those that are on the node now.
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
	placed   bool
	replicas []replica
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

// load reads the loads for the step that ends at the given time. It returns the services' memory at the step's
// start and end. Frozen loads keep their last values.
func (s *services) load(at time.Duration, frozen bool, d *demand) (from, to float64) {
	s.placed, s.memoryLate = s.placed[:0], max(0, s.memoryLate-catchUp)
	for i := range s.all {
		v := &s.all[i]
		if !frozen && v.PlacedAt(at) != v.placed {
			v.placed = !v.placed
			clear(v.memory)
			s.start(v)
		}
		if !v.placed {
			continue
		}
		for k := range v.replicas {
			v.replicas[k].memoryFrom = v.memory[k]
		}
		if !frozen {
			v.demands.CPU.Step(at, v.cpu)
			v.demands.Memory.Step(max(0, at-s.memoryLate), v.memory)
		}
		var cpu float64
		for k := range v.replicas {
			cpu += v.cpu[k]
			from += v.replicas[k].memoryFrom * float64(v.Request.Memory)
			to += v.memory[k] * float64(v.Request.Memory)
		}
		v.cores = cpu * v.Request.CPU.Cores()
		d.add(v.kind, v.cores)
		s.placed = append(s.placed, *v.kind)
	}
	return from, to
}

// start gives a service's replicas new counters.
func (s *services) start(v *service) {
	for k := range v.replicas {
		s.instances++
		v.replicas[k] = replica{instance: s.instances, memoryFrom: v.replicas[k].memoryFrom}
	}
}

// settle makes the services that are there from the outset hold their memory already.
func (s *services) settle() {
	for i := range s.all {
		for k := range s.all[i].replicas {
			s.all[i].replicas[k].memoryFrom = s.all[i].memory[k]
		}
	}
}

// restart is what a boot does to the services.
func (s *services) restart() {
	s.carried, s.carriedAlone, s.stalled, s.memoryLate = 0, 0, 0, 0
	for i := range s.all {
		s.start(&s.all[i])
	}
}

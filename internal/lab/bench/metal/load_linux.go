package metal

import (
	"context"
	"errors"
	"fmt"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/lab/bench/fleet"
	"sublet.example/sublet/internal/lab/judge/history"
	"sublet.example/sublet/internal/lab/scenario"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/linux"
)

// ahead is how long before a step its demands are sent.
const ahead = 6 * history.StepLength

// load drives one node's replicas by the scenario, and reads the machine at each step.
type load struct {
	node     *realNode
	demands  []scenario.Demands
	replicas []*serviceReplica
	// Each replica's shares of its requests. They keep their last values once the loads freeze.
	cpu, memory []float64
	planned     []plan // The steps that have been sent, oldest first.

	observer     *linux.Observer
	sample, last host.Sample
	intruders    Intruders
}

// plan is what is asked of the services in one step.
type plan struct {
	openStep
	cores     []float64 // For each service.
	memory    grant.Bytes
	withinMem []int32
}

func newLoad(n *realNode) (*load, error) {
	l := &load{node: n, demands: n.fleet.opts.Scenario.Demands(n.which, history.StepLength)}
	l.intruders.CPUs = n.fleet.opts.Place.CPUs[n.which.Index]
	first := 0
	for _, g := range n.fleet.opts.Scenario.Fleet[:n.which.Group] {
		first += len(g.Services)
	}
	for i := range n.group.Services {
		s := &n.group.Services[i]
		for k := range s.Replicas {
			r := &serviceReplica{service: s, name: fmt.Sprintf("service-%d-%d", i, k)}
			r.cgroup = n.scope.Parent.Child(r.name + ".scope")
			if err := r.describe(n); err != nil {
				return nil, err
			}
			l.replicas = append(l.replicas, r)
			n.record.replicas = append(n.record.replicas, &latencies{service: int32(first + i), target: s.P99Target})
		}
	}
	l.cpu, l.memory = make([]float64, len(l.replicas)), make([]float64, len(l.replicas))
	return l, nil
}

// run steps until ctx ends.
func (l *load) run(ctx context.Context) (err error) {
	f := l.node.fleet
	if l.observer, err = linux.Observe(ctx, l.node.scope, nil); err != nil {
		return err
	}
	defer l.observer.Close()
	for at := f.now().Truncate(history.StepLength); ctx.Err() == nil; at += history.StepLength {
		sleepUntil(f.opts.Origin.Add(at))
		if len(l.planned) > 0 && l.planned[0].At == at {
			err = l.read(&l.planned[0])
			l.planned = l.planned[1:]
		}
		if err := errors.Join(err, l.send(at+ahead)); err != nil {
			return fmt.Errorf("%s: %w", l.node.which.Name, err)
		}
		l.node.follow()
	}
	return nil
}

// send asks the replicas for the step that ends at the given time.
func (l *load) send(at time.Duration) error {
	n, duration := l.node, l.node.fleet.opts.Scenario.Duration
	p := plan{cores: make([]float64, len(n.group.Services))}
	p.At = at
	index, scenarioTime := 0, min(max(0, at), duration)
	for i := range n.group.Services {
		s := &n.group.Services[i]
		placed := s.PlacedAt(scenarioTime)
		if placed && at <= duration {
			l.demands[i].CPU.Step(scenarioTime, l.cpu[index:index+s.Replicas])
			l.demands[i].Memory.Step(scenarioTime, l.memory[index:index+s.Replicas])
		}
		for range s.Replicas {
			if err := l.ask(&p, i, index, placed); err != nil {
				return err
			}
			index++
		}
	}
	l.planned = append(l.planned, p)
	return nil
}

func (l *load) ask(p *plan, service, index int, placed bool) error {
	r := l.replicas[index]
	if !placed {
		if r.process != nil && !r.service.PlacedAt(p.At-ahead-lag/10) { // It has had time to answer its last requests.
			return r.remove()
		}
		return nil
	}
	d := demand{p.At, l.cpu[index] * r.service.Request.CPU.Cores(), int64(l.memory[index] * float64(r.service.Request.Memory))}
	if r.process == nil {
		if err := r.start(l.node, index, grant.Bytes(d.Memory)); err != nil {
			return err
		}
	}
	p.cores[service], p.memory, p.placed = p.cores[service]+d.Cores, p.memory+grant.Bytes(d.Memory), append(p.placed, int32(index))
	if l.cpu[index] <= 1 {
		p.within = append(p.within, int32(index))
	}
	if l.memory[index] <= 1 {
		p.withinMem = append(p.withinMem, int32(index))
	}
	return r.process.Send(d)
}

// read completes a step with what the kernel shows of batch.
func (l *load) read(p *plan) error {
	n, s := l.node, &l.sample
	if err := l.observer.Sample(s); err != nil {
		return err
	}
	rate := func(from, to time.Duration) grant.MilliCPU {
		return grant.MilliCPU(float64(grant.Core) * float64(to-from) / float64(max(history.StepLength/2, s.At.Sub(l.last.At))))
	}
	asked := grant.Resources{Memory: p.memory}
	for _, cores := range p.cores {
		asked.CPU += grant.MilliCPU(cores * float64(grant.Core))
	}
	if n.fleet.opts.Place.Whole {
		asked = grant.Resources{CPU: rate(l.last.OtherCPU, s.OtherCPU), Memory: s.OtherMemory}
	}
	step := p.openStep
	step.Idle = n.group.Capacity.Beyond(asked)
	step.Batch = grant.Resources{CPU: rate(l.last.BatchCPU, s.BatchCPU), Memory: s.BatchMemory}
	step.held = l.observer.BatchHeld()
	step.Ceiling = n.fleet.model.Ceiling(n.which.Group, p.cores, step.Idle.Memory)
	step.Roofline = step.Ceiling // How fast a real thread could have run is not known.
	// The kernel's count of what is not batch includes the agent, and lags a service that is being held back.
	const tight = 16 * grant.MiB
	if s.BatchMemory > tight && max(p.memory, s.OtherMemory)+s.BatchMemory+tight > n.group.Capacity.Memory {
		step.HurtMemory = p.withinMem
	}
	l.last = *s
	n.record.step(&step)
	took, err := l.intruders.next(s)
	n.record.intruded(fleet.Intrusion{Node: n.which.Name, At: p.At, CPU: took})
	return err
}

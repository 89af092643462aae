//go:build linux

package daemon

import (
	"cmp"
	"context"
	"sync"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/base/tick"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/node/linux"
	"sublet.example/sublet/internal/service"
	"sublet.example/sublet/mono"
)

const (
	// unaskedFor is how long a probe goes on once no replica has it. The policy may have changed, or the pod left.
	unaskedFor = 3 * time.Second
	// mostProbes bounds the work that annotations can give an agent. A further replica has only its target.
	mostProbes = 64
)

// prober gives each replica the target and the probe that are in force for it, whether the policy, an annotation or a rule set them.
type prober struct {
	mu     sync.Mutex
	briefs map[string]service.Terms
	probes map[probeKey]*askedProbe // Those that no rule has.
}

type probeKey struct{ probe, host string }

type askedProbe struct {
	*probe  // Nil if its address is not allowed.
	askedAt mono.Time
	stop    context.CancelFunc // Nil until it runs.
}

func newProber() *prober { return &prober{probes: map[probeKey]*askedProbe{}} }

// brief takes what a broker says of the node's services.
func (p *prober) brief(briefs []link.Brief) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.briefs = link.TermsByName(briefs)
}

// run starts and stops the probes as replicas ask for them, until ctx ends.
func (p *prober) run(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	tick.Every(ctx, time.Second, func() { p.tend(ctx, mono.Now(), &running) })
}

func (p *prober) tend(ctx context.Context, now mono.Time, running *sync.WaitGroup) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for key, asked := range p.probes {
		switch {
		case now.Sub(asked.askedAt) > unaskedFor:
			if delete(p.probes, key); asked.stop != nil {
				asked.stop()
			}
		case asked.stop == nil && asked.probe != nil:
			own, stop := context.WithCancel(ctx)
			asked.stop = stop
			running.Go(func() { asked.run(own) })
		}
	}
}

// inForce returns a replica's probe, if it has one, and the target that outranks the probe's own, if any does.
func (p *prober) inForce(now mono.Time, f *linux.Found) (linux.Probe, time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	terms := p.briefs[container.Clip(f.Workload)]
	if f.Stated != nil {
		terms = terms.Over(f.Stated.Terms)
	}
	if terms.Probe != "" && f.Host != "" {
		if asked := p.ask(now, probeKey{terms.Probe, f.Host}); asked != nil {
			return asked, terms.Target
		}
	}
	return f.Probe, terms.Target
}

// latency is [linux.Probe.Latency] for one replica.
func (p *prober) latency(now mono.Time, f *linux.Found) (p99, target time.Duration) {
	inForce, stated := p.inForce(now, f)
	switch own := inForce.(type) {
	case nil:
	case *probe:
		return own.latencyAgainst(now, stated)
	default:
		p99, target = own.Latency(now)
	}
	return p99, cmp.Or(stated, target)
}

func (p *prober) ask(now mono.Time, key probeKey) *probe {
	asked := p.probes[key]
	if asked == nil {
		if len(p.probes) >= mostProbes {
			return nil
		}
		asked = new(askedProbe)
		if address, err := service.ProbeAt(key.probe, key.host); err == nil { // A broker's word is checked again.
			asked.probe = newProbe(address, 0)
		}
		p.probes[key] = asked
	}
	asked.askedAt = now
	return asked.probe
}

// probed is a source whose services have their latency from a prober.
type probed struct {
	linux.Source
	prober *prober
}

// Find implements [linux.Source].
func (s probed) Find() (linux.Findings, error) {
	found, err := s.Source.Find()
	own := found.Services
	found.Services = make([]linux.Found, len(own))
	for i := range own {
		found.Services[i] = own[i]
		found.Services[i].Probe = replicaProbe{s.prober, &own[i]}
	}
	return found, err
}

// Notify implements [linux.Notifier].
func (s probed) Notify(changed func()) {
	if n, ok := s.Source.(linux.Notifier); ok {
		n.Notify(changed)
	}
}

type replicaProbe struct {
	prober *prober
	found  *linux.Found // As its source gave it.
}

// Latency implements [linux.Probe].
func (r replicaProbe) Latency(now mono.Time) (p99, target time.Duration) {
	return r.prober.latency(now, r.found)
}

// Lags implements [linux.Lagger].
func (r replicaProbe) Lags() bool {
	inForce, _ := r.prober.inForce(mono.Now(), r.found)
	return linux.Lags(inForce)
}

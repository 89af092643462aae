package planner

import (
	"slices"
	"testing"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
)

// probed shows a Policy a service whose latency, as a share of its target, is its own and a part for each core that batch may use.
type probed struct {
	Policy
	own, perCore float64
	limit        grant.MilliCPU
	strain       float64
}

func (p *probed) Decide(in *Inputs, d *Decision) {
	const target = 40 * time.Millisecond
	p.strain = p.own + p.perCore*min(p.limit, 10*grant.Core).Cores()
	v := &in.Sample.Services[0]
	v.P99, v.P99Target = time.Duration(p.strain*float64(target)), target
	p.Policy.Decide(in, d)
	p.limit = d.Limits.CPU
}

// probedNode has a fast service at under half of the machine, beside ten cores of batch.
func probedNode() (*node, *probed) {
	n := newNode(nil)
	p := &probed{Policy: n.policy, own: 0.1}
	n.policy = p
	n.run(30 * time.Second)
	n.fill(10)
	return n, p
}

// minute returns for how many of its seconds batch had all that it wants, and the service missed its target.
func (p *probed) minute(n *node) (lent, missed time.Duration) {
	for range time.Minute / host.Step {
		if n.run(host.Step); p.limit >= 10*grant.Core {
			lent += host.Step
		}
		if p.strain > 1 {
			missed += host.Step
		}
	}
	return lent, missed
}

func TestAServiceThatIsAsSlowWithoutBatchDoesNotStopIt(t *testing.T) {
	for _, own := range []float64{0.9, 1.5, 50} {
		n, p := probedNode()
		p.own = own
		for range 3 {
			if lent, _ := p.minute(n); lent < 52*time.Second || n.Held(host.Dying).CPU != 10*grant.Core {
				t.Errorf("at %v of its target, batch ran freely for %v of a minute, and holds %v", own, lent, n.Held(host.Dying))
			}
		}
		if n.run(5 * time.Second); n.d.SlowAlone == "" {
			t.Errorf("at %v of its target, the service is not named", own)
		}
	}
}

func TestBatchBacksOffWhereThatHelps(t *testing.T) {
	for name, c := range map[string]struct{ excusedAt, own, perCore float64 }{
		"a fast service":                        {0.1, 0.1, 0.12},
		"one that only just meets its target":   {0.9, 0.9, 0.02},
		"one whose slow dependency is repaired": {1.5, 0.1, 0.14},
	} {
		n, p := probedNode()
		p.own = c.excusedAt
		n.run(10 * time.Second)
		p.own, p.perCore = c.own, c.perCore
		p.minute(n)
		if lent, missed := p.minute(n); lent > 0 || missed > 0 || n.Held(host.Dying).CPU == 0 {
			t.Errorf("beside %s, batch ran freely for %v of a minute, and the target was missed for %v", name, lent, missed)
		}
	}
}

// slowNeighbour adds a service that always misses its target by far.
type slowNeighbour struct{ Policy }

func (p slowNeighbour) Decide(in *Inputs, d *Decision) {
	in.Sample.Services = append(in.Sample.Services[:1:1], host.Service{Name: "slow", Instance: 99, P99: time.Second, P99Target: 40 * time.Millisecond})
	p.Policy.Decide(in, d)
}

func TestOneSlowServiceDoesNotHideAnothersDistress(t *testing.T) {
	n := newNode(nil)
	p := &probed{Policy: slowNeighbour{n.policy}, own: 0.1}
	n.policy = p
	n.run(30 * time.Second)
	n.fill(10)
	p.perCore = 0.12
	p.minute(n)
	if _, missed := p.minute(n); missed > 0 {
		t.Errorf("the target was missed for %v of a minute", missed)
	}
}

// summarized shows a Policy the worst latency of the last 10 s, as a service's own summary does.
type summarized struct {
	Policy
	seen []time.Duration
}

func (p *summarized) Decide(in *Inputs, d *Decision) {
	v := &in.Sample.Services[0]
	p.seen = append(p.seen[max(0, len(p.seen)-int(10*time.Second/host.Step)):], v.P99)
	v.P99, v.P99Lags = slices.Max(p.seen), true
	p.Policy.Decide(in, d)
}

func TestAProbeThatLagsDoesNotExcuseBatch(t *testing.T) {
	n, p := probedNode()
	p.Policy, p.perCore = &summarized{Policy: p.Policy}, 0.12
	for at := time.Duration(0); at < 2*time.Minute; at += host.Step {
		n.run(host.Step)
		slowed := p.strain > 1 && n.Held(host.Dying).CPU > 0 // The model goes by the limit, even once all batch is evicted.
		if n.d.SlowAlone != "" || slowed && at >= time.Minute {
			t.Fatalf("after %v the service is at %v of its target, and %q is excused", at, p.strain, n.d.SlowAlone)
		}
	}
}

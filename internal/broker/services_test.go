package broker

import (
	"fmt"
	"testing"
	"time"

	"sublet.example/sublet/internal/broker/policy"
	"sublet.example/sublet/internal/ledger"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/service"
)

func listOf(names ...string) link.Report {
	r := link.Report{Beat: true, Lists: true}
	for _, name := range names {
		r.Services = append(r.Services, link.Service{Name: name, Replicas: 1})
	}
	return r
}

// serving links a node that runs some services.
func (w *world) serving(broker int, h link.Hello, names ...string) *node {
	n, whole := w.dial(broker, h), listOf(names...)
	whole.Whole = true
	n.report(whole)
	return n
}

// briefs returns what the node was last told of its services, and how often it has been told.
func (n *node) briefs() (last map[string]service.Terms, times int) {
	for _, o := range n.orders {
		if o.Briefed {
			last, times = link.TermsByName(o.Briefs), times+1
		}
	}
	return last, times
}

func (n *node) toldOf(name string) service.Terms {
	last, _ := n.briefs()
	return last[name]
}

func (w *world) pause(name string, length time.Duration) {
	next := w.ledger.Policy()
	next.Version++
	closure := ledger.Closure{ClosureKey: ledger.ClosureKey{Kind: ledger.ServicePause, Name: name}, DrainBy: w.wall().Add(length).Unix()}
	w.apply(&ledger.Batch{SetPolicy: &ledger.SetPolicy{Policy: next, Close: []ledger.Closure{closure}}})
	w.run(2 * StepEvery)
}

func TestANodeIsToldOnlyOfItsOwnServicesAndOnlyOfChanges(t *testing.T) {
	w := newWorld(t, 1)
	shop, other, old := w.serving(0, hello("a"), "checkout", "logs"), w.serving(0, hello("b"), "search"), w.connect(0, hello("c"))
	w.setPolicy("services: [{name: checkout, target: 40ms}, {name: billing, lend: false}]")
	equal(t, "the terms", shop.toldOf("checkout"), service.Terms{Target: 40 * time.Millisecond})
	shop.report(listOf("checkout", "logs"))
	w.run(time.Minute)
	for n, want := range map[*node]int{shop: 2, other: 1, old: 0} {
		last, times := n.briefs()
		equal(t, "times that "+n.hello.Node+" was told", times, want)
		equal(t, "briefs", len(last), max(0, want-1))
	}
	other.report(listOf("search", "billing"))
	equal(t, "a newcomer closes the node", other.toldOf("billing").Closes(), true)
	w.setPolicy("")
	equal(t, "once the policy is gone", other.toldOf("billing"), service.Terms{})
}

func TestAPauseOutlastsAFailoverAndANewPolicyAndEndsByItself(t *testing.T) {
	w := newWorld(t, 2)
	n, other := w.serving(0, hello("a"), policy.DefaultPool), w.serving(0, hello("b"), "search")
	w.pause(policy.DefaultPool, time.Minute) // A service may have a pool's name.
	equal(t, "paused within two ticks", n.toldOf(policy.DefaultPool).Closes(), true)
	equal(t, "another node's target", other.terms.Target, cores(16))

	w.setPolicy("services: [{name: default, lend: true}]")
	h := n.hello
	h.Attempt, n.silent = 2, true
	n = w.serving(1, h, policy.DefaultPool)
	equal(t, "the first order of a new link has it", n.orders[0].Briefed && n.toldOf(policy.DefaultPool).Closes(), true)
	w.run(58 * time.Second)
	equal(t, "just before its end", n.toldOf(policy.DefaultPool).Closes(), true)
	w.run(2 * time.Second)
	equal(t, "after it", n.toldOf(policy.DefaultPool), service.Terms{Lend: service.Allowed})
}

func TestAPreviewCountsTheWorkBesideAServiceThatWouldRefuseIt(t *testing.T) {
	w := newWorld(t, 1)
	w.serving(0, hello("a"), "checkout").runs("x")
	w.serving(0, hello("b"), "search").runs("y")
	p, _ := policy.Parse("services: [{name: checkout, lend: false}]")
	impact := w.hosts[0].Preview(p, w.wall())[0]
	equal(t, "evicted", impact.Evicted, cores(1))
	equal(t, "what is left", impact.After, cores(16))
}

// replicatedFleet is 60,000 replicas on 20,000 nodes, all with one broker. A third are of checkout, and the rest of 2,000 services.
func replicatedFleet(b *testing.B) (*world, []link.Report) {
	w, lists := newWorld(b, 1), []link.Report(nil)
	w.setPolicy("services: [{name: checkout, target: 40ms}]")
	for i := range 20_000 {
		names := []string{"checkout", fmt.Sprint("a-", i%1000), fmt.Sprint("b-", i%1000)}
		w.serving(0, hello(fmt.Sprint("node-", i)), names...)
		lists = append(lists, listOf(names...))
	}
	return w, lists
}

func BenchmarkServices(b *testing.B) {
	w, lists := replicatedFleet(b)
	h := w.hosts[0]
	each := func(name string, report func(i int) link.Report) {
		b.Run(name, func(b *testing.B) {
			for i := 0; b.Loop(); i = (i + 31) % len(w.nodes) {
				w.nodes[i].orders = w.nodes[i].orders[:0]
				w.nodes[i].send(report(i))
				h.Flush(w.now)
			}
		})
	}
	each("beat", func(int) link.Report { return link.Report{Beat: true} })
	each("beat-with-list", func(i int) link.Report { return lists[i] })
	b.Run("rosters", func(b *testing.B) {
		for b.Loop() {
			h.Rosters()
		}
	})
	b.Run("pause-to-every-order", func(b *testing.B) {
		for i := int64(1); b.Loop(); i++ {
			for _, n := range w.nodes {
				n.orders = n.orders[:0]
			}
			h.adopt(w.now, h.source, []ledger.Closure{{ClosureKey: ledger.ClosureKey{Kind: ledger.ServicePause, Name: "checkout"}, DrainBy: w.wall().Unix() + i}})
			h.Flush(w.now)
			equal(b, "the last node is told", w.nodes[len(w.nodes)-1].toldOf("checkout").Closes(), true)
		}
	})
}

package broker

import (
	"fmt"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/broker/policy"
	"sublet.example/sublet/internal/ledger"
	"sublet.example/sublet/internal/link"
)

func (n *node) bound() policy.Bound {
	v, _ := n.host.Node(n.hello.Node)
	return v.Bound
}

func TestDrainKeepsItsDeadlineAcrossAFailover(t *testing.T) {
	w := newWorld(t, 2)
	n := w.connect(0, hello("n"))
	n.runs("a")
	w.setPolicy("nodes: [{name: n}]")
	equal(t, "a cordoned target", n.terms.Target, cores(0))
	equal(t, "a cordon evicts", n.terms.Fit, false)

	by := monday.Add(time.Minute)
	w.setPolicy("nodes: [{name: n, drain_by: " + by.Format(time.RFC3339) + "}]")
	w.run(20 * time.Second)
	n = n.relink(1, "a")
	equal(t, "a drain evicts", n.terms.Fit, true)
	equal(t, "the time left", n.terms.FitWithin, by.Sub(w.wall()))

	w.setPolicy("")
	equal(t, "after it is lifted", n.terms.Target, cores(16))
	equal(t, "it still evicts", n.terms.Fit, false)
}

func TestCalendarLowersTheOutlookAheadAndTheTargetOnTime(t *testing.T) {
	w := newWorld(t, 1)
	n := w.connect(0, hello("n"))
	w.setPolicy(`pools: [{name: default, calendar: [{from: "07:05", until: "07:06", zone: UTC, cap: {cpu: 4, memory: 4Gi}}]}]`)
	equal(t, "a minute ahead", n.grant().Outlook.Minute, cores(16))
	equal(t, "ten minutes ahead", n.grant().Outlook.TenMinutes, cores(4))
	w.run(5 * time.Minute)
	equal(t, "target", n.terms.Target, cores(4))
	equal(t, "bound", n.bound(), policy.BoundCalendar)
	w.run(time.Minute)
	equal(t, "target afterwards", n.terms.Target, cores(16))
}

func TestRegrowthIsPacedButShrinksAreNot(t *testing.T) {
	w := newWorld(t, 2)
	n := w.connect(0, hello("n"))
	w.setPolicy("pools: [{name: default, regrowth: {step: 12.5%, every: 3s}}]")
	w.run(3 * time.Second)
	n.offers(cores(2))
	equal(t, "the shrink", n.grant().Target, cores(2))
	n.offers(cores(16))
	equal(t, "the first rise", n.terms.Target, cores(6))
	for _, want := range []float64{10, 14, 16} {
		last := n.grew
		w.run(last.Add(3*time.Second - StepEvery).Sub(w.now))
		equal(t, "it rose early", n.grew != last, false)
		w.run(link.ReportEvery) // A rise is made on a Report.
		equal(t, "target", n.terms.Target, cores(want))
	}
	equal(t, "a new link starts from its work", n.relink(1, "a", "b").terms.Target, cores(6))
}

func TestEarlyWarningHaltsGrowthWhenManyNodesShrink(t *testing.T) {
	w := newWorld(t, 1)
	w.setPolicy("pools: [{name: default, early_warning: {share: 20%, within: 10s, halt: 30s}}]")
	for i := range 20 {
		w.connect(0, hello(fmt.Sprint(i)))
	}
	calm := w.nodes[19]
	for _, n := range w.nodes[:3] {
		n.offers(cores(10))
		n.offers(cores(5))
	}
	calm.offers(cores(17))
	equal(t, "after three of twenty", calm.terms.Target, cores(17))
	w.nodes[3].offers(cores(15)) // Neither step is a twentieth of the machine.
	w.nodes[3].offers(cores(14))
	calm.offers(cores(18))
	equal(t, "after four", calm.bound(), policy.BoundEarlyWarning)
	equal(t, "target", calm.terms.Target, cores(17))
	w.run(32 * time.Second)
	equal(t, "after the halt", calm.terms.Target, cores(18))
}

func TestPoolsHaveTheirOwnSchedulersAndLeases(t *testing.T) {
	w := newWorld(t, 1)
	labelled := hello("g")
	labelled.Labels = map[string]string{"kind": "big"}
	n, g := w.connect(0, hello("n")), w.connect(0, labelled)
	w.setPolicy("pools: [{name: big, match: {kind: big}, lease: {hold: 20s, expiry: 1m}}]")
	equal(t, "the node that moves is hung up on", g.hungUp && !n.hungUp, true)
	g = g.relink(0)
	equal(t, "pool", g.pool, "big")
	equal(t, "its target without a scheduler", g.terms.Target, cores(0))
	answer := w.allocate(g.host, g.request("a"))
	refused(t, answer, container.NoLink)
	equal(t, "the grant shown to another pool's scheduler", answer.Grant, nil)

	w.session = w.open("big") // The other pool's scheduler now falls silent.
	w.run(30 * time.Second)
	g.runs("b")
	equal(t, "expiry", g.terms.Lease.Expiry, time.Minute)
	equal(t, "the other pool's target", n.grant().Target, cores(0))
}

func TestBrokerThatCannotReadThePolicyLendsNothing(t *testing.T) {
	w := newWorld(t, 1)
	n := w.connect(0, hello("n"))
	w.apply(&ledger.Batch{SetPolicy: &ledger.SetPolicy{Policy: ledger.Policy{Version: 1, Source: "format: 2"}}})
	w.run(time.Second)
	equal(t, "hung up", n.hungUp, true)
	equal(t, "rejected", n.relink(0).rejected != "", true)
	w.setPolicy("")
	equal(t, "after a rollback", n.relink(0).terms.Target, cores(16))
}

func TestPreviewChangesNothing(t *testing.T) {
	w := newWorld(t, 1)
	n := w.connect(0, hello("n"), "a", "b", "c")
	p, _ := policy.Parse("pools: [{name: default, cap: {cpu: 2, memory: 2Gi}}]")
	equal(t, "impact", n.host.Preview(p, w.wall())[0], policy.Impact{
		Pool: "default", Nodes: 1, Lowered: 1, Before: cores(16), After: cores(2), Evicting: 1, Evicted: cores(1),
	})
	equal(t, "target", n.grant().Target, cores(16))
}

func TestAShorterLeaseNeverEndsSoonerThanTheLastOne(t *testing.T) {
	w := newWorld(t, 1)
	w.setPolicy("pools: [{name: default, lease: {hold: 1m, expiry: 2m}}]")
	n := w.connect(0, hello("n"))
	holdEnds, expires := n.terms.Renews.Add(time.Minute), n.terms.Renews.Add(2*time.Minute)
	w.setPolicy("")
	for range 100 {
		w.run(time.Second)
		if l := n.terms.Lease; n.terms.Renews.Add(l.Hold) < holdEnds || n.terms.Renews.Add(l.Expiry) < expires {
			t.Fatalf("a renewal for %+v took back time that the node had been given", l)
		}
	}
	equal(t, "the lease in the end", n.terms.Lease, grant.DefaultLease)
}

func TestANewLinksFirstRenewalEndsNoSoonerThanTheNodesLease(t *testing.T) {
	w := newWorld(t, 1)
	n, left := w.dial(0, hello("n")), grant.Lease{Hold: time.Minute, Expiry: 2 * time.Minute}
	n.report(link.Report{Whole: true, Beat: true, Lease: left})
	equal(t, "the first renewal", n.terms.Lease, left)
	w.run(100 * time.Second)
	equal(t, "the lease in the end", n.terms.Lease, grant.DefaultLease)
}

func TestOtherEditsPutOffNoDeadline(t *testing.T) {
	for _, c := range []struct {
		rule, other string
		within      time.Duration
	}{
		{"stop: true", "pools: [{name: default, cap: {cpu: %d}}]", policy.StopWithin},
		{"pools: [{name: default, stop: true}]", "nodes: [{name: n%d}]", policy.StopWithin},
		{"pools: [{name: default, cap: {cpu: 0}}]", "nodes: [{name: n%d}]", time.Minute},
		{"pools:\n- {name: default, cap: {cpu: 0}}", "- {name: big, match: {kind: big}, cap: {cpu: %d}}", time.Minute},
	} {
		w := newWorld(t, 2)
		n := w.connect(0, hello("n"), "a")
		by := w.wall().Add(c.within).Truncate(time.Second)
		for i := range 4 {
			w.setPolicy(c.rule + "\n" + fmt.Sprintf(c.other, 9+i))
			w.run(time.Second)
		}
		n = n.relink(1, "a")
		equal(t, c.rule+": the time left", n.terms.FitWithin, by.Sub(w.wall()))
	}
}

func TestANewCapGetsItsWholeGrace(t *testing.T) {
	w := newWorld(t, 1)
	n := w.connect(0, hello("n"), "a")
	w.setPolicy("pools: [{name: default, cap: {cpu: 8}}]")
	w.run(2 * time.Minute)
	w.setPolicy("pools: [{name: default, cap: {cpu: 0}}]")
	equal(t, "nearly a minute is left", n.terms.Fit && n.terms.FitWithin > 58*time.Second, true)
}

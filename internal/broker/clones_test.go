package broker

import (
	"fmt"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/knownbug"
	"sublet.example/sublet/internal/ledger"
	"sublet.example/sublet/internal/link"
)

func TestAnotherBootWaitsUntilTheFirstOnesContainersAreSurelyGone(t *testing.T) {
	w, h := newWorld(t, 1), hello("n")
	h.Boot = "original"
	n := w.connect(0, h)
	n.runs("a")
	n.silent = true
	n.host.Closed(w.now, n.link)
	h.Boot, h.Incarnation = "a copy of its disk", 2
	w.run(30 * time.Second)
	equal(t, "the answer", w.dial(0, h).rejected, link.NameTaken)
	equal(t, "the container", w.record("a").State, container.Running)
	w.run(10 * time.Second)
	equal(t, "the answer once the lease has run out", w.dial(0, h).rejected, "")
}

// upgraded returns a linked node of 0.2.0, and the Hello of its next agent, or of that on a copy of its disk.
func upgraded(w *world) (*node, link.Hello) {
	h := hello("n")
	h.Boot = "old"
	n := w.connect(0, h)
	h.Boot, h.EarlierBoot, h.Incarnation = "new", "old", 2
	return n, h
}

func (n *node) hangsUp() {
	n.silent = true
	n.host.Closed(n.w.now, n.link)
	n.w.settle()
}

func TestAnUpgradedNodeWithAnotherBootHasItsNameAtOnceOnlyIfNothingRunsThere(t *testing.T) {
	w := newWorld(t, 1)
	n, h := upgraded(w)
	equal(t, "the answer beside a link", w.dial(0, h).rejected, link.NameTaken)
	n.runs("a")
	n.hangsUp()
	equal(t, "the answer beside a container", w.dial(0, h).rejected, link.NameTaken)
	n = n.relink(0, "a")
	n.exits("a")
	n.hangsUp()
	other := h
	other.EarlierBoot = "another"
	equal(t, "the answer to another disk", w.dial(0, other).rejected, link.NameTaken)
	equal(t, "the target", w.connect(0, h).grant().Target, cores(16))
}

func TestACopyThatFindsANameVacantJustBeforeItsHolderReturnsGetsNothingReportedLost(t *testing.T) {
	w := newWorld(t, 2)
	n, h := upgraded(w)
	n.hangsUp()
	slow := w.hosts[1]
	slow.cut = true
	clone := w.dial(1, h)
	for _, b := range slow.take() {
		slow.Committed(w.now, b, w.apply(b))
	}
	n = n.relink(0)
	w.allocate(n.host, n.request("a"))
	ids(t, "what the original starts", n.starts, "a")
	n.hangsUp()
	slow.cut = false
	w.settle()
	clone.report(link.Report{Whole: true, Beat: true})
	w.run(ledger.RenewWindow + grant.DefaultLease.Expiry + ledger.KillTime)
	equal(t, "it is final within its lease", w.record("a").State.Final(), false)
	w.run(3 * time.Second)
	equal(t, "its end", w.record("a").End.Reason, container.NodeLost)
}

func TestACopyOfARunningMachinesMemoryGetsNoRunningContainerReportedLost(t *testing.T) {
	for _, originalReturns := range []bool{true, false} {
		w, h := newWorld(t, 1), hello("n")
		h.Boot = "both"
		n := w.connect(0, h)
		h.Attempt, h.Cluster, h.LastEpoch = 2, 7, n.epoch // The copy is made here.
		n.runs("a")
		w.run(time.Second)
		clone := w.connect(0, h)
		w.run(ledger.RenewWindow + grant.DefaultLease.Expiry + ledger.KillTime)
		equal(t, "a container that runs on the original", w.record("a").State, container.Running)
		equal(t, "the copy's target", clone.terms.Target, grant.Resources{})
		if h.Attempt++; originalReturns {
			original := w.connect(0, h, "a")
			h.Attempt, h.LastEpoch = h.Attempt+1, clone.epoch
			equal(t, "the answer to the copy", w.dial(0, h).rejected, link.NameTaken)
			w.run(time.Minute)
			equal(t, "the original's target", original.grant().Target, cores(16))
			equal(t, "the container", w.record("a").State, container.Running)
		} else {
			w.run(3 * time.Second)
			equal(t, "the container, after its lease", w.record("a").End.Reason, container.NodeLost)
			equal(t, "the copy's target", clone.grant().Target, cores(16))
		}
	}
}

func TestACopyOfAMachinesMemoryThatLinksJustAsTheOriginalStartsAContainer(t *testing.T) {
	w, h := newWorld(t, 1), hello("n")
	n := w.connect(0, h)
	h.Attempt, h.Cluster, h.LastEpoch = 2, 7, n.epoch
	w.allocate(n.host, n.request("a"))
	ids(t, "what the original starts", n.starts, "a")
	w.connect(0, h)
	var broken error
	if r := w.record("a"); r.State.Final() {
		broken = fmt.Errorf("a container that runs on the original is %v", r.State)
	}
	knownbug.Shows(t, "memory-clone", "runs on the original", broken)
}

// An agent of 0.2.0 that restarts forgets a start that it has answered and not yet made.
func TestANodeThatMayBeACopyKeepsItsLeaseWhileItWaits(t *testing.T) {
	w, h := newWorld(t, 1), hello("n")
	h.Boot = "same"
	n := w.connect(0, h)
	n.runs("kept")
	n.runs("forgotten")
	w.run(time.Second)
	n.silent, h.Incarnation = true, h.Incarnation+1
	n = w.connect(0, h, "kept")
	w.run(30 * time.Second)
	equal(t, "what it lacks", w.record("forgotten").State, container.Running)
	within(t, "since the last renewal", w.now.Sub(n.renewed), link.ReportEvery)
}

package broker

import (
	"fmt"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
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

func (n *node) hangsUp() {
	n.silent = true
	n.host.Closed(n.w.now, n.link)
	n.w.settle()
}

func (w *world) cloned() string { return fmt.Sprint(w.hosts[0].Cloned(), w.hosts[1].Cloned()) }

func TestACloneOnTheSameKernelIsRefusedAndNamed(t *testing.T) {
	w, h := newWorld(t, 2), hello("n")
	h.Boot, h.Part = "both", "original"
	n := w.connect(0, h)
	h.Part, h.Incarnation = "clone", 2
	for range 3 {
		h.Attempt++
		equal(t, "the answer", w.dial(1, h).rejected, link.NameTaken)
		w.run(time.Second)
	}
	equal(t, "the original's target", n.grant().Target, cores(16))
	equal(t, "what is reported", w.cloned(), "[n] []")
	w.run(cloneShownFor)
	equal(t, "what is reported once it has gone", w.cloned(), "[] []")

	n.runs("a")
	n.hangsUp()
	equal(t, "the answer while the original has a container and no link", w.dial(1, h).rejected, link.NameTaken)
	n = n.relink(0, "a")
	n.exits("a")
	n.hangsUp()
	equal(t, "the answer once it has neither", w.dial(1, h).rejected, "")
}

func TestARebootIsNotReportedAsACloneAndGetsItsNameBack(t *testing.T) {
	w, h := newWorld(t, 2), hello("n")
	h.Boot = "first"
	w.connect(0, h).silent = true
	h.Boot, h.Incarnation = "second", 2
	rebooted := w.now
	for w.dial(0, h).rejected != "" {
		h.Attempt++
		w.run(500 * time.Millisecond)
		equal(t, "what is reported", w.cloned(), "[] []")
		within(t, "the wait", w.now.Sub(rebooted), 42*time.Second)
	}
}

// Neither agent gives a Part.
func TestTwoAgentsThatLookAlikeDoNotTakeTurnsWithTheName(t *testing.T) {
	for _, busy := range []bool{false, true} {
		w, original := newWorld(t, 2), hello("n")
		original.Boot, original.Cluster = "both", 7
		n, clone, held := w.connect(0, original), original, []container.ID(nil)
		if busy {
			n.runs("a")
			held = append(held, "a")
		}
		w.run(time.Second)
		clone.Incarnation = 2
		original.Attempt, original.LastEpoch = 2, n.epoch
		clone.Attempt, clone.LastEpoch = 2, w.connect(1, clone).epoch
		back := w.connect(0, original, held...)
		equal(t, "the original is refused", back.rejected != "", !busy)
		equal(t, "the clone is refused", w.dial(1, clone).rejected != "", busy)
		equal(t, "a container is reported lost", w.record("a").State.Final(), false)
	}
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

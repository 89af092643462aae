package broker

import (
	"fmt"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/base/knownbug"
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

func TestACopyOfARunningMachinesMemoryGetsNoRunningContainerReportedLost(t *testing.T) {
	w, h := newWorld(t, 1), hello("n")
	h.Boot = "both"
	n := w.connect(0, h)
	h.Attempt, h.Cluster, h.LastEpoch = 2, 7, n.epoch // The copy is made here.
	n.runs("a")
	w.connect(0, h)
	var broken error
	if r := w.record("a"); r.State != container.Running {
		broken = fmt.Errorf("a container that runs on the original is %v", r.End.Reason)
	}
	knownbug.Shows(t, "memory-clone", "node_lost", broken)
}

package broker

import (
	"fmt"
	"testing"
	"time"

	"sublet.example/sublet/container"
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

func TestANodeOfAnUpgradedClusterJoinsNoPoolThatItsCertificateLacks(t *testing.T) {
	head := ledger.New(7, ledger.DefaultLimits).Snapshot().Head
	head.Policies[0].CheckPools = false
	loader, err := ledger.Load(head)
	equal(t, "loading", err, nil)
	equal(t, "a node as 0.1.0 left it", loader.AddNode(ledger.Node{Name: "n", Machine: "machine of n", Epoch: 1}), nil)
	upgraded, err := loader.Ledger()
	equal(t, "loading", err, nil)
	w := (&world{t: t, now: storyStart, term: 1, ledger: upgraded}).start(1)
	w.setPolicy("pools: [{name: secret, match: {team: secret}}]")
	h := hello("n")
	h.Labels, h.Pools = map[string]string{"team": "secret"}, []string{}
	var broken error
	if n := w.dial(0, h); n.rejected == "" {
		broken = fmt.Errorf("it joined %s on its own word", n.pool)
	}
	knownbug.Shows(t, "upgraded-pools", "joined secret", broken)
}

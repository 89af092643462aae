package broker

import (
	"testing"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/ledger"
)

func TestTheLastStampOfAnEraIsKeptUntilTheLedgerHasBeenShownIt(t *testing.T) {
	old, undone, rolledBack := api.Stamp{Era: 1, At: 10}, api.Stamp{Era: 5, At: 20}, api.Stamp{Era: 3, At: 30}
	c := &Core{cluster: 7, witness: witness{seen: old}}
	c.see(7, undone, old)
	if c.see(7, rolledBack, old); c.witness.seen != undone {
		t.Fatalf("after the result of an earlier batch, the broker would show %v", c.witness.seen)
	}
	if c.see(7, rolledBack, undone); c.witness.seen != rolledBack {
		t.Errorf("once the ledger has accepted that stamp, the broker still shows %v", c.witness.seen)
	}
}

// coldStart restarts every member on the given disks.
func (w *world) coldStart(disks *ledger.Ledger) {
	w.ledger, w.term = disks, w.term+1
	disks.Apply(&ledger.Entry{Term: w.term, Seed: w.term, Cold: true})
}

func oldDisks() *ledger.Ledger {
	l := ledger.New(7, ledger.DefaultLimits)
	l.Apply(&ledger.Entry{Term: 1, Seed: 1})
	return l
}

func (w *world) cluster() grant.ClusterID { return w.ledger.EndsHead("").Cluster }

func TestASecondRollbackToTheSameDisksIsNoticed(t *testing.T) {
	for _, witness := range []string{"a broker", "a node"} {
		w, h := newWorld(t, 1), hello("n")
		w.coldStart(oldDisks())
		w.run(time.Second)
		first := w.cluster()
		equal(t, "the first is noticed", first != 7, true)
		h.Cluster, h.Seen = first, w.ledger.Now()

		if w.coldStart(oldDisks()); witness == "a node" {
			w.hosts, w.session = nil, api.Session{}
			w.start(1).dial(0, h)
		}
		w.session = api.Session{}
		w.run(time.Second)
		second := w.cluster()
		equal(t, witness+" has the second noticed", second != 7 && second != first, true)
		equal(t, "and said", w.hosts[0].Status(w.now).SinceRollback > 0, true)

		w.dial(0, h)
		w.run(time.Second)
		w.coldStart(w.ledger)
		w.run(time.Second)
		h.Node, h.Cluster = "slept through both", 7
		w.dial(0, h)
		w.run(time.Second)
		equal(t, "the id after a plain restart", w.cluster(), second)
	}
}

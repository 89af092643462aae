package broker

import (
	"slices"
	"testing"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/broker/policy"
	"sublet.example/sublet/internal/ledger"
)

func TestTheLastStampOfAnEraIsKeptUntilTheLedgerHasBeenShownIt(t *testing.T) {
	old, undone, rolledBack := api.Stamp{Era: 1, At: 10}, api.Stamp{Era: 5, At: 20}, api.Stamp{Era: 3, At: 30}
	l := lineage{cluster: 7, seen: old}
	result := func(s, showed api.Stamp) api.Stamp {
		l.committed(&ledger.Batch{Seen: showed}, &ledger.Result{Cluster: 7, Stamp: s})
		return l.seen
	}
	result(undone, old)
	equal(t, "what it would show after the result of an earlier batch", result(rolledBack, old), undone)
	equal(t, "and once the ledger has accepted that stamp", result(rolledBack, undone), rolledBack)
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
	for _, witness := range []string{"a broker", "a node", "a scheduler"} {
		w, h := newWorld(t, 1), hello("n")
		w.coldStart(oldDisks())
		w.run(time.Second)
		first := w.cluster()
		equal(t, "the first is noticed", first != 7, true)
		h.Cluster, h.Seen, h.WelcomedAt = first, w.ledger.Now(), w.wall().Unix()
		beat := api.Heartbeat{Session: w.open(policy.DefaultPool), Echo: h.Seen, OpenedAt: h.WelcomedAt}

		if w.coldStart(oldDisks()); witness != "a broker" {
			w.hosts, w.session = nil, api.Session{}
			w.start(1)
		}
		switch witness {
		case "a node":
			w.dial(0, h)
		case "a scheduler":
			_ = w.hosts[0].Heartbeat(w.now, beat)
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

// To Prometheus, a counter that falls has started again from zero, and all that it then shows is new.
func TestTheCountOfEndsRisesOnlyByNewOnesWhenTheDisksArePutBack(t *testing.T) {
	for _, brokerRestarts := range []bool{false, true} {
		w := newWorld(t, 1)
		var last, increase uint64
		scrape := func() {
			count := w.hosts[0].Status(w.now).Pools[0].EndsSeen[container.Exited]
			if increase += count; count >= last {
				increase -= last
			}
			last = count
		}
		end := func(n *node, ids ...container.ID) {
			for _, id := range ids {
				w.allocate(n.host, n.requestAnew(id))
				n.answers(id, 0)
				n.exits(id)
			}
			w.run(time.Second)
			scrape()
		}
		n := w.connect(0, hello("n"))
		end(n, "a", "b")
		disks := copyOf(t, w.ledger)
		end(n, "c")
		if w.coldStart(disks); brokerRestarts {
			w.hosts, w.nodes = nil, nil
			w.start(1)
		}
		w.session = api.Session{}
		w.run(time.Second)
		scrape()
		w.session = w.open(policy.DefaultPool)
		w.run(11 * time.Minute)
		end(w.connect(0, hello("next")), "d")
		equal(t, "the increase", increase, 4)
	}
}

func copyOf(t *testing.T, l *ledger.Ledger) *ledger.Ledger {
	s := l.Snapshot()
	defer s.Release()
	loader, err := ledger.Load(s.Head)
	equal(t, "its head", err, nil)
	for n := range s.Nodes() {
		equal(t, "a node", loader.AddNode(n), nil)
	}
	equal(t, "its records", loader.Add(slices.Collect(s.Records())), nil)
	l, err = loader.Ledger()
	equal(t, "the copy", err, nil)
	return l
}

func TestALaterStampDoesNotHideTheProofOfARollback(t *testing.T) {
	proof, later := api.Stamp{Era: 2, At: 10}, api.Stamp{Era: 5, At: 20}
	for _, order := range [][]api.Stamp{{proof, later}, {later, proof}} {
		l, shown := lineage{cluster: 7, seen: api.Stamp{Era: 9, At: 30}}, map[api.Stamp]bool{}
		for _, s := range order {
			l.overhear(7, s, 0)
		}
		for range order {
			b := ledger.Batch{Cluster: 7, Tick: new(ledger.Tick)}
			l.testify(0, &b)
			l.committed(&b, &ledger.Result{Cluster: 7, Stamp: l.seen})
			shown[b.Overheard] = true
		}
		equal(t, "both were shown", shown[proof] && shown[later], true)
	}
}

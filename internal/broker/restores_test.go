package broker

import (
	"testing"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/broker/policy"
)

// restore makes the ledger a backup of itself, and lets the brokers and a scheduler find it.
func (w *world) restore() {
	w.ledger.Restart(8, 0)
	w.run(time.Second)
	w.session = w.open(policy.DefaultPool)
	w.run(time.Second)
}

func TestANodeThatLacksWhatTheBackupHasRunningIsNotTakenForACopy(t *testing.T) {
	w := newWorld(t, 1)
	n := w.connect(0, hello("n"))
	n.runs("ended since")
	w.run(time.Second)
	w.restore()
	n = n.relink(0, "forgotten")
	ids(t, "stops", n.stops, "forgotten")
	equal(t, "what it lacks", w.record("ended since").End.Reason, container.NodeLost)
}

func TestARestoredLedgerLendsNothingWhileItRenewsANodeThatMayBeACopy(t *testing.T) {
	w := newBoundedWorld(t)
	n := w.connect(0, hello("n"))
	n.runs("kept")
	w.run(time.Second)
	w.restore()
	n = n.relink(0, "kept")
	w.run(10 * time.Second)
	n.relink(0, "forgotten")
	other := w.connect(0, hello("other"))
	w.run(35 * time.Second)
	equal(t, "the last rise of another's target", other.grew, 0)
}

func TestANodeThatMayBeACopyIsListedAsMissing(t *testing.T) {
	w := newWorld(t, 1)
	n := w.connect(0, hello("n"))
	n.runs("a")
	missing := func(when string, want int) {
		t.Helper()
		w.run(2 * time.Second)
		snapshot := w.ledger.Snapshot()
		defer snapshot.Release()
		listed, _ := snapshot.Missing("", "", 9)
		equal(t, "listed "+when, len(listed), want)
		equal(t, "counted "+when, w.ledger.Missing(), want)
	}
	n = n.relink(0, "a")
	missing("after an ordinary new link", 0)
	n.relink(0)
	missing("while it waits", 1)
	w.run(40 * time.Second)
	missing("afterwards", 0)
}

func TestANodeThatSleptThroughARestoreProvesNoRollback(t *testing.T) {
	w := newWorld(t, 1)
	fromTheLostCluster := func(name string) {
		h := hello(name)
		h.Cluster, h.WelcomedAt = 5, w.wall().Unix()
		w.dial(0, h)
		w.run(time.Second)
	}
	fromTheLostCluster("awake")
	w.hosts, w.nodes, w.session = nil, nil, api.Session{}
	w.coldStart(w.ledger)
	w.start(1)
	fromTheLostCluster("asleep")
	equal(t, "the cluster", w.cluster(), 7)
}

func TestTheFirstNodeToShowAnotherClusterProvesARollbackOnlyIfItWasThereLater(t *testing.T) {
	for _, later := range []bool{false, true} {
		w, h := newWorld(t, 1), hello("n")
		h.Cluster, h.WelcomedAt = 5, w.dial(0, hello("to read the clock")).welcomedAt
		if w.run(5 * time.Second); later {
			h.WelcomedAt = w.wall().Unix()
		}
		for range 2 { // The time of the first start counts, and not that of the second.
			w.hosts, w.nodes, w.session = nil, nil, api.Session{}
			w.coldStart(w.ledger)
			w.start(1).run(5 * time.Second)
		}
		w.dial(0, h)
		w.session = api.Session{}
		w.run(time.Second)
		equal(t, "a new id", w.cluster() != 7, later)
	}
}

func TestAWitnessThatGivesNoTimeProvesNoRollback(t *testing.T) {
	w, h := newWorld(t, 1), hello("n")
	h.Cluster = 5 // Neither it nor the ledger noted when that was.
	w.hosts, w.nodes, w.session = nil, nil, api.Session{}
	w.coldStart(w.ledger)
	w.start(1).dial(0, h)
	_ = w.hosts[0].Heartbeat(w.now, api.Heartbeat{Session: api.Session{Cluster: 6, Pool: policy.DefaultPool, Number: 1}})
	w.session = api.Session{}
	w.run(time.Second)
	equal(t, "the cluster", w.cluster(), 7)
}

func TestANodeThatSleptThroughARestoreAndDialsWhileTheMembersAreDownProvesNoRollback(t *testing.T) {
	w, h := newWorld(t, 1), hello("n")
	h.Cluster, h.WelcomedAt = 5, w.wall().Unix()
	w.run(5 * time.Second)
	w.hosts[0].cut = true
	w.dial(0, h)
	w.run(time.Second)
	w.coldStart(w.ledger)
	w.hosts[0].cut = false
	w.run(time.Second)
	equal(t, "the cluster", w.cluster(), 7)
}

func TestANodeThatMayBeACopyObeysTheStopSwitch(t *testing.T) {
	w := newWorld(t, 1)
	n := w.connect(0, hello("n"))
	n.runs("kept")
	n.runs("lacked")
	w.run(time.Second)
	n = n.relink(0, "kept")
	n.wantDue("kept", 0, 0, 0, 0)
	thrown := w.now
	w.setPolicy("stop: true")
	n.wantDue("kept", container.Drained, thrown, policy.StopWithin-time.Second, policy.StopWithin)
}

func TestALedgerThatFindsItsDisksPutBackDoubtsTheSessionsThatItGaveMeanwhile(t *testing.T) {
	w := newWorld(t, 1)
	before := w.session
	w.hosts, w.session = nil, api.Session{}
	w.coldStart(w.ledger)
	meanwhile, witness := w.start(1).session, hello("n")
	witness.Cluster, witness.Seen = 7, api.Stamp{Era: 1, At: time.Hour}
	w.dial(0, witness)
	w.run(time.Second)
	session := w.open(policy.DefaultPool)
	snapshot := w.ledger.Snapshot()
	defer snapshot.Release()
	if opened, _ := snapshot.Opened(session); opened.DoubtedAbove < before.Number || opened.DoubtedAbove >= meanwhile.Number {
		t.Errorf("it doubts those above %d, and gave %d before and %d meanwhile", opened.DoubtedAbove, before.Number, meanwhile.Number)
	}
}

// A keeper takes any such deadline for that of a pool with a short lease, and would kill all batch when the agent is next late.
func TestAStrayBringsNoDeadlineToTheContainersBesideIt(t *testing.T) {
	w := newBoundedWorld(t)
	n := w.connect(0, hello("n"))
	n.runs("kept")
	w.ledger.Restart(8, 0)
	w.run(2 * time.Second) // The scheduler has yet to open a session.
	n = n.relink(0, "kept", "forgotten")
	n.wantDue("forgotten", container.Stopped, w.now, 0, 2*time.Second)
	n.wantDue("kept", 0, w.now, 0, 0)
}

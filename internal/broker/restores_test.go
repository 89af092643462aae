package broker

import (
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/broker/policy"
)

// restore makes the ledger a backup of itself, and lets the brokers and a scheduler find it.
func (w *world) restore() {
	w.ledger.Restart(8)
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
	w := newWorld(t, 1)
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

package broker

import (
	"testing"
	"time"

	"sublet.example/sublet/internal/broker/policy"
	"sublet.example/sublet/internal/ledger"
)

// restoreTo replaces the ledger with a backup, and returns how long it takes until a node lends again.
func (w *world) restoreTo(backup *ledger.Ledger) time.Duration {
	began := w.now
	w.ledger = backup
	w.ledger.Restart(8, 0)
	w.run(time.Second)
	w.session = w.open(policy.DefaultPool)
	for n := w.connect(0, hello("new")); n.grew == 0 && w.now.Sub(began) < time.Hour; {
		w.run(time.Second)
	}
	return w.now.Sub(began)
}

func TestByDefaultWorkStartsWithin40sOfARestore(t *testing.T) {
	within(t, "the wait", newBoundedWorld(t).restoreTo(ledger.New(7, ledger.DefaultLimits)), 38*time.Second)
}

func TestABrokerHoldsWorkForAnyLeaseAfterTheRestoreOfABackupWithNoBound(t *testing.T) {
	head := ledger.New(7, ledger.DefaultLimits).Snapshot().Head
	head.Format, head.Limits.Lease = ledger.Format5, 0
	loader, _ := ledger.Load(head)
	backup, err := loader.Ledger()
	equal(t, "the load", err, nil)
	equal(t, "the wait", newBoundedWorld(t).restoreTo(backup).Truncate(10*time.Second), 610*time.Second)
}

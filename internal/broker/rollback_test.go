package broker

import (
	"testing"

	"sublet.example/sublet/api"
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

package broker

import (
	"strings"
	"testing"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/broker/policy"
	"sublet.example/sublet/internal/ledger"
)

// newDefaultWorld has one broker with no --max-lease.
func newDefaultWorld(t *testing.T) *world {
	return (&world{t: t, now: storyStart, term: 1, ledger: ledger.New(7, ledger.DefaultLimits)}).start(1)
}

// restoreEmpty replaces the ledger with a backup of an empty one, and returns how long it takes until a node lends again.
func (w *world) restoreEmpty() time.Duration {
	began := w.now
	w.ledger = ledger.New(7, ledger.DefaultLimits)
	w.ledger.Restart(8, 0)
	w.run(time.Second)
	w.session = w.open(policy.DefaultPool)
	for n := w.connect(0, hello("new")); n.grew == 0 && w.now.Sub(began) < time.Hour; {
		w.run(time.Second)
	}
	return w.now.Sub(began)
}

func TestByDefaultWorkStartsWithin40sOfARestore(t *testing.T) {
	within(t, "the wait", newDefaultWorld(t).restoreEmpty(), 38*time.Second)
}

func TestALongerLeaseFromBeforeTheUpgradeIsKeptAndReported(t *testing.T) {
	w := newDefaultWorld(t)
	w.setPolicy("pools: [{name: default, lease: {hold: 4m, expiry: 5m}}]")
	equal(t, "the lease", w.connect(0, hello("n")).terms.Lease, grant.Lease{Hold: 4 * time.Minute, Expiry: 5 * time.Minute})
	equal(t, "it says what to do", strings.HasSuffix(w.hosts[0].Status(w.now).LeaseProblem, "give every broker --max-lease 5m0s"), true)

	w.setPolicy("{}")
	equal(t, "the problem once the lease is shortened", w.hosts[0].Status(w.now).LeaseProblem, "")
	equal(t, "a restore waits out the old lease", w.restoreEmpty() >= ledger.ForerunnerGoneAfter(5*time.Minute)-time.Second, true)
	within(t, "the wait once that lease is over", w.restoreEmpty(), 38*time.Second)
}

func TestABrokerSaysThatItCutsALease(t *testing.T) {
	w := newBoundedWorld(t)
	w.setPolicy(longestLease)
	equal(t, "it says so", strings.Contains(w.hosts[0].Status(w.now).LeaseProblem, "broker b0 cuts to its --max-lease of 30s"), true)
}

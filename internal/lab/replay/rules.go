package replay

import (
	"fmt"

	"sublet.example/sublet/internal/lab/judge/history"
	"sublet.example/sublet/internal/ledger"
)

// ledgerRules watches two rules that the promises rest on. They have slack, so breaking one seldom breaks a promise.
type ledgerRules struct {
	world  *world
	done   map[batchID]bool
	known  map[*node]bool
	broken error // The first.
}

type batchID struct {
	broker ledger.BrokerID
	seq    uint64
}

func (r *ledgerRules) begin(w *world) {
	r.world, r.done, r.known = w, map[batchID]bool{}, map[*node]bool{}
	w.control.log.applied = r.applied
}

func (r *ledgerRules) applied(b *ledger.Batch, result *ledger.Result) {
	if id := (batchID{b.Broker, b.Seq}); b.Broker != 0 && result.Verdict == ledger.Done {
		if r.done[id] {
			r.breach("batch %d of broker %d applied twice", b.Seq, b.Broker)
		}
		r.done[id] = true
	}
	for _, n := range r.world.nodes {
		_, known := r.world.control.log.ledger.Node(n.name)
		if w := n.machine.Armed(); r.known[n] && !known && w.LeaseStart != 0 && n.machine.Condition() != history.Off {
			unread := max(0, r.world.control.agenda.now-n.machine.At()) // A paused machine's clock is not brought up to date.
			if early := w.Lease.Expiry + ledger.KillTime - unread - n.machine.Now().Sub(w.LeaseStart); early > 0 {
				r.breach("%s was given up %v before its lease and the time for a kill had passed", n.name, early)
			}
		}
		r.known[n] = known
	}
}

func (r *ledgerRules) breach(format string, args ...any) {
	if r.broken == nil {
		r.broken = fmt.Errorf("the ledger at %v: %s", r.world.control.agenda.now, fmt.Sprintf(format, args...))
	}
}

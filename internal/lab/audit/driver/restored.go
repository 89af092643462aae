//go:build linux

package driver

import (
	"context"

	"sublet.example/sublet/internal/lab/audit/record"
)

// former is what the scheduler asked of the cluster from whose backup this one was restored.
type former struct{ asks []record.Ask }

// formerOf keeps the last asks that were acknowledged, and a few others. Some are in the backup, and some came after it.
func formerOf(past []record.Event) *former {
	asked, f := map[string]record.Ask{}, &former{}
	for i, e := range past {
		switch {
		case e.Ask != nil && !e.Ask.Rival:
			asked[e.Ask.ID] = *e.Ask
		case e.Answer != nil && !e.Answer.Rival && (e.Answer.Outcome == record.Acknowledged || i%16 == 0):
			f.asks = append(f.asks[max(0, len(f.asks)-maxAnswered):], asked[e.Answer.ID])
		}
	}
	return f
}

// askAsBefore sends an ask in which one thing is the former cluster's.
func (d *Scheduler) askAsBefore(ctx context.Context) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.nodes) == 0 || len(d.former.asks) == 0 {
		return
	}
	old := d.former.asks[d.random.IntN(len(d.former.asks))]
	ask := d.aim(record.Ask{Task: d.draw(), Cursor: d.read})
	switch d.random.IntN(4) {
	case 0:
		ask.Session = old.Session
	case 1:
		ask.Node, ask.Version = old.Node, old.Version
	default:
		if old.Cursor == "" { // With none, the ledger has nothing to tell a forgotten id by.
			return
		}
		ask = d.aim(old)
	}
	ask.Outdated = true
	go d.allocate(ctx, []record.Ask{ask})
}

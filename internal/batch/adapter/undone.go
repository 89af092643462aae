package adapter

import (
	"maps"
	"slices"
	"time"

	"sublet.example/sublet/mono"
)

// askedWithin is how long the scheduler may ask about none of the [undone] pods. It outlasts a restart of the scheduler.
const askedWithin = time.Minute

// undone is the lent pods that an earlier session had admitted, and whose bindings a restore of etcd may have undone.
// Each must pass the scheduler's filters once more. But a scheduler that has run through the restore takes it for bound, and never asks.
// So its admission is stopped in the end, and it is deleted like any pod that may have run.
//
// Every session does this, since a restore need not leave a sign: the snapshot may lack no end, and an earlier session may have lifted the gate.
type undone struct {
	pods []*pod
	by   mono.Time
}

func (c *core) tendUndone(now mono.Time) {
	u := &c.undone
	if u.by == 0 { // The session has just settled.
		u.by = now.Add(askedWithin)
		for _, id := range slices.Sorted(maps.Keys(c.pods)) {
			if p := c.pods[id]; p.lent != nil {
				u.pods = append(u.pods, p)
			}
		}
	}
	u.pods = slices.DeleteFunc(u.pods, func(p *pod) bool {
		asked := p.lent.calledAt != 0
		if asked {
			u.by = now.Add(askedWithin)
		}
		return asked || p.bound || !p.stage.live()
	})
	if now >= u.by {
		for _, p := range u.pods {
			p.lent.unasked = true
			c.stopIfDue(now, p)
		}
		u.pods = nil
	}
}

package adapter

import (
	"context"

	"sublet.example/sublet/internal/kube/kubeapi"
	"sublet.example/sublet/mono"
)

// mostTriesAhead allows for a pod's binding, one call that fails as the API server returns, and its spec.
const mostTriesAhead = 3

// precedence counts, by priority, the virtual Node's pods that have lost their place in line for want of a spec, as all do at a takeover.
// No lesser pod is placed until they are back. It lasts through an outage of the API server, so it is bounded in tries and not in time.
//
// A new pod has none, or a steady stream of them would keep lesser pods from room that nobody else wants.
type precedence map[int32]int

func (a precedence) add(p *pod) {
	if p.triesAhead == 0 && p.wanted && p.lent == nil && p.stage == unprepared {
		p.triesAhead = mostTriesAhead
		a[p.priority]++
	}
}

func (a precedence) remove(p *pod) {
	if p.triesAhead > 0 {
		p.triesAhead = 0
		if a[p.priority]--; a[p.priority] == 0 {
			delete(a, p.priority)
		}
	}
}

func (a precedence) holdsBack(p *pod) bool {
	for priority := range a {
		if priority > p.spec.Priority {
			return true
		}
	}
	return false
}

func (c *core) isAhead(id uid) bool { return c.pods[id] != nil && c.pods[id].triesAhead > 0 }

// tryAfresh gives a pod that lacks a spec all of its tries, and the first at once.
func (c *core) tryAfresh(id uid) {
	if p := c.pods[id]; p != nil {
		c.precedence.remove(p)
		if c.precedence.add(p); p.triesAhead > 0 {
			c.touch(id)
		}
	}
}

// tried takes the news that a pod got no spec though the API server answers. If it has tries left, the next comes at once, since others wait.
func (c *core) tried(id uid) {
	switch p := c.pods[id]; {
	case p == nil:
	case p.triesAhead > 1:
		p.triesAhead--
		c.touch(id)
	default:
		c.precedence.remove(p)
	}
}

// countTry takes the outcome of a try to prepare a pod.
func (t *term) countTry(id uid, failure error) {
	var ahead bool
	if t.locked(func(mono.Time) { ahead = t.core.isAhead(id) }); !ahead {
		return
	}
	ctx, cancel := context.WithTimeout(t.ctx, kubeapi.CallTimeout)
	defer cancel()
	if failure == nil || t.node.look(ctx) == nil {
		t.locked(func(mono.Time) { t.core.tried(id) })
	}
}

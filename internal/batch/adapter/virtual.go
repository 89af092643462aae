package adapter

import (
	"time"

	"sublet.example/sublet/client/session"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/mono"
)

// specLife is the oldest that a spec may be when it is sent. It holds the pod's Secrets and ConfigMaps, and stands
// for the check of its NetworkPolicies.
const specLife = 2 * time.Second

// virtualKind is the [kind] of the virtual Node's pods, whose kubelet the adapter is.
type virtualKind struct{ *core }

func (c virtualKind) takeRoom(now mono.Time, l ledger, p *pod, node *session.Node) {
	if now.Sub(p.builtAt) > specLife {
		c.rebuild(now, p, node)
	} else {
		c.start(now, l, p, node)
	}
}

func (virtualKind) chargeOf(p *pod) charge {
	if p.stage.live() {
		return charge{room: p.spec.Request}
	}
	return charge{}
}

func (virtualKind) mustStop(_ mono.Time, p *pod) bool { return p.abandoned() || p.forbidden != "" }
func (virtualKind) mayShowRunning(p *pod) bool        { return p.stage == running }
func (virtualKind) reviewed(*pod)                     {}

func (c virtualKind) retry(now mono.Time, p *pod, why container.Refusal) {
	if why == container.NotAllowed && c.rejectIfHopeless(now, p) {
		return
	}
	p.stage = queued
	c.lines.putBack(p)
}

func (c virtualKind) reminded(now mono.Time, p *pod) {
	if p.turn != nil && p.turn.until <= now {
		c.endTurn(now, p)
	}
}

// endTurn frees any room that is kept for a pod, which gets precedence instead.
func (c *core) endTurn(now mono.Time, p *pod) {
	if p != nil && p.turn != nil && !p.turn.room.IsZero() {
		c.letGo(now, p.turn)
		c.precedence.add(p)
		c.touch(p.uid)
	}
}

// prepared puts a bound pod in line.
func (c *core) prepared(now mono.Time, id uid, spec *container.Spec, only grant.Arch) {
	if f, ok := c.fateOf(id); ok && f.stage == unprepared {
		p := c.pods[id]
		c.precedence.remove(p)
		p.spec, p.builtAt, p.only, p.stage = spec, now, only, queued
		if p.turn != nil {
			c.letGo(now, p.turn)
			p.turn = nil
			c.lines.putBack(p)
		} else {
			c.lines.add(p)
		}
		c.remind(now, p)
	}
}

// respecified has a pod that waits prepared again, since its size or its image has changed.
func (c *core) respecified(id uid) {
	if p := c.pods[id]; p != nil && p.stage == queued {
		c.lines.remove(p)
		p.stage, p.spec, p.aside = unprepared, nil, false
		c.precedence.add(p)
	}
}

// reject ends a pod that can't be prepared.
func (c *core) reject(now mono.Time, id uid, why string) {
	if f, ok := c.fateOf(id); ok && f.stage == unprepared {
		c.finish(now, c.pods[id], fate{stage: rejected, end: container.End{Detail: why}})
	}
}

// rebuild keeps the pod's room meanwhile. Or it would go to a lesser pod whose spec is fresh, or have every pod in line built again.
func (c *core) rebuild(now mono.Time, p *pod, node *session.Node) {
	p.turn = &turn{node: node, room: p.spec.Request, until: now.Add(remarkAfter)}
	p.stage, p.spec = unprepared, nil
	c.lines.keep(now, node, p.turn.room)
	c.remind(now, p)
	c.touch(p.uid)
}

package adapter

import (
	"time"

	"sublet.example/sublet/client/session"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/batch/placement"
	"sublet.example/sublet/mono"
)

// lines is the waiting pods of both kinds, and the room that is kept for those whose turn has come.
type lines struct {
	*placement.Placer[*pod]
	nodes    []*session.Node         // By index. One that was not heard of yet is nil.
	epochs   []grant.Epoch           // Of each node's link.
	kept     map[int]grant.Resources // By the node's index: room for pods that are out of line for a moment.
	allKept  grant.Resources
	programs programs
}

func newLines() *lines {
	l := &lines{Placer: placement.New[*pod](), kept: map[int]grant.Resources{}, programs: programs{}}
	l.ConstraintOf = l.programs.laneOf
	return l
}

func (p *pod) runsOn(arch grant.Arch) bool { return p.only == grant.UnknownArch || p.only == arch }

func (p *pod) constraint() placement.Constraint {
	if p.lent != nil {
		return placement.Constraint{Filter: &p.lent.class.filter}
	}
	return placement.Constraint{Needs: session.Needs{Arch: p.only}}
}

func (p *pod) shape() placement.Shape {
	shape := placement.ShapeOf(p.spec)
	shape.Team = p.team
	return shape
}

func (l *lines) add(p *pod) { l.Add(&p.ticket, p, p.shape()) }

// putBack puts a pod that was refused ahead of the others of its shape.
func (l *lines) putBack(p *pod) { l.Return(&p.ticket, p, p.shape()) }

func (l *lines) remove(p *pod) { l.Remove(&p.ticket) }

func (l *lines) free(n *session.Node) grant.Resources { return n.Free().Beyond(l.kept[n.Index]) }

// canKeep reports whether a node still has all the room that is kept on it, which it may not once its grant has fallen.
func (l *lines) canKeep(n *session.Node) bool {
	return n.Grant.Allocated.Add(l.kept[n.Index]).Fits(n.Grant.Target)
}

// keep sets room aside on a node, whatever news of that node comes, until it is let go.
func (l *lines) keep(now mono.Time, n *session.Node, room grant.Resources) {
	l.kept[n.Index], l.allKept = l.kept[n.Index].Add(room), l.allKept.Add(room)
	l.setNode(now, n)
}

func (l *lines) letGo(now mono.Time, n *session.Node, room grant.Resources) {
	l.allKept = l.allKept.Sub(room)
	if l.kept[n.Index] = l.kept[n.Index].Sub(room); l.kept[n.Index].IsZero() {
		delete(l.kept, n.Index)
	}
	l.setNode(now, n)
}

func (l *lines) setNode(now mono.Time, n *session.Node) {
	for len(l.nodes) <= n.Index {
		l.nodes, l.epochs = append(l.nodes, nil), append(l.epochs, 0)
	}
	l.nodes[n.Index] = n
	l.SetNode(now, n.Index, placement.RoomOn(n, l.free(n)))
	if link := n.Grant.Version.Epoch; link != l.epochs[n.Index] { // Its agent may have been upgraded, or be another machine's.
		l.epochs[n.Index] = link
		l.ReconsiderNode(n.Index)
	}
}

// next takes a pod out of line, and returns it with its node.
func (l *lines) next(now mono.Time) (p *pod, node int, ok bool) {
	for {
		p, node, ok = l.Next(now)
		if !ok || !l.divertForPages(now, p, l.nodes[node]) {
			return p, node, ok
		}
	}
}

// nodeOf returns the node that this session last sent a pod to, or nil.
func (l *lines) nodeOf(p *pod) *session.Node {
	if p.attempts == 0 {
		return nil
	}
	return l.nodes[p.nodeIndex]
}

func (l *lines) ended(now mono.Time, p *pod, ran time.Duration, why container.Reason) {
	l.Ended(now, p.nodeIndex, p.shape(), ran, why)
}

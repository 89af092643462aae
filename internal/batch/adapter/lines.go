package adapter

import (
	"time"

	"sublet.example/sublet/client/session"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/batch/placement"
	"sublet.example/sublet/mono"
)

const arches = grant.ARM64 + 1

// lines has a line of pods for the nodes of each architecture. A pod that may run on any stands in all of them, so
// each node sees every pod that it could take, in their true order.
type lines struct {
	placers [arches]*placement.Placer[*pod]
	archOf  []grant.Arch    // By the node's index.
	nodes   []*session.Node // The same. One that was not heard of yet is nil.
	turn    grant.Arch
	kept    map[int]grant.Resources // By the node's index: room for pods that are out of line for a moment.
	allKept grant.Resources
}

func newLines() *lines {
	l := &lines{kept: map[int]grant.Resources{}}
	for arch := range l.placers {
		l.placers[arch] = placement.New[*pod]()
	}
	return l
}

func (p *pod) runsOn(arch grant.Arch) bool { return p.only == grant.UnknownArch || p.only == arch }

func (l *lines) add(p *pod) {
	for arch := range arches {
		if p.runsOn(arch) {
			l.placers[arch].Add(&p.tickets[arch], p, placement.ShapeOf(p.spec))
		}
	}
}

// putBack puts a pod that was refused ahead of the others of its shape.
func (l *lines) putBack(p *pod) {
	for arch := range arches {
		if p.runsOn(arch) {
			l.placers[arch].Return(&p.tickets[arch], p, placement.ShapeOf(p.spec))
		}
	}
}

func (l *lines) remove(p *pod) {
	for arch, placer := range l.placers {
		placer.Remove(&p.tickets[arch])
	}
}

func (l *lines) free(n *session.Node) grant.Resources { return n.Free().Beyond(l.kept[n.Index]) }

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
	for len(l.archOf) <= n.Index {
		l.archOf, l.nodes = append(l.archOf, n.Grant.Arch), append(l.nodes, nil)
	}
	l.nodes[n.Index] = n
	if was := l.archOf[n.Index]; was != n.Grant.Arch { // Its agent was upgraded, or another machine has its name.
		l.placers[was].SetNode(now, n.Index, placement.Room{})
		l.archOf[n.Index] = n.Grant.Arch
	}
	l.placers[n.Grant.Arch].SetNode(now, n.Index, placement.Room{Free: l.free(n), Target: n.Grant.Target, Outlook: n.Grant.Outlook})
}

// next takes a pod out of every line, and returns it with its node. The architectures take turns.
func (l *lines) next(now mono.Time) (p *pod, node int, ok bool) {
	for range arches {
		l.turn = (l.turn + 1) % arches
		if p, node, ok = l.placers[l.turn].Next(now); ok {
			l.remove(p)
			return p, node, true
		}
	}
	return nil, 0, false
}

func (l *lines) ended(now mono.Time, p *pod, ran time.Duration, why container.Reason) {
	l.placers[l.archOf[p.nodeIndex]].Ended(now, p.nodeIndex, placement.ShapeOf(p.spec), ran, why)
}

package main

import (
	"fmt"
	"slices"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/lab/judge/history"
)

// never is the time of what did not happen in the history.
const never = history.Forever

type window struct{ from, until time.Duration }

func (w window) has(at time.Duration) bool { return w.from <= at && at < w.until }

// record is what a history says of one group in one window. It is a [history.Player], and has no lock: a history plays
// the scheduler's events on one goroutine and each node's on one, and they write different fields.
type record struct {
	window
	run      *history.Run
	capacity grant.Resources
	first    int // The number of nodes[0] in the fleet.
	nodes    []*node

	attempts map[container.ID]*attempt // Of the whole fleet, since killed work may start again anywhere.
	latest   map[string]*attempt       // By task.
}

// attempt is one container as the scheduler saw it.
type attempt struct {
	requested, acknowledged, settled time.Duration
	next                             *attempt // Of the same task.
}

type node struct {
	window
	idle, used, offer series
	held              series // By the scheduler.
	kills             []kill
	orders            map[container.ID]time.Duration
}

type kill struct {
	id         container.ID
	died, gone time.Duration
}

func newRecord(run *history.Run, group string, w window) (*record, error) {
	r := &record{window: w, run: run, attempts: map[container.ID]*attempt{}, latest: map[string]*attempt{}}
	for _, g := range run.Groups {
		if g.Name != group {
			r.first += g.Nodes
			continue
		}
		r.capacity = g.Capacity
		for range g.Nodes {
			r.nodes = append(r.nodes, &node{window: w, orders: map[container.ID]time.Duration{}})
		}
		return r, nil
	}
	return nil, fmt.Errorf("the run has no group %q", group)
}

func (r *record) Advance(time.Duration) {}
func (r *record) Fault(history.Fault)   {}

// node returns nil for one of another group.
func (r *record) node(number int) *node {
	if i := number - r.first; i >= 0 && i < len(r.nodes) {
		return r.nodes[i]
	}
	return nil
}

func (r *record) Node(number int) history.NodeSink {
	if n := r.node(number); n != nil {
		return n
	}
	return history.Discard{}
}

func (r *record) Fleet(e *history.Event) {
	switch a := r.attempts[e.ID]; {
	case e.Kind == history.Held:
		if n := r.node(int(e.Node)); n != nil {
			n.held.add(e.At, e.Size)
		}
	case e.Kind == history.Requested && a == nil:
		a = &attempt{requested: e.At, acknowledged: never, settled: never}
		if before := r.latest[e.Task]; before != nil {
			before.next = a
		}
		r.attempts[e.ID], r.latest[e.Task] = a, a
	case e.Kind == history.Answered && a != nil && e.Outcome == api.Acknowledged:
		a.acknowledged = min(a.acknowledged, e.At)
	case e.Kind == history.Settled && a != nil:
		a.settled = min(a.settled, e.At)
	}
}

// Step dates a step from its start, as the report does.
func (n *node) Step(s *history.Step) {
	if began := s.At - history.StepLength; began < n.until {
		n.idle.add(began, s.Idle)
		n.used.add(began, s.Batch)
	}
}

func (n *node) Event(e *history.Event) {
	switch {
	case e.Kind == history.Reported:
		n.offer.add(e.At, e.Size)
	case e.Kind == history.Ordered && n.has(e.At):
		if _, again := n.orders[e.ID]; !again {
			n.orders[e.ID] = e.At
		}
	case e.Kind == history.Died && e.Reason.Kill() && n.has(e.At):
		n.kills = append(n.kills, kill{e.ID, e.At, never})
	case e.Kind == history.Gone:
		if i := slices.IndexFunc(n.kills, func(k kill) bool { return k.id == e.ID }); i >= 0 {
			n.kills[i].gone = e.At
		}
	}
}

// seen returns when the scheduler learned of a kill.
func (r *record) seen(k kill) time.Duration {
	if a := r.attempts[k.id]; a != nil {
		return a.settled
	}
	return never
}

// again returns when a killed container's task was next acknowledged, after any refusals.
func (r *record) again(k kill) time.Duration {
	for a := r.attempts[k.id]; a != nil && a.next != nil; a = a.next {
		if a.next.acknowledged != never {
			return a.next.acknowledged
		}
	}
	return never
}

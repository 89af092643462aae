package ledger

import (
	"cmp"
	"slices"
	"strings"
	"unique"

	"sublet.example/sublet/api"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
)

// Cluster returns the id of this history of the ledger.
func (l *Ledger) Cluster() grant.ClusterID { return l.head.Cluster }

// Now returns the ledger's clock.
func (l *Ledger) Now() api.Stamp { return l.head.Now }

// Size returns how many nodes that are not lost, and how many records, the ledger holds.
func (l *Ledger) Size() (nodes, records int) { return len(l.byName), l.byID.size() }

// Node returns a node's newest link, unless it is lost.
func (l *Ledger) Node(name string) (Node, bool) {
	s, ok := l.byName[name]
	if !ok {
		return Node{}, false
	}
	return l.nodes.at(s).Node, true
}

// Missing returns how many nodes have no link, of those that had one within [KeepLost].
func (l *Ledger) Missing() int { return len(l.byName) - len(l.byEpoch) + len(l.lost) }

// Missing returns the first limit nodes without a link whose names have a prefix and come after another name,
// and whether there are more.
func (s *Snapshot) Missing(prefix, after string, limit int) (page []Node, more bool) {
	for n := range s.Nodes() {
		if n.Broker == 0 && n.Name > after && strings.HasPrefix(n.Name, prefix) {
			page = append(page, n)
		}
	}
	slices.SortFunc(page, func(a, b Node) int { return cmp.Compare(a.Name, b.Name) })
	return page[:min(len(page), limit)], len(page) > limit
}

// Owner returns the broker that holds a node's open link.
func (l *Ledger) Owner(node string) (api.Broker, bool) {
	n, _ := l.Node(node)
	if b := l.broker(n.Broker); b != nil {
		return b.Broker, true
	}
	return api.Broker{}, false
}

// Opened returns what the scheduler of a new session must know. It reports false if the snapshot is from before
// the session was opened: take another once the member has applied more. Any later snapshot will do, because the
// older sessions can add no intent.
func (s *Snapshot) Opened(session api.Session) (api.Opened, bool) {
	i := s.Head.findPool(session.Pool)
	if i < 0 || session.Cluster != s.Head.Cluster || s.Head.Pools[i].Session < session.Number {
		return api.Opened{}, false
	}
	p := s.Head.Pools[i]
	out := api.Opened{
		Session:   session,
		Stamp:     s.Head.Now,
		Brokers:   Directory(each(s.Head.Brokers, func(b *Broker) Peer { return Peer{Broker: b.Broker} })),
		Confirmed: grant.Cursor{Cluster: session.Cluster, Seq: p.Confirmed},
		Head:      grant.Cursor{Cluster: session.Cluster, Seq: p.Head},
	}
	for r := range s.records.all() {
		if r.state != 0 && !r.state.Final() && r.pool == i {
			out.Unfinished = append(out.Unfinished, r.public(s.Head.Pools))
		}
	}
	slices.SortFunc(out.Unfinished, func(a, b container.Record) int { return cmp.Compare(a.ID, b.ID) })
	return out, true
}

// Filter chooses records. A zero field matches everything.
type Filter struct {
	Pool, Node string
	States     []container.State
	Reason     container.Reason
	After      container.ID // Only ids above this one: the last of the previous page.
	Killed     bool         // Only ends that are a [container.Reason.Kill].
	Newest     bool         // Only final records, with each pool's latest first. After makes no sense with it.
}

// order is the order of f's list.
func (s *Snapshot) order(f Filter) func(a, b *record) int {
	if !f.Newest {
		return func(a, b *record) int { return cmp.Compare(a.id, b.id) }
	}
	age := func(r *record) uint64 { return s.Head.Pools[r.pool].Head - r.place }
	return func(a, b *record) int { return cmp.Or(cmp.Compare(age(a), age(b)), cmp.Compare(a.pool, b.pool)) }
}

// List returns the first limit records that match, in the order of their ids, and whether there are more.
// It reads every record once, and holds at most two pages.
func (s *Snapshot) List(f Filter, limit int) (page []container.Record, more bool) {
	pool, node, order := s.Head.findPool(f.Pool), unique.Make(f.Node), s.order(f)
	var best []*record
	cut := func() {
		slices.SortFunc(best, order)
		if len(best) > limit {
			best, more = best[:limit], true
		}
	}
	limit = max(1, limit)
	for r := range s.records.all() {
		switch {
		case r.state == 0, f.Pool != "" && r.pool != pool, f.Node != "" && r.node != node:
		case f.Reason != 0 && r.reason != f.Reason, len(f.States) > 0 && !slices.Contains(f.States, r.state):
		case f.Killed && !r.reason.Kill(), f.Newest && !r.state.Final():
		case r.id <= f.After, more && order(r, best[limit-1]) > 0:
		default:
			if best = append(best, r); len(best) == 2*limit {
				cut()
			}
		}
	}
	cut()
	return each(best, func(r **record) container.Record { return (*r).public(s.Head.Pools) }), more
}

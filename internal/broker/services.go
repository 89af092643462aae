package broker

import (
	"slices"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/broker/policy"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/service"
	"sublet.example/sublet/mono"
)

// roster is what a link's node has said of its services, and has been told of them. The node enforces their terms.
type roster struct {
	listed   bool           // The node has sent a list. One of 0.5.0 sends none.
	services []link.Service // Never changed in place.
	briefs   []link.Brief   // Likewise.
	learns   bool           // That its pool learns.
	unsent   bool           // The next Order must carry briefs.
}

// list takes a node's services. Its first list is always answered, since the node may hold the briefs of an earlier link.
func (c *Core) list(now mono.Time, l *Link, services []link.Service) {
	r := &l.roster
	r.services, r.listed, r.unsent = services, true, r.unsent || !r.listed
	c.brief(now, l)
}

// brief owes a link an Order if the policy, or a record, says something new of its services.
func (c *Core) brief(now mono.Time, l *Link) {
	r, next, learns := &l.roster, c.briefs[:0], l.pool.policy.Learns()
	for i := range r.services {
		v := &r.services[i]
		b := link.Brief{Name: v.Name, Terms: c.policy.Service(v.Name, c.wall)}
		if b.Terms.Over(v.Terms).InPool(learns).Surge.Kind == service.Learned {
			c.records.merge(now, v.Name, v.Record)
			b.Record = c.records.of(now, v.Name)
		}
		if b != (link.Brief{Name: v.Name}) {
			next = append(next, b)
		}
	}
	if c.briefs = next; r.listed && (learns != r.learns || !slices.Equal(next, r.briefs)) {
		r.briefs, r.learns, r.unsent = slices.Clone(next), learns, true
		c.owe(l)
	}
}

// briefAll follows a change of the policy, or the end of a pause.
func (c *Core) briefAll(now mono.Time) {
	c.paused = c.policy.Paused(c.wall)
	for _, l := range c.links {
		c.brief(now, l)
	}
}

// fill puts the briefs in an Order, if they are due.
func (r *roster) fill(o *link.Order) {
	if o.Briefed, o.Briefs, o.PoolLearns = r.unsent, nil, false; r.unsent {
		o.Briefs, o.PoolLearns, r.unsent = r.briefs, r.learns, false
	}
}

// Roster is the services of one serving link.
type Roster struct {
	Node, Pool string
	Listed     bool           // False for an agent of 0.5.0.
	Services   []link.Service // They must not be changed.
	Shared     bool           // The node has containers.
	Batch      grant.Resources
}

// Rosters returns those of every node that this broker holds, in no useful order. They stay good after further events.
func (c *Core) Rosters() []Roster {
	all := make([]Roster, 0, len(c.byNode))
	for _, l := range c.links {
		if l.phase == serving {
			all = append(all, Roster{l.hello.Node, l.pool.name, l.roster.listed, l.roster.services, len(l.tenants) > 0, l.usage.Batch})
		}
	}
	return all
}

// closedBy reports whether a policy lends nothing beside one of the services at a time.
func (r *roster) closedBy(p *policy.Policy, at time.Time) bool {
	return slices.ContainsFunc(r.services, func(s link.Service) bool { return p.Service(s.Name, at).Closes() })
}

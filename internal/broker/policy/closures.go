package policy

import (
	"maps"
	"slices"
	"time"

	"sublet.example/sublet/internal/ledger"
)

// With returns p together with the closures that commands have set.
func (p *Policy) With(closures []ledger.Closure) *Policy {
	next := &Policy{nodes: make(map[string]NodeRule, len(p.nodes)+len(closures)), services: p.services, pauses: map[string]int64{}}
	maps.Copy(next.nodes, p.nodes)
	for _, pool := range p.pools {
		next.pools = append(next.pools, new(*pool))
	}
	for _, c := range closures {
		if c.Kind == ledger.ServicePause {
			next.pauses[c.Name] = c.DrainBy
			continue
		}
		if c.Kind == ledger.NodeCordon {
			rule := NodeRule{Cordon: true, Reason: c.Reason, DrainBy: next.nodes[c.Name].DrainBy}
			if c.DrainBy != 0 {
				rule.DrainBy = time.Unix(c.DrainBy, 0)
			}
			next.nodes[c.Name] = rule
			continue
		}
		for _, pool := range next.pools {
			switch at := time.Unix(c.UnixTime, 0); {
			case c.Kind != ledger.FleetStop && c.Name != pool.Name:
			case c.Kind == ledger.PoolCordon:
				pool.standing.Cordon = true
			case pool.stoppedAt.IsZero() || at.Before(pool.stoppedAt):
				pool.stoppedAt = at
			}
		}
	}
	return next
}

// Closures lists what the document itself closes. The document must have passed Check.
func (d *Document) Closures() (all []ledger.Closure) {
	add := func(set bool, kind ledger.ClosureKind, name string) {
		if set {
			all = append(all, ledger.Closure{ClosureKey: ledger.ClosureKey{Kind: kind, Name: name}})
		}
	}
	add(d.Stop, ledger.FleetStop, "")
	for _, p := range d.Pools {
		add(p.Stop, ledger.PoolStop, p.Name)
		add(p.Cordon, ledger.PoolCordon, p.Name)
	}
	for _, n := range d.Nodes {
		c := ledger.Closure{ClosureKey: ledger.ClosureKey{Kind: ledger.NodeCordon, Name: n.Name}, Reason: n.Reason}
		if by, err := parseInstant(n.DrainBy); err == nil {
			c.DrainBy = by.Unix()
		}
		all = append(all, c)
	}
	return all
}

// NewDrains returns the deadlines, by node, that next sets and d does not. Both must have passed Check.
func (d *Document) NewDrains(next *Document) map[string]int64 {
	by := map[string]int64{}
	for _, c := range next.Closures() {
		if c.DrainBy != 0 {
			by[c.Name] = c.DrainBy
		}
	}
	for _, c := range d.Closures() {
		if c.Kind == ledger.NodeCordon && by[c.Name] == c.DrainBy {
			delete(by, c.Name)
		}
	}
	return by
}

// Lift takes closures out of the document.
func (d *Document) Lift(closures []ledger.Closure) {
	nodes := map[string]bool{}
	for _, c := range closures {
		if nodes[c.Name] = nodes[c.Name] || c.Kind == ledger.NodeCordon; c.Kind != ledger.NodeCordon {
			d.resetSwitch(c.ClosureKey)
		}
	}
	d.Nodes = slices.DeleteFunc(d.Nodes, func(n NodeDoc) bool { return nodes[n.Name] })
}

func (d *Document) resetSwitch(k ledger.ClosureKey) {
	switch listed := slices.ContainsFunc(d.Pools, func(p PoolDoc) bool { return p.Name == k.Name }); {
	case k.Kind == ledger.FleetStop:
		d.Stop = false
	case !listed:
	case k.Kind == ledger.PoolStop:
		d.Pool(k.Name).Stop = false
	default:
		d.Pool(k.Name).Cordon = false
	}
}

// Describe names a closure for people.
func Describe(c ledger.Closure) string {
	switch {
	case c.Kind == ledger.FleetStop:
		return "the fleet's stop switch"
	case c.Kind == ledger.PoolStop:
		return "the stop switch of pool " + c.Name
	case c.Kind == ledger.PoolCordon:
		return "the cordon of pool " + c.Name
	case c.Kind == ledger.ServicePause:
		return "the pause of service " + c.Name + " until " + time.Unix(c.DrainBy, 0).UTC().Format(time.RFC3339)
	case c.DrainBy != 0:
		return "the drain of " + c.Name
	}
	return "the cordon of " + c.Name
}

// Lifted lists what d closes and next would lift or put off. An edit of an old copy, or a rollback, would otherwise
// undo it unseen.
func (d *Document) Lifted(next *Document) (lifted []string) {
	kept := map[ledger.ClosureKey]int64{}
	for _, c := range next.Closures() {
		kept[c.ClosureKey] = c.DrainBy
	}
	for _, c := range d.Closures() {
		if by, ok := kept[c.ClosureKey]; !ok || c.DrainBy != 0 && by != c.DrainBy {
			lifted = append(lifted, Describe(c))
		}
	}
	return lifted
}

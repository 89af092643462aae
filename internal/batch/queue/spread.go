package queue

import (
	"maps"
	"slices"
	"time"

	"sublet.example/sublet/client/session"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/batch/placement"
	"sublet.example/sublet/mono"
)

// zoneLists holds for a second, by selector, the zones in which some selected node lends. Each is given as a selector.
type zoneLists struct {
	at         mono.Time
	bySelector map[grant.Labels][]grant.Labels
}

func (z *zoneLists) of(now mono.Time, nodes []*session.Node, selector map[string]string) []grant.Labels {
	if z.bySelector == nil || now.Sub(z.at) >= time.Second {
		z.at, z.bySelector = now, map[grant.Labels][]grant.Labels{}
	}
	selected := grant.LabelsOf(selector)
	list, known := z.bySelector[selected]
	if known {
		return list
	}
	zones := map[string]bool{}
	for _, n := range nodes {
		if !n.Grant.Target.IsZero() && n.Grant.Labels.Include(selected) {
			zones[n.Grant.Labels.Get(grant.ZoneLabel)] = true
		}
	}
	delete(zones, "")
	for _, zone := range slices.Sorted(maps.Keys(zones)) {
		narrowed := map[string]string{grant.ZoneLabel: zone}
		maps.Copy(narrowed, selector)
		list = append(list, grant.LabelsOf(narrowed))
	}
	z.bySelector[selected] = list
	return list
}

// nodeInTurn returns a node in the zone whose turn a task is, or the chosen one if that zone has no room. The turn goes by the
// task's id, and a job's ids are consecutive, so it needs no count and outlasts a takeover.
func (c *Core) nodeInTurn(now mono.Time, t *task, selector map[string]string, whole placement.Constraint, chosen *session.Node) *session.Node {
	zones := c.zones.of(now, c.session.Nodes(), selector)
	if len(zones) == 0 {
		return chosen
	}
	whole.Labels = zones[t.id%TaskID(len(zones))]
	if chosen.Meets(whole.Needs) {
		return chosen
	}
	node := whole.Find(now, &c.finder, c.session.Nodes(), t.shape.Request, c.room)
	if node == nil {
		return chosen
	}
	c.Changed(now, chosen)
	return node
}

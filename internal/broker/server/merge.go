package server

import (
	"maps"
	"slices"

	"sublet.example/sublet/api"
	"sublet.example/sublet/grant"
)

// merger joins the feeds of several brokers into one. While a node moves, two brokers speak of it, in any order.
type merger struct {
	// beat is the stamp, the session and the total, as the local broker last gave them. It has no name here. The others
	// may be in another cluster for a moment, whose numbers don't compare.
	beat  api.Feed
	nodes map[string]source
}

// source is where a node's newest grant came from.
type source struct {
	broker  string
	version grant.Version
}

// add returns what is news in one broker's message.
func (m *merger) add(broker string, in api.Feed) api.Feed {
	if broker == "" {
		m.beat = api.Feed{Stamp: in.Stamp, Session: in.Session, Total: in.Total}
	}
	out := m.beat
	for _, g := range in.Grants {
		if !m.nodes[g.Node].version.After(g.Version) {
			m.nodes[g.Node] = source{broker, g.Version}
			out.Grants = append(out.Grants, g)
		}
	}
	for _, gone := range in.Gone {
		if held, ok := m.nodes[gone.Node]; ok && held.version.Epoch <= gone.Epoch {
			delete(m.nodes, gone.Node)
			out.Gone = append(out.Gone, api.Gone{Node: gone.Node, Epoch: held.version.Epoch})
		}
	}
	return out
}

// lose closes the grants of a broker whose feed has ended or fallen silent.
func (m *merger) lose(broker string) api.Feed {
	var gone []api.Gone
	for _, node := range slices.Sorted(maps.Keys(m.nodes)) {
		if held := m.nodes[node]; held.broker == broker {
			gone = append(gone, api.Gone{Node: node, Epoch: held.version.Epoch})
		}
	}
	return m.add(broker, api.Feed{Gone: gone})
}

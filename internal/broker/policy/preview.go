package policy

import (
	"iter"
	"time"

	"sublet.example/sublet/grant"
)

// Node is what a preview needs to know of a node.
type Node struct {
	Name, Pool                         string
	Labels                             map[string]string
	Pools                              []string // As for [Pool.Admits].
	Unproven                           bool     // As in [NodeRule], for as long as it stays in its pool.
	Refused                            bool     // The policy lends nothing beside one of its services.
	Capacity, Offer, Target, Allocated grant.Resources
}

// Impact is what a policy would do to one of its pools. Impacts from several brokers add up.
type Impact struct {
	Pool          string
	Nodes         int
	Joining       int             // Nodes that are in another pool now.
	Lowered       int             // Nodes whose target would fall.
	Before, After grant.Resources // The sum of these nodes' targets, now and once growth has caught up.
	Evicting      int             // Nodes that would get a deadline to shed work.
	Evicted       grant.Resources // The least that they would kill, unless it ends by itself first.
	Barred        int             // Nodes that may not join it, and so would lend nothing.
}

// Add adds another broker's share of the same pool.
func (i *Impact) Add(o Impact) {
	i.Nodes += o.Nodes
	i.Joining += o.Joining
	i.Lowered += o.Lowered
	i.Evicting += o.Evicting
	i.Barred += o.Barred
	i.Before, i.After, i.Evicted = i.Before.Add(o.Before), i.After.Add(o.After), i.Evicted.Add(o.Evicted)
}

// Preview returns what p would do to the nodes at a time, for each of p's pools in order. It changes nothing.
func (p *Policy) Preview(at time.Time, nodes iter.Seq[Node]) []Impact {
	impacts := make([]Impact, len(p.pools))
	rules, index := make([]Rules, len(p.pools)), map[*Pool]int{}
	for i, pool := range p.pools {
		impacts[i].Pool, rules[i], index[pool] = pool.Name, pool.Rules(Onset{at, at}, at), i
	}
	for n := range nodes {
		i, rule := index[p.PoolOf(n.Labels)], p.Node(n.Name)
		rule.Unproven = n.Unproven && n.Pool == impacts[i].Pool
		if n.Refused {
			rule.DrainBy = at
		}
		one := Impact{Nodes: 1, Before: n.Target}
		one.After, _ = rules[i].Ceiling(rule, n.Capacity, n.Offer)
		if !p.pools[i].Admits(n.Pools) {
			one.Barred, one.After = 1, grant.Resources{}
		}
		if n.Pool != impacts[i].Pool {
			one.Joining = 1
		}
		if !one.Before.Fits(one.After) {
			one.Lowered = 1
		}
		if to, _, due := rules[i].Fit(rule, n.Capacity, n.Allocated); due {
			one.Evicting, one.Evicted = 1, n.Allocated.Beyond(to)
		}
		impacts[i].Add(one)
	}
	return impacts
}

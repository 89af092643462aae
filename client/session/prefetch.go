package session

import (
	"runtime"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
)

// In a large fleet, a grant or an end spends most of its time waiting for memory. Those waits overlap if a whole
// group is first looked up in one short loop. Nothing here changes the Core.

// groupLen is few enough that what they need stays in the cache.
const groupLen = 64

func (c *Core) prefetchGrants(group []grant.Grant) {
	nodes := make([]*Node, 0, groupLen)
	for i := range group {
		if n := c.byName[group[i].Node]; n != nil {
			nodes = append(nodes, n)
		}
	}
	prefetchNodes(nodes)
}

func (c *Core) prefetchEnds(group []container.Record) {
	nodes := make([]*Node, 0, groupLen)
	for i := range group {
		if e := c.held[group[i].ID]; e != nil {
			nodes = append(nodes, e.node)
		}
	}
	prefetchNodes(nodes)
}

func prefetchNodes(nodes []*Node) {
	var sum grant.MilliCPU
	for _, n := range nodes {
		sum += n.Grant.Target.CPU + n.Grant.Outlook.Minute.CPU + n.lowerTo.CPU // One from each line of the cache.
	}
	runtime.KeepAlive(sum)
}

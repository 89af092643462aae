package placement

import (
	"math/bits"

	"sublet.example/sublet/grant"
)

const (
	levels = 64
	// The first level of each resource. The last starts at about 1,900 cores and 7.5 TiB.
	cpuUnit    = grant.Core / 64
	memoryUnit = 64 * grant.MiB
	// maxProbes bounds the nodes that one search tries in the cells where only some nodes fit.
	maxProbes = 64
)

// level puts an amount on a scale with four steps to each doubling.
func level(units int64) int {
	if units < 4 {
		return int(units)
	}
	doublings := bits.Len64(uint64(units)) - 3
	return min(levels-1, 4*doublings+int(units>>doublings))
}

func levelsOf(r grant.Resources) (cpu, memory int) {
	return level(int64(r.CPU / cpuUnit)), level(int64(r.Memory / memoryUnit))
}

// cell holds the nodes with about the same free room.
type cell struct {
	nodes       []*node
	cpu, memory int // Its levels.
}

// index is a grid of the nodes with free room, by level of CPU and of memory. An update is a few writes, and a
// search skips empty cells with one bitmap for the rows and one in each row.
type index struct {
	cells [levels][levels]cell
	row   [levels]uint64 // Bit m of row[c] says that cells[c][m] holds nodes.
	rows  uint64         // Bit c says that row[c] is not zero.
	turn  int            // Moves the start of each search, so that none keeps missing the same node.
}

func (x *index) update(n *node) {
	free := n.plain()
	if free.CPU <= 0 || free.Memory <= 0 {
		x.remove(n)
		return
	}
	cpu, memory := levelsOf(free)
	c := &x.cells[cpu][memory]
	if n.cell == c {
		return
	}
	x.remove(n)
	n.cell, n.position = c, len(c.nodes)
	c.nodes, c.cpu, c.memory = append(c.nodes, n), cpu, memory
	x.row[cpu] |= 1 << memory
	x.rows |= 1 << cpu
}

func (x *index) remove(n *node) {
	c := n.cell
	if c == nil {
		return
	}
	n.cell, c.nodes = nil, swapOut(c.nodes, n)
	if len(c.nodes) == 0 {
		if x.row[c.cpu] &^= 1 << c.memory; x.row[c.cpu] == 0 {
			x.rows &^= 1 << c.cpu
		}
	}
}

// roomiest fills found with nodes that fit a request, from the cell with room for the most copies of it.
// It may miss a node that has less than a fifth to spare, if many like it don't fit.
func (x *index) roomiest(request grant.Resources, found []*node) []*node {
	cpu, memory := levelsOf(request)
	x.turn += maxProbes - 3 // Odd, and less than one search covers.
	var best *cell
	spare := 0 // In levels, of the scarcer resource.
	for rows := x.rows >> cpu << cpu; rows != 0; {
		c := bits.Len64(rows) - 1
		rows &^= 1 << c
		if c-cpu <= spare {
			break
		}
		if m := bits.Len64(x.row[c]) - 1; min(c-cpu, m-memory) > spare {
			best, spare = &x.cells[c][m], min(c-cpu, m-memory)
		}
	}
	if best != nil {
		return x.probe(best, request, found)
	}
	// Only cells on the request's own levels are left.
	for rows := x.rows >> cpu << cpu; rows != 0; rows &= rows - 1 {
		c := bits.TrailingZeros64(rows)
		for row := x.row[c] >> memory << memory; row != 0; row &= row - 1 {
			if found = x.probe(&x.cells[c][bits.TrailingZeros64(row)], request, found); len(found) > 0 {
				return found
			}
		}
	}
	return found
}

func (x *index) probe(c *cell, request grant.Resources, found []*node) []*node {
	i := x.turn % len(c.nodes)
	for range min(len(c.nodes), maxProbes) {
		if n := c.nodes[i]; request.Fits(n.plain()) {
			if found = append(found, n); len(found) == cap(found) {
				break
			}
		}
		if i++; i == len(c.nodes) {
			i = 0
		}
	}
	return found
}

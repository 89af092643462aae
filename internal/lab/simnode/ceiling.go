package simnode

import (
	"slices"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/lab/scenario"
)

// Ceiling is the model's ceiling for one step of a node of a group, given each of its services' demand in cores and
// the memory that they leave. It is for real nodes, which can't show one.
func (f *Fleet) Ceiling(group int, cores []float64, free grant.Bytes) grant.MilliCPU {
	g := &f.groups[group]
	d := g.atBest()
	var placed []kind
	for i, c := range cores {
		if c > 0 {
			d.add(&g.kinds[i], c)
			placed = append(placed, g.kinds[i])
		}
	}
	return milli(min(harmless(&d, placed, 12), float64(free)/f.bytesPerCore))
}

// atBest returns no demand, on a node of the group whose ushers work.
func (g *group) atBest() demand {
	return demand{cores: g.Capacity.CPU.Cores(), fetched: g.Ushers == scenario.UshersAll}
}

// harmless returns the most batch CPU beside which one step keeps each of the kinds within its target.
func harmless(d *demand, kinds []kind, halvings int) float64 {
	holds := func(batch float64) bool {
		q := d.queue(batch)
		for i := range kinds {
			if l := q.latency(&kinds[i]); l.misses(kinds[i].target) {
				return false
			}
		}
		return true
	}
	low, high := 0.0, d.room()
	if holds(high) {
		return high
	}
	for range halvings {
		if middle := (low + high) / 2; holds(middle) {
			low = middle
		} else {
			high = middle
		}
	}
	if low == 0 {
		return 0
	}
	return (low + high) / 2
}

// ceilingTable is harmless for a group whose services are all of one kind, by the sum of their demands.
type ceilingTable struct {
	perCore float64
	batch   [1024 + 1]float32
}

// newCeilingTable returns nil if the kinds differ.
func newCeilingTable(empty demand, kinds []kind) *ceilingTable {
	if len(slices.Compact(slices.Clone(kinds))) != 1 {
		return nil
	}
	t := new(ceilingTable)
	t.perCore = float64(len(t.batch)-1) / empty.cores
	for i := range t.batch {
		d := empty
		d.add(&kinds[0], float64(i)/t.perCore)
		t.batch[i] = float32(harmless(&d, kinds[:1], 14))
	}
	return t
}

func (t *ceilingTable) at(sum float64) float64 {
	x := sum * t.perCore
	i := int(x)
	if i >= len(t.batch)-1 {
		return 0
	}
	return between(float64(t.batch[i]), float64(t.batch[i+1]), x-float64(i))
}

package machine

import "slices"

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
func newCeilingTable(cores float64, kinds []kind) *ceilingTable {
	if len(slices.Compact(slices.Clone(kinds))) != 1 {
		return nil
	}
	t := new(ceilingTable)
	t.perCore = float64(len(t.batch)-1) / cores
	for i := range t.batch {
		d := demand{cores: cores}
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

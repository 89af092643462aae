package placement

import "testing"

func TestOverdueTasksKeepAtMostHalfOfTheNodes(t *testing.T) {
	for nodes, want := range map[int]int{1: 1, 2: 1, 3: 1, 4: 2, 9: 4} {
		r := newRig()
		for range 1000 {
			r.add("large", Shape{Request: size(8, 8), Priority: 1})
			r.add("small", Shape{Request: size(1, 1)})
		}
		for node := range nodes {
			r.room(node, size(7, 7), size(8, 8))
		}
		if r.drain(); len(r.claimed) != want {
			t.Errorf("%d of %d nodes are kept; want %d", len(r.claimed), nodes, want)
		}
	}
}

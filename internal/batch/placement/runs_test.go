package placement

import (
	"slices"
	"testing"
)

func TestOnlyAPoolThatStaysBehindGivesANodeSeveralTasksInARow(t *testing.T) {
	r := newRig()
	for node := range 100 {
		r.room(node, size(20, 20), size(20, 20))
	}
	place := func(tasks int) (nodesUsed int) {
		var nodes []int
		for range tasks {
			_, node, _ := r.Next(r.now)
			nodes = append(nodes, node)
		}
		return len(slices.Compact(nodes))
	}
	add := func(tasks int) {
		for range tasks {
			r.add("", Shape{Request: size(1, 1)})
		}
	}
	add(100)
	if got := place(32); got != 32 {
		t.Errorf("a burst of 32 went to %d nodes", got)
	}
	r.now = r.now.Add(behindAfter)
	if got := place(32); got != 32/longestRun {
		t.Errorf("once behind, 32 went to %d nodes", got)
	}
	r.drain()
	add(16)
	if got := place(16); got != 16 {
		t.Errorf("after catching up, 16 went to %d nodes", got)
	}
}

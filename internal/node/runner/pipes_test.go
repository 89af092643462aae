//go:build linux

package runner

import (
	"maps"
	"slices"
	"testing"
)

func TestNoLeftoverIsKilledWhileItMayBeWaitingForAnother(t *testing.T) {
	const helper, worker, filter, subshell, last = 1, 2, 3, 4, 5
	pipe := func(reader int, writers ...int) *pipeEnds { return &pipeEnds{readers: []int{reader}, writers: writers} }
	for name, story := range map[string]struct {
		pipes   map[string]*pipeEnds
		parents map[int]int
		first   []int
	}{
		"a subshell waits for its filter": {
			map[string]*pipeEnds{"in": pipe(filter, helper), "out": pipe(last, subshell)}, map[int]int{filter: subshell}, []int{helper},
		},
		"a pool of workers holds a filter's input": {
			map[string]*pipeEnds{"jobs": pipe(worker, helper), "results": pipe(helper, worker), "in": pipe(filter, helper, worker), "out": pipe(last, filter)},
			map[int]int{worker: helper}, []int{helper, worker},
		},
		"a helper feeds its own child": {map[string]*pipeEnds{"in": pipe(filter, helper)}, map[int]int{filter: helper}, []int{helper}},
		"two helpers feed their own children": {
			map[string]*pipeEnds{"a": pipe(filter, helper), "b": pipe(last, worker)}, map[int]int{filter: helper, last: worker}, []int{helper, worker},
		},
		"a helper has started the subshell": {
			map[string]*pipeEnds{"in": pipe(filter, helper), "out": pipe(last, subshell)}, map[int]int{filter: subshell, subshell: helper, last: helper}, []int{helper},
		},
		"a pool has started the filter": {
			map[string]*pipeEnds{"jobs": pipe(worker, helper), "results": pipe(helper, worker), "in": pipe(filter, helper, worker), "out": pipe(last, filter)},
			map[int]int{worker: helper, filter: helper, last: helper}, []int{helper, worker},
		},
		"no pipes": {},
	} {
		for range 50 { // Maps have no order.
			got := slices.Sorted(maps.Keys(upstream(story.pipes, func(pid int) int { return story.parents[pid] })))
			if !slices.Equal(got, story.first) {
				t.Fatalf("%s: %v go first, want %v", name, got, story.first)
			}
		}
	}
}

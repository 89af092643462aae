package placement

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// Each node has one task of a day, or else only short ones. The first is kept first.
func TestAStuckClaimMovesOnUntilItFindsANodeThatEmpties(t *testing.T) {
	for _, nodes := range []int{2, 3} {
		for _, wobble := range []float64{0, 1} {
			t.Run(fmt.Sprint(nodes, " nodes whose grants move by ", wobble), func(t *testing.T) {
				r := newRig()
				r.add("large", Shape{Request: size(6, 6), Priority: 1})
				for range 10_000 {
					r.add("small", Shape{Request: size(1, 1)})
				}
				short := make([]float64, nodes)
				short[nodes-1] = 7
				for step := range nodes * int(claimPatience/(10*time.Second)) {
					r.now = r.now.Add(10 * time.Second)
					for node := range nodes {
						short[node] = max(0, short[node]-1)
						free, extra := 7-short[node], wobble*float64(step%2)
						if node < nodes-1 {
							free -= 3
						}
						r.room(node, size(free+extra, free), size(7+extra, 7))
						names, placed := r.drain()
						if slices.Contains(names, "large") {
							return
						}
						for _, on := range placed {
							short[on]++
						}
					}
				}
				t.Error("the large task still waits")
			})
		}
	}
}

func TestAClaimStaysWhileItsNodesTasksEnd(t *testing.T) {
	r := newRig()
	r.add("large", Shape{Request: size(6, 6), Priority: 1})
	r.add("small", Shape{Request: size(1, 1)})
	for free := 1.0; free < 6; free++ {
		r.room(0, size(free, free), size(7, 7))
		r.want(t)
		r.now = r.now.Add(claimPatience - time.Second)
		r.want(t)
	}
	r.room(0, size(6, 6), size(7, 7))
	r.want(t, "large")
}

// The first node's task never ends, and its grant is gone for a moment every 4 minutes.
func TestAStuckClaimMovesOnThoughItsNodesGrantLapsesNowAndThen(t *testing.T) {
	r := newRig()
	r.add("large", Shape{Request: size(2, 2), Priority: 1})
	for range 1000 {
		r.add("small", Shape{Request: size(1, 1)})
	}
	short := 2.0
	for step := range int((claimPatience + time.Minute) / (10 * time.Second)) {
		if r.now = r.now.Add(10 * time.Second); step%24 == 23 {
			r.room(0, size(0, 0), size(0, 0))
		}
		r.room(0, size(1, 1), size(2, 2))
		r.drain()
		short = max(0, short-1)
		r.room(1, size(2-short, 2-short), size(2, 2))
		names, _ := r.drain()
		if slices.Contains(names, "large") {
			return
		}
		short += float64(len(names))
	}
	t.Error("the large task still waits")
}

package placement

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"sublet.example/sublet/grant"
)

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

func TestAFirstTaskThatNoNodeFitsAnyMoreKeepsNoneOfItsTeamsQuota(t *testing.T) {
	r := newRig()
	r.SetTerms(0, Terms{Weight: 1, Quota: grant.Total(size(4, 4))})
	r.Use(0, size(1, 1))
	r.room(0, size(4, 4), size(4, 4))
	r.room(1, size(2, 2), size(2, 2))
	r.add("large", Shape{Request: size(4, 4)})
	r.add("small", Shape{Request: size(1, 1)})
	r.want(t)
	r.room(0, size(0, 0), size(0, 0))
	r.now = r.now.Add(time.Second)
	r.want(t, "small")
}

func TestTasksThatArePutBackKeepTheirOrderAmongManyShapes(t *testing.T) {
	r := newRig()
	var want []string
	for i := range 4 * frontLanes {
		want = append(want, fmt.Sprint(i))
		r.add(want[i], Shape{Request: size(1, 1), Kind: fmt.Sprint(i % (2 * frontLanes))})
	}
	r.room(0, size(1000, 1000), size(1000, 1000))
	var got []string
	for range want {
		j, _, _ := r.Next(r.now)
		r.PutBack(&j.Ticket, j, j.Shape)
		j, _, _ = r.Next(r.now)
		got = append(got, j.name)
	}
	if !slices.Equal(got, want) {
		t.Errorf("placed %q", got)
	}
}

func TestATaskThatCanNeverStartLetsNoSmallOnesStarveALargeOneOfTheQuota(t *testing.T) {
	for name, head := range map[string]grant.Resources{"larger than any node": size(1, 12), "larger than the quota": size(6, 6)} {
		t.Run(name, func(t *testing.T) {
			r := newRig()
			r.SetTerms(0, Terms{Weight: 1, Quota: grant.Total(size(4, 16))})
			r.Use(0, size(2, 2))
			r.room(0, size(8, 8), size(8, 8))
			r.add("head", Shape{Request: head})
			r.add("large", Shape{Request: size(3, 3)})
			r.add("small", Shape{Request: size(1, 1)})
			r.want(t)
			r.Use(0, grant.Resources{}.Sub(size(2, 2)))
			r.want(t, "large", "small")
		})
	}
}

func TestNodesThatHaveLeftAreNoPartOfThatHalf(t *testing.T) {
	for _, leaveFirst := range []bool{true, false} {
		r := newRig()
		for range 1000 {
			r.add("large", Shape{Request: size(8, 8), Priority: 1})
			r.add("small", Shape{Request: size(1, 1)})
		}
		for node := range 8 {
			r.room(node, size(7, 7), size(8, 8))
		}
		if !leaveFirst {
			r.drain()
		}
		for node, left := 0, 0; left < 4; node++ {
			if r.nodes[node].claim == nil {
				r.room(node, size(0, 0), size(0, 0))
				left++
			}
		}
		r.now = r.now.Add(time.Second)
		if r.drain(); len(r.claimed) != 2 {
			t.Errorf("%d of 4 nodes are kept", len(r.claimed))
		}
	}
}

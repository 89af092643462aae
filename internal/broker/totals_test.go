package broker

import (
	"testing"

	"sublet.example/sublet/internal/link"
)

func TestTotalsFollowTheContainersThatWaitForCPU(t *testing.T) {
	l := &Link{pool: &pool{}, phase: serving, usage: link.Usage{Waiting: 5}}
	totals := &l.pool.totals
	totals.add(l, 1)
	l.setUsage(&link.Usage{Waiting: 2})
	linked := totals.Waiting
	totals.add(l, -1)
	if linked != 2 || totals.Waiting != 0 {
		t.Errorf("%d waited while the node was linked, and %d after", linked, totals.Waiting)
	}
}

func TestWhatIsUnlentIsSummedNodeByNode(t *testing.T) {
	p := new(pool)
	node := func(target float64) {
		l := &Link{pool: p, phase: serving, hello: link.Hello{Capacity: cores(32)}}
		p.totals.add(l, 1)
		l.setUsage(&link.Usage{Services: cores(10)})
		l.relend(func() { l.terms.Target = cores(target) })
	}
	node(50)
	node(2)
	equal(t, "unlent", p.totals.Unlent, cores(20))
}

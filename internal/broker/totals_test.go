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

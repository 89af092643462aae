package planner

import (
	"math"
	"testing"
)

func TestAProbesWaitIsToldFromItsWork(t *testing.T) {
	// The factors are those of Erlang's formula, with half of its wait.
	for _, c := range []struct{ cores, used, factor float64 }{{2, 0.9, 2.51}, {8, 6.8, 2.66}, {32, 15, 1}} {
		var q queueing
		for range 600 {
			q.add(&reading{span: 0.1, capacity: c.cores, used: c.used})
		}
		if math.Abs(q.factor/c.factor-1) > 0.05 {
			t.Errorf("with %v of %v cores used, the factor is %v", c.used, c.cores, q.factor)
		}
	}
}

func TestAnOldProbeIsNotDiscountedByANewLoad(t *testing.T) {
	var q queueing
	for step := range 110 {
		used := 15.0
		if step >= 100 {
			used = 31
		}
		q.add(&reading{span: 0.1, capacity: 32, used: used})
	}
	if q.factor > 1.05 {
		t.Errorf("a second after the jump the factor is %v", q.factor)
	}
}

//go:build linux

package usher

import (
	"testing"
	"time"
)

func TestQueuesWaitOnlyWhileCallsAreDear(t *testing.T) {
	const cost = 25000
	p := pace{cost: firstCost}
	var at uint64
	var e effort
	// For two seconds, services use six cores of eight, in turns of some length.
	run := func(callsASecond uint64, turn time.Duration, batch uint64) time.Duration {
		for range 2 * uint64(time.Second) / paceEvery {
			p.used, p.spare, p.batch = 6*paceEvery, 2*paceEvery, batch*paceEvery
			calls := callsASecond * paceEvery / uint64(time.Second)
			at, e = at+paceEvery, effort{e.calls + calls, e.spent + calls*cost, e.turns + p.used/uint64(turn)}
			p.follow(at, e)
		}
		return time.Duration(p.wait)
	}
	for _, c := range []struct {
		calls, batch uint64
		turn, want   time.Duration
	}{
		{500, 1, time.Millisecond, 0},
		{10000, 0, time.Millisecond, time.Duration(waitAlone)},
		{10000, 1, time.Second / 10, time.Duration(longestWait)},
		{10000, 1, 100 * time.Microsecond, 100 * time.Microsecond},
		{500, 1, 100 * time.Microsecond, 0},
		{500, 0, time.Millisecond, 0},
	} {
		if got := run(c.calls, c.turn, c.batch); got != c.want {
			t.Errorf("with %d calls a second, %d cores of batch and turns of %v, the wait is %v, want %v", c.calls, c.batch, c.turn, got, c.want)
		}
	}
	if p.cost != cost {
		t.Errorf("a call is thought to cost %d ns, and costs %d", p.cost, cost)
	}
}

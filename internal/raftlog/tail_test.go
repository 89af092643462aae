package raftlog_test

import (
	"context"
	"sync"
	"testing"
)

func TestADeposedLeaderCatchesUpFromASnapshotThatEndsWithinItsTail(t *testing.T) {
	const tail = 1000
	c, w := run(t)
	deposed, others := c.Settle()
	old := c.Member(deposed).Log()
	c.Cut(deposed, append(others, "broker")...)
	var barriers sync.WaitGroup
	for range tail {
		barriers.Go(func() { _ = old.Barrier(context.Background()) })
	}
	barriers.Wait()
	write(w, 20)
	c.Await("another change of leader", func() bool { // The first holds an append for the old one, which would cut the tail.
		first, led := c.Status().Leader()
		return led && c.Member(first.Name).Log().StepDown(c.Context()) == nil
	})
	write(w, 20)
	for _, name := range others {
		must(t, c.Member(name).Log().Compact())
	}
	c.Heal()
	term := c.Member(others[0]).Standing().Term
	c.Await("it to take entries after the snapshot", func() bool { return old.Standing().Last.Term >= term })
	c.Settle()
	c.Kill(others[0])
	w.Write(1)
	w.Check()
}

package gctune

import (
	"sync"
	"testing"
)

func TestBorrowersThatBlockHoldUpNoOther(t *testing.T) {
	const count = 2 * maxIdle
	var inside, callers sync.WaitGroup
	inside.Add(count)
	for range count {
		callers.Go(func() {
			done := false
			if Borrow(func() { inside.Done(); inside.Wait(); done = true }); !done {
				t.Error("Borrow returned before its work did")
			}
		})
	}
	if callers.Wait(); idle.count != maxIdle {
		t.Errorf("%d helpers are kept", idle.count)
	}
}

func TestBorrowingAllocatesNothing(t *testing.T) {
	runs := 0
	work := func() { runs++ }
	if allocations := testing.AllocsPerRun(100, func() { Borrow(work) }); allocations != 0 || runs != 101 {
		t.Errorf("%v allocations in each of %d runs", allocations, runs)
	}
}

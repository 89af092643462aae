package share

import (
	"fmt"
	"testing"
)

func TestGreedyHoldersLeaveRoomForHundredsMoreWithinAQuarter(t *testing.T) {
	const bound = 1 << 20
	b := New(bound)
	fill := func(holder string) (n int64) {
		for b.TryTake(holder, 1) {
			n++
		}
		return n
	}
	if got := fill("first"); got != bound {
		t.Fatalf("the first got %d", got)
	}
	for i := range 256 {
		if got := fill(fmt.Sprint(i)); got < 64 {
			t.Fatalf("holder %d got %d", i, got)
		}
	}
	if b.total > bound+bound/4 {
		t.Errorf("they hold %d", b.total)
	}
	if b.Release("first", 100); b.TryTake("first", 1) || !b.TryTake("late", 1) {
		t.Error("what the first gave back did not go to the reserve")
	}
}

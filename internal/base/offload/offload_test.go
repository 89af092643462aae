package offload

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestABlockedCallIsWaitedForOnceAndItsResultIsKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c Call[int]
		calls, began := 0, time.Now()
		slow := func() int { calls++; time.Sleep(time.Minute); return 7 }
		for range 3 {
			if _, ok := c.Try(time.Second, slow); ok || !c.Outstanding() || time.Since(began) != time.Second {
				t.Fatalf("a try returned %v after %v", ok, time.Since(began))
			}
		}
		time.Sleep(time.Hour)
		if got, ok := c.Try(time.Second, slow); got != 7 || !ok || calls != 1 {
			t.Errorf("got %d, %v after %d calls", got, ok, calls)
		}
		if got, ok := c.Try(time.Second, func() int { return 8 }); got != 8 || !ok {
			t.Errorf("a quick call gave %d, %v", got, ok)
		}
	})
}

func TestAnAbandonedResultIsReleased(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c Call[int]
		c.Try(time.Second, func() int { time.Sleep(time.Minute); return 7 })
		released := make(chan int)
		c.Abandon(func(n int) { released <- n })
		if got := <-released; got != 7 {
			t.Errorf("released %d", got)
		}
	})
}

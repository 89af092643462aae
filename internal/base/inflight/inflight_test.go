package inflight

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

const KiB, MiB = 1 << 10, 1 << 20

// link sends one transfer after another.
type link struct {
	perSecond int
	roundTrip time.Duration

	mu      sync.Mutex
	freeAt  time.Time
	sent    int
	longest time.Duration // That an urgent message would have waited.
}

func (l *link) send(n int) (int, error) {
	l.mu.Lock()
	queued := max(0, time.Until(l.freeAt)) + time.Duration(n)*time.Second/time.Duration(l.perSecond)
	l.freeAt, l.sent, l.longest = time.Now().Add(queued), l.sent+n, max(l.longest, queued)
	l.mu.Unlock()
	time.Sleep(queued + l.roundTrip)
	return n, nil
}

const span = 20 * time.Second

func (l *link) flood(t *testing.T, w *Window) {
	ctx, cancel := context.WithTimeout(t.Context(), span)
	defer cancel()
	l.sent, l.longest = 0, 0
	var senders sync.WaitGroup
	for range 32 {
		senders.Go(func() {
			for ctx.Err() == nil {
				_ = w.Use(ctx, MiB, l.send)
			}
		})
	}
	senders.Wait()
}

func TestOneWindowFillsEachLinkAndQueuesLittleOnIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const ms = time.Millisecond
		w := New(128*KiB, 4*MiB, 50*ms)
		for _, l := range []*link{
			{perSecond: 100 * MiB, roundTrip: 20 * ms}, {perSecond: MiB, roundTrip: ms}, {perSecond: 10 * MiB, roundTrip: 200 * ms}, {perSecond: 500 * MiB, roundTrip: ms},
		} {
			l.flood(t, w) // It adapts.
			l.flood(t, w)
			if used := float64(l.sent) / float64(l.perSecond) / span.Seconds(); used < 0.6 || l.longest > 300*ms {
				t.Errorf("at %d MiB/s and %v, it used %.2f of the link and queued for %v", l.perSecond/MiB, l.roundTrip, used, l.longest)
			}
		}
		if w.used != 0 {
			t.Errorf("%d bytes are still counted", w.used)
		}
	})
}

func TestALoneSenderOfWholeBlocksSoonGetsAllThatItWants(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, moved := New(128*KiB, 16*MiB, 100*time.Millisecond), 0
		for range 40 {
			_ = w.Use(t.Context(), MiB, func(allowed int) (int, error) {
				moved = allowed - allowed%(64*KiB)
				return moved, nil
			})
		}
		if moved != MiB {
			t.Errorf("it moves %d KiB at once", moved/KiB)
		}
	})
}

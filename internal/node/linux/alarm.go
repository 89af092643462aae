//go:build linux

package linux

import (
	"sync"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
)

const (
	// fastestGrowth is about how fast eight threads can fault in memory, in bytes a second.
	fastestGrowth = 12 * grant.GiB
	leastNap      = 20 * time.Millisecond
)

// alarm wakes its owner between steps when the memory of everything but batch crosses a line.
//
// It looks again as soon as the fastest growth could have reached the line, so far from the line it costs nothing.
// The kernel's own thresholds won't do: v2 has none, and v1's count batch and cache too, and take 25 ms to move.
type alarm struct {
	wake func()

	mu    sync.Mutex
	gauge *gauge // The alarm's own; nil if it could not be opened.
	line  grant.Bytes
	timer *time.Timer
}

func newAlarm(wake func()) *alarm {
	a := &alarm{wake: wake}
	a.timer = time.AfterFunc(time.Hour, a.look)
	return a
}

// use swaps the gauge, and closes the last.
func (a *alarm) use(g *gauge) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.gauge != nil {
		a.gauge.close()
	}
	a.gauge = g
}

// set moves the line. Zero, or one that is crossed already, wakes nobody.
func (a *alarm) set(line, used grant.Bytes) {
	if !a.mu.TryLock() { // It is looking, and a step must not wait for that.
		return
	}
	defer a.mu.Unlock()
	a.line = line
	a.napLocked(used)
}

func (a *alarm) napLocked(used grant.Bytes) {
	nap := time.Duration(float64(a.line-used) / float64(fastestGrowth) * float64(time.Second))
	if used < a.line && nap < host.Step {
		a.timer.Reset(max(nap, leastNap))
	} else {
		a.timer.Stop()
	}
}

func (a *alarm) look() {
	a.mu.Lock()
	defer a.mu.Unlock()
	var t totals
	if a.gauge == nil || a.line == 0 || a.gauge.readMemory(&t) != nil { // The next step finds out why.
		return
	}
	if t.rest() >= a.line {
		a.wake()
	}
	a.napLocked(t.rest())
}

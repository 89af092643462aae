//go:build linux

package linux

import (
	"math"
	"sync"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/cgroup"
	"sublet.example/sublet/internal/keeper"
	"sublet.example/sublet/mono"
)

const (
	// reflexEvery is how often a reflex looks. It judges the last two such spans together.
	reflexEvery = 20 * time.Millisecond
	// reflexLuck, times the root of the machine's cores, is how far into batch's the services may go under a firm hold.
	reflexLuck = 0.25
)

// reflex sets batch's priority during a firm hold. Between steps it gives batch idle priority for as long as the services
// reach into its cores. Under the hold they would pile up on their own, and the queue of one such step takes half a
// second to clear.
type reflex struct {
	mu      sync.Mutex
	gauge   *gauge // The reflex's own, as is the limiter. Nil if they could not be opened.
	limiter *cgroup.Limiter
	line    float64   // In cores. Zero while there is no firm hold.
	heldAt  mono.Time // The last step that asked for one.
	looks   [2]totals
	crossed bool
	timer   *time.Timer
}

func newReflex() *reflex {
	x := &reflex{}
	x.timer = time.AfterFunc(time.Hour, x.look)
	return x
}

// use swaps the gauge and the limiter, and closes the last.
func (x *reflex) use(g *gauge, l *cgroup.Limiter) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.gauge != nil {
		x.gauge.close()
		x.limiter.Close()
	}
	x.gauge, x.limiter, x.line = g, l, 0
}

// hold begins or renews a firm hold, under a quota that is in force.
func (x *reflex) hold(quota grant.MilliCPU) error {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.gauge == nil {
		return nil
	}
	if x.line == 0 {
		x.looks, x.crossed = [2]totals{}, false
		x.timer.Reset(reflexEvery)
	}
	cores := x.gauge.capacity.CPU.Cores()
	x.line, x.heldAt = max(0, cores-quota.Cores())+reflexLuck*math.Sqrt(cores), mono.Now()
	return x.applyLocked()
}

// release ends a hold. The priority is then the caller's to set.
func (x *reflex) release() {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.line = 0
}

func (x *reflex) applyLocked() error {
	priority := cgroup.Lowest
	if x.crossed {
		priority = cgroup.Idle
	}
	_, err := x.limiter.KeepPriority(priority)
	return err
}

func (x *reflex) look() {
	x.mu.Lock()
	defer x.mu.Unlock()
	t, before := totals{at: mono.Now()}, x.looks[0]
	// After an error the next step finds out why. With no step, the keeper is about to take over.
	if x.line == 0 || t.at.Sub(x.heldAt) >= keeper.Patience || x.gauge.readUse(&t) != nil {
		x.line = 0
		return
	}
	x.looks = [2]totals{x.looks[1], t}
	used := t.nodeCPU - t.batchCPU - (before.nodeCPU - before.batchCPU)
	if crossed := before.at != 0 && float64(used) > x.line*float64(t.at.Sub(before.at)); crossed != x.crossed {
		x.crossed = crossed
		_ = x.applyLocked()
	}
	x.timer.Reset(reflexEvery)
}

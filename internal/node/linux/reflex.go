//go:build linux

package linux

import (
	"math"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/keeper"
	"sublet.example/sublet/mono"
)

const (
	// reflexEvery is how often a reflex looks. It judges the last two such spans together.
	reflexEvery = 20 * time.Millisecond
	// These, times the root of the machine's cores, are how far into batch's cores the services are at each reach.
	nearLine, farLine = 0.12, 0.45
	// stopped is the least limit that keeps the quota's short period.
	stopped = grant.Core / 20
)

// reach is how far the services are into the cores of a firm hold.
type reach uint8

const (
	none reach = iota
	// near may be the luck of arrivals, or all that services can get while they are piled up on their own cores.
	// Idle priority tells which, and costs little.
	near
	// far is a jump in load. Threads with a queue to clear never sleep, and the kernel soon spreads them only to empty cores.
	far
)

// reflex watches a firm hold between steps. After a jump in load, the queue of one whole step would take half a second to clear.
type reflex struct {
	gauge  *gauge    // Its own, from the first hold on.
	left   float64   // The cores that the hold leaves to the services.
	heldAt mono.Time // The last step that asked for a hold. Zero while there is none.
	looks  [2]totals
	reach  reach
}

// arm begins or renews the watch.
func (x *reflex) arm(s Scope, limit grant.MilliCPU) (err error) {
	if x.gauge == nil {
		if x.gauge, err = openBatchGauge(s); err != nil {
			return err
		}
	}
	x.left, x.heldAt = (x.gauge.capacity.CPU - limit).Cores(), mono.Now()
	return nil
}

func (x *reflex) armed() bool { return x.heldAt != 0 }

func (x *reflex) disarm() { *x = reflex{gauge: x.gauge} }

func (x *reflex) close() {
	if x.gauge != nil {
		x.gauge.close()
	}
	*x = reflex{}
}

// allows returns what batch may have of a firm hold.
func (x *reflex) allows(limit grant.MilliCPU) (grant.MilliCPU, cgroup.Priority) {
	switch x.reach {
	case none:
		return limit, cgroup.Lowest
	case near:
		return limit, cgroup.Idle
	default:
		return min(limit, stopped), cgroup.Idle
	}
}

// look measures the reach, and reports whether the watch goes on.
func (x *reflex) look() bool {
	t, before := totals{at: mono.Now()}, x.looks[0]
	// After an error the next step finds out why. With no step, the keeper is about to take over.
	if !x.armed() || t.at.Sub(x.heldAt) >= keeper.Patience || x.gauge.readUse(&t) != nil {
		x.disarm()
		return false
	}
	x.looks = [2]totals{x.looks[1], t}
	used := float64(t.nodeCPU-t.batchCPU-(before.nodeCPU-before.batchCPU)) / float64(t.at.Sub(before.at))
	switch into := (used - x.left) / math.Sqrt(x.gauge.capacity.CPU.Cores()); {
	case before.at == 0 || into <= nearLine:
		x.reach = none
	case into <= farLine:
		x.reach = near
	default:
		x.reach = far
	}
	return true
}

package reclaim

import (
	"fmt"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/unit"
	"sublet.example/sublet/mono"
)

// Timetable empties a node whose lease is running out, which may hold more than the services could bear to have killed at once.
// It counts back from the end of the lease's hold, with one batch of kills in each EvictionInterval.
//
// It depends on nothing but the lease. So the agent and the keeper have the same one, and it does not matter which of them is
// running when a batch falls due. The zero value demands nothing.
type Timetable struct {
	// BatchesLeft counts the batches that are still to come. The last of them takes all that is left.
	BatchesLeft int
}

// TimetableOf returns the timetable of a lease, as it stands now. It is zero until that lease is well overdue for its renewal.
func TimetableOf(lease grant.Lease, start, now mono.Time) Timetable {
	age := now.Sub(start)
	if age < lease.Hold*2/5 {
		return Timetable{}
	}
	untilLast := max(0, lease.Hold-age-longestEmptying-lastBatchMargin)
	return Timetable{BatchesLeft: int(untilLast/EvictionInterval) + 1}
}

// Begun reports whether the lease is overdue.
func (t Timetable) Begun() bool { return t.BatchesLeft > 0 }

// ForTimetable appends the demand that batch cost no more than the batches that are left could free.
func (n *Node) ForTimetable(demands []Demand, t Timetable) []Demand {
	most := n.costOfBatches(t.BatchesLeft)
	if !t.Begun() || t.BatchesLeft >= MostBatches || n.Cost <= most {
		return demands
	}
	d := n.ForEmptying(most)
	d.Within, d.Why = 0, func() container.End {
		return container.End{Reason: container.LeaseExpired, Detail: fmt.Sprintf(
			"the node's grant was not being renewed; freeing all of batch would take %.1f core-seconds, and the services could spare %.1f before it ran out", n.Cost, most)}
	}
	return append(demands, d)
}

// Emptying reports whether the timetable's next batch has victims. The services then need the time until it to rest.
func (n *Node) Emptying(t Timetable) bool {
	return t.Begun() && t.BatchesLeft <= MostBatches && n.Cost > n.costOfBatches(t.BatchesLeft-1)
}

func (n *Node) costOfBatches(count int) unit.CoreSeconds {
	return unit.CoreSeconds(count) * FillShare * n.Tolerance.Budget
}

// LastBatchLead returns how long before a deadline the last victims must be killed, if they are boosted.
func (n *Node) LastBatchLead() time.Duration { return n.Tolerance.TimeToFree(n.All) + lastBatchMargin }

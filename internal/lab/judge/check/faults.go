package check

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"sublet.example/sublet/internal/lab/judge/history"
)

// The design's windows: how long after a cut a grant may still grow, or be renewed and take new work. They include a
// message's way to the node.
const (
	growWindow           = 2 * time.Second
	ledgerRenewWindow    = 3 * time.Second
	schedulerRenewWindow = 8 * time.Second
	// echoLimit is how old the news that a heartbeat echoes may be. It is added for a scheduler that can still be
	// heard, and bounds how late a heartbeat that the network held up still counts.
	echoLimit = 10 * time.Second
)

// Faults is the faults of a run, and the outages that they add up to. It is safe for concurrent use.
type Faults struct {
	members int
	mu      sync.Mutex // Held while now is replaced.
	now     atomic.Pointer[timeline]
}

// timeline is immutable.
type timeline struct {
	faults   []history.Fault
	ofUshers []history.Fault // These excuse nothing.
	cuts     []cut
	healed   time.Duration // The end of the last cut.
}

// cut is a time in which no broker can reach the ledger, or the scheduler.
type cut struct {
	what        string
	from, until time.Duration
	grow, renew time.Duration // The windows.
	// lateBeats is the most that heartbeats which the network held up can add to the windows.
	lateBeats time.Duration
}

// NewFaults returns the faults of a run in which none has struck yet.
func NewFaults(run *history.Run) *Faults {
	f := &Faults{members: run.Members}
	f.now.Store(&timeline{healed: never})
	return f
}

// Add takes in a fault.
func (f *Faults) Add(fault history.Fault) {
	f.mu.Lock()
	defer f.mu.Unlock()
	fault.Nodes = slices.Sorted(slices.Values(fault.Nodes))
	old := f.now.Load()
	t := &timeline{faults: old.faults, ofUshers: old.ofUshers, cuts: slices.Clip(old.cuts), healed: old.healed}
	if fault.Target == "ushers" {
		t.ofUshers = append(slices.Clip(t.ofUshers), fault)
		f.now.Store(t)
		return
	}
	t.faults = append(slices.Clip(t.faults), fault)
	if severs(&fault) && fault.Target == "scheduler" {
		c := cut{"the scheduler", fault.At, fault.Until, growWindow, schedulerRenewWindow, echoLimit}
		if fault.Do == "deafen" {
			c.grow, c.renew, c.lateBeats = c.grow+echoLimit, c.renew+echoLimit, 0
		}
		t.addCut(c)
	} else if severs(&fault) && len(fault.Brokers) > 0 {
		for _, other := range t.faults {
			from := max(fault.At, other.At)
			if from >= min(fault.Until, other.Until) {
				continue
			}
			if until := t.quorumLostUntil(from, f.members); until > from {
				t.addCut(cut{"the ledger", from, until, growWindow, ledgerRenewWindow, 0})
			}
		}
	}
	f.now.Store(t)
}

func (t *timeline) addCut(c cut) {
	if !slices.Contains(t.cuts, c) {
		t.cuts, t.healed = append(t.cuts, c), max(t.healed, c.until)
	}
}

// ushersGone reports whether a node's ushers are dead or stalled, and it has had the time to see that.
func (t *timeline) ushersGone(node int, at time.Duration) bool {
	return slices.ContainsFunc(t.ofUshers, func(f history.Fault) bool {
		return f.Do != "hinder" && f.At+time.Duration(reactionSteps)*history.StepLength <= at && at < f.Until && hits(&f, node)
	})
}

// hits reports whether a fault, whose nodes are sorted, struck the node.
func hits(f *history.Fault, node int) bool {
	_, found := slices.BinarySearch(f.Nodes, node)
	return found
}

// severs reports whether a fault stops its target from taking part in a round trip.
func severs(f *history.Fault) bool { return f.Do != "delay" && f.Do != "clock" && f.Do != "slow_disk" }

// quorumLostUntil returns how long the faults in force at the given time leave the ledger without a majority.
func (t *timeline) quorumLostUntil(at time.Duration, members int) time.Duration {
	if members <= 0 {
		return never
	}
	back := map[int]time.Duration{}
	for i := range t.faults {
		if f := &t.faults[i]; severs(f) && f.At <= at && at < f.Until {
			for _, b := range f.Brokers {
				if b < members {
					back[b] = max(back[b], f.Until)
				}
			}
		}
	}
	needed := members/2 + 1 - (members - len(back))
	if needed <= 0 {
		return never
	}
	times := make([]time.Duration, 0, len(back))
	for _, until := range back {
		times = append(times, until)
	}
	slices.Sort(times)
	return times[needed-1]
}

func renewWindow(c *cut) time.Duration { return c.renew }

// checkRenewal fires grew_while_cut_off for a renewal that was given after its window.
func (n *Node) checkRenewal(e *history.Event) {
	if c, since := n.cutOff(e, renewWindow); c != nil {
		n.violate(GrewWhileCutOff, e.At, "the lease was renewed at least %v after %s was cut off; the window is %v", ms(since), c.what, c.renew)
	}
}

// checkGrowth fires grew_while_cut_off for a target that rose after its window.
func (n *Node) checkGrowth(e *history.Event) {
	if c, since := n.cutOff(e, func(c *cut) time.Duration { return c.grow }); c != nil {
		n.violate(GrewWhileCutOff, e.At, "the target grew from %v to %v at least %v after %s was cut off; the window is %v",
			n.grant.lowest, e.Size, ms(since), c.what, c.grow)
	}
}

// cutOff returns a cut whose window had passed when the broker sent the message that the agent has just taken, and
// the time from the cut until that sending. A message is never older than the report that its renewal answers.
func (n *Node) cutOff(e *history.Event, window func(*cut) time.Duration) (*cut, time.Duration) {
	t, arrived := n.faults.now.Load(), e.At
	if arrived >= t.healed {
		return nil, 0
	}
	for i := range t.cuts {
		c := &t.cuts[i]
		if arrived >= c.until || arrived <= c.from+window(c) {
			continue
		}
		sent := n.grant.leaseStart
		heldUp, late := t.delays(n.index, c.from, arrived)
		if !heldUp {
			sent = max(sent, arrived-e.Unread)
		}
		if sent > c.from+window(c)+min(late, c.lateBeats)+n.run.ClockError {
			return c, sent - c.from
		}
	}
	return nil, 0
}

// delays reports whether a fault could have held up a message to the node between two times, and how late the
// scheduler's last heartbeat before the first of them could have reached a broker.
func (t *timeline) delays(node int, from, to time.Duration) (heldUp bool, late time.Duration) {
	for i := range t.faults {
		f := &t.faults[i]
		if f.At > to || f.Until < from-max(f.By, 0) || f.Do == "clock" {
			continue
		}
		if len(f.Brokers) > 0 && f.Do == "delay" {
			late += f.By
		}
		released := len(f.Brokers) > 0 && f.Until <= to && f.Do != "kill" && severs(f)
		heldUp = heldUp || released || hits(f, node)
	}
	return heldUp, t.release(from, to, late) - from + late
}

// release returns when the network let go of a heartbeat that was sent at from, if that was before to. One fault may
// release it into another, which need only have begun by the time that it gets there. One that is released after
// the echo limit is too old to count, so that hold adds nothing.
func (t *timeline) release(from, to, delay time.Duration) time.Duration {
	to = min(to, from+echoLimit)
	for before := never; before != from; {
		before = from
		for i := range t.faults {
			if f := &t.faults[i]; holdsHeartbeats(f) && f.At <= from+delay && f.Until <= to {
				from = max(from, f.Until)
			}
		}
	}
	return from
}

// holdsHeartbeats reports whether a fault keeps heartbeats in the network until it ends. A broker can't tell those
// from slow ones. It can tell that it was paused, and must drop what waited for it then.
func holdsHeartbeats(f *history.Fault) bool {
	if f.Target == "scheduler" {
		return f.Do == "partition" || f.Do == "mute"
	}
	return len(f.Brokers) > 0 && (f.Do == "partition" || f.Do == "deafen")
}

// How long the scheduler may have to wait for an end.
const (
	endDue       = 5 * time.Second  // With no fault.
	endDueHealed = 20 * time.Second // After a fault has healed: a redial, a handshake and an election.
	endDueLost   = time.Minute      // After a node goes for good: the fence, the lease and the margins.
)

// endsDue returns from when no fault excuses an end of the node's that the scheduler has not had.
func (t *timeline) endsDue(node int) time.Duration {
	if t.healed == history.Forever {
		return history.Forever
	}
	due, wait := t.healed+endDueHealed, time.Duration(0)
	for i := range t.faults {
		f := &t.faults[i]
		mine := hits(f, node)
		switch {
		case f.Do == "clock" || len(f.Nodes) > 0 && !mine:
		case f.Until != history.Forever:
			due = max(due, f.Until+endDueHealed)
		case !severs(f):
			due = max(due, f.At+endDueHealed+f.By)
		default:
			due = max(due, f.At+endDueHealed)
			if mine {
				wait = endDueLost - endDueHealed
			}
		}
	}
	return due + wait
}

// standingDelay returns the sum of the delays that are never undone.
func (t *timeline) standingDelay() time.Duration {
	var sum time.Duration
	for i := range t.faults {
		if f := &t.faults[i]; f.Until == history.Forever && (f.Do == "delay" || f.Do == "slow_disk") {
			sum += f.By
		}
	}
	return sum
}

package scenario

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// Action is what a fault does.
type Action string

// The actions.
const (
	Kill      Action = "kill"      // SIGKILL, then a restart on the same disk. For a node, a power loss.
	Pause     Action = "pause"     // SIGSTOP, then SIGCONT.
	Partition Action = "partition" // Its traffic is silently dropped, both ways.
	Wipe      Action = "wipe"      // Kill, and it comes back with an empty disk.
	Rollback  Action = "rollback"  // Kill, and it comes back with its disk as it was By earlier.
	Delay     Action = "delay"     // What is sent to it arrives By late.
	Deafen    Action = "deafen"    // It hears nothing.
	Mute      Action = "mute"      // Nothing hears it.
	Clock     Action = "clock"     // Its wall clock jumps By.
	SlowDisk  Action = "slow_disk" // Each sync takes By longer.
	Hinder    Action = "hinder"    // Ushers run, but can't help the services.
)

// Actions lists every action.
var Actions = []Action{Kill, Pause, Partition, Wipe, Rollback, Delay, Deafen, Mute, Clock, SlowDisk, Hinder}

// Target is the kind of thing that a fault strikes.
type Target string

// The targets.
const (
	Leader    Target = "leader"   // The broker that leads the ledger.
	Follower  Target = "follower" // A broker that does not.
	Brokers   Target = "brokers"
	Scheduler Target = "scheduler"
	Agents    Target = "agents" // The agent alone: its machine and containers run on.
	Nodes     Target = "nodes"  // The whole machine.
	Ushers    Target = "ushers"
)

// Targets lists every target.
var Targets = []Target{Leader, Follower, Brokers, Scheduler, Agents, Nodes, Ushers}

// OnNodes reports whether t is drawn from the fleet.
func (t Target) OnNodes() bool { return t == Agents || t == Nodes || t == Ushers }

// OnBrokers reports whether t is drawn from the brokers.
func (t Target) OnBrokers() bool { return t == Leader || t == Follower || t == Brokers }

// Strikes reports whether a can be done to t.
func (a Action) Strikes(t Target) bool {
	switch a {
	case Kill, Pause:
		return true
	case Wipe, Rollback:
		return t.OnBrokers() || t == Agents
	case SlowDisk:
		return t.OnBrokers()
	case Hinder:
		return t == Ushers
	default:
		return t != Nodes && t != Ushers
	}
}

// TakesBy reports whether a needs a length of time.
func (a Action) TakesBy() bool { return a == Rollback || a == Delay || a == Clock || a == SlowDisk }

// Fault is one line of a scenario's faults.
type Fault struct {
	At     time.Duration
	Do     Action
	Target Target
	Group  string        // Narrows Agents and Nodes.
	For    time.Duration // Zero means that it stays.
	Every  time.Duration // Zero means once.
	By     time.Duration
	Count  int // How many targets are drawn, unless Share says.
	Share  float64
}

// of returns how many of n candidates f strikes.
func (f *Fault) of(n int) int {
	if f.Share > 0 {
		return min(n, max(1, int(math.Round(f.Share*float64(n)))))
	}
	return min(n, f.Count)
}

// Event is a fault being done or undone. Faults may overlap on one target, which is well again after the last undo.
type Event struct {
	Fault       // Its At is the time of this event.
	Undo  bool  // An undo applies to the targets of the event with the same ID.
	ID    int   // From zero.
	Nodes []int // For Agents and Nodes: the indexes of those drawn, rising.
	draw  uint64
}

// Timeline expands the faults into events, in order of time. Repeats stop at the scenario's duration.
func (s *Scenario) Timeline() []Event {
	var events []Event
	id := 0
	for i, f := range s.Faults {
		r := s.random(streamFaults, i)
		for again := true; again; again = f.Every > 0 && f.At < s.Duration {
			e := Event{Fault: f, ID: id, draw: r.Uint64()}
			if f.Target.OnNodes() {
				e.Nodes = e.pick(s.candidates(f.Group))
			}
			events = append(events, e)
			if f.For > 0 {
				e.At, e.Undo = f.At+f.For, true
				events = append(events, e)
			}
			id++
			f.At += f.Every
		}
	}
	slices.SortStableFunc(events, func(a, b Event) int { return cmp.Compare(a.At, b.At) })
	return events
}

func (s *Scenario) candidates(group string) []int {
	var nodes []int
	index := 0
	for g := range s.Fleet {
		for range s.Fleet[g].Nodes {
			if group == "" || group == s.Fleet[g].Name {
				nodes = append(nodes, index)
			}
			index++
		}
	}
	return nodes
}

// PickBrokers draws the event's targets from n brokers, of which leader leads the ledger.
// While there is no leader, give the last one.
func (e *Event) PickBrokers(n, leader int) []int {
	var brokers []int
	for b := range n {
		if e.Target == Brokers || (b == leader) == (e.Target == Leader) {
			brokers = append(brokers, b)
		}
	}
	return e.pick(brokers)
}

func (e *Event) pick(from []int) []int {
	r := rand.New(rand.NewPCG(e.draw, e.draw))
	n := e.of(len(from))
	for i := range n {
		j := i + r.IntN(len(from)-i)
		from[i], from[j] = from[j], from[i]
	}
	return slices.Sorted(slices.Values(from[:n]))
}

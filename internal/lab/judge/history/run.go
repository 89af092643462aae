// Package history is the record of a test run: what each machine did, what crossed each node's link, what the
// scheduler sent, received and held, and which faults struck. Nothing in it is a broker's or an agent's account
// of itself.
//
// A harness reports through a [NodeTap] for each node, a [SchedulerTap] and a [HarnessTap]. They feed a [Sink]:
// a judge that works as the run goes, a [Writer] that saves it for later, or both through [Tee].
//
// Every time is counted from the start of the run, on one clock that the whole harness shares. A time may be
// negative: parts are started before the run is.
package history

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"sublet.example/sublet/grant"
)

// Run says what ran. Every file of one history carries the same Run.
type Run struct {
	Name     string
	Mode     Mode
	Policy   string
	Seed     int64
	Scale    float64
	Duration time.Duration // Includes the warm-up, and not the tail.
	Warmup   time.Duration
	Members  int       // Brokers 0 to Members-1 are the ledger's members.
	Groups   []Group   // Nodes are numbered from zero through the groups, in order.
	Services []Service // One for each service of each group. Equal names are pooled in the report.
	Jobs     []Job     `json:",omitempty"`
	// InJobs says that the tasks of each job are alike, so that each job must get its share of the finishes.
	InJobs bool `json:",omitempty"`
	// Clusters is how many separate clusters, each with its own scheduler, shared the nodes. Zero means one.
	Clusters int `json:",omitempty"`
	// ClockError bounds how far the clocks of the harness's machines differ. It is zero on one machine.
	ClockError time.Duration
	// Sharing is the terms that the run is judged by.
	Sharing grant.Sharing `json:",omitzero"`
	Skipped []string      // Faults of the scenario that this mode can't inject.
}

// Job is a line of the scenario's mix.
type Job struct {
	Share   float64 // Of the tasks.
	Request grant.Resources
	Huge    *float64 `json:",omitempty"` // The share of a task's memory that can be made huge. Nil if its tasks differ.
}

// Mode is how a run was made.
type Mode string

// The modes.
const (
	Replay Mode = "replay" // Virtual time.
	Bench  Mode = "bench"  // Real time, simulated machines.
	Real   Mode = "real"   // Real time, real cgroups.
)

// Group is a number of like nodes.
type Group struct {
	Name     string
	Nodes    int
	Capacity grant.Resources
	Real     bool `json:",omitempty"` // Its nodes have real cgroups, in a run whose other nodes are simulated.
	Ushered  bool `json:",omitempty"` // Its nodes have ushers that move all threads.
}

// Service is a latency-sensitive service on the nodes of one group.
type Service struct {
	Name   string
	Target time.Duration // For its p99.
	// LoadSteps is how often its CPU or memory load steps up or down during the run. A fleet too small for
	// shares of replica-seconds may miss one second for each replica at each step.
	LoadSteps int
}

// The limits on a Run, which bound the memory that judging it takes.
const (
	MaxNodes    = 1_000_000
	MaxDuration = 366 * 24 * time.Hour
)

// Validate reports what makes r impossible.
func (r *Run) Validate() error {
	for _, g := range r.Groups {
		if g.Nodes < 0 || g.Nodes > MaxNodes || g.Capacity.CPU <= 0 || g.Capacity.Memory <= 0 {
			return fmt.Errorf("the run's group %q has %d nodes of %v", g.Name, g.Nodes, g.Capacity)
		}
	}
	if n := r.Nodes(); n == 0 || n > MaxNodes {
		return fmt.Errorf("the run has %d nodes", n)
	}
	if r.Warmup < 0 || r.Duration < r.Warmup || r.Duration > MaxDuration {
		return errors.New("the run's duration or warm-up is out of range")
	}
	return nil
}

// Nodes returns the size of the fleet.
func (r *Run) Nodes() int {
	n := 0
	for _, g := range r.Groups {
		n += g.Nodes
	}
	return n
}

// GroupOf returns the index of a node's group, and the node's place in it.
func (r *Run) GroupOf(node int) (group, place int) {
	for node >= r.Groups[group].Nodes {
		node -= r.Groups[group].Nodes
		group++
	}
	return group, node
}

// IsReal reports whether a node ran on a real kernel.
func (r *Run) IsReal(node int) bool {
	group, _ := r.GroupOf(node)
	return r.Mode == Real || r.Groups[group].Real
}

// NodeName returns the name under which a node's agent must attach.
func (r *Run) NodeName(node int) string {
	group, place := r.GroupOf(node)
	return r.Groups[group].Name + "-" + strconv.Itoa(place)
}

// NodeNamed is the inverse of NodeName, and returns NoNode for any other name. It parses, because a tap runs under
// the scheduler's lock, where a map of a large fleet's names took a fifth of the time.
func (r *Run) NodeNamed(name string) int {
	cut := strings.LastIndexByte(name, '-')
	digits := name[cut+1:]
	place, err := strconv.ParseUint(digits, 10, 31)
	if cut < 0 || err != nil || len(digits) > 1 && digits[0] == '0' {
		return NoNode
	}
	first := 0
	for i := range r.Groups {
		g := &r.Groups[i]
		if g.Name == name[:cut] && int(place) < g.Nodes {
			return first + int(place)
		}
		first += g.Nodes
	}
	return NoNode
}

// Forever is the Until of a fault that is never undone.
const Forever = time.Duration(math.MaxInt64)

// Fault is one injected fault, with its targets drawn.
type Fault struct {
	At      time.Duration // When it was in force.
	Until   time.Duration // It is undone no earlier than this.
	Do      string        // The scenario's word: kill, pause, partition, wipe, rollback, delay, deafen, mute, clock, slow_disk.
	Target  string        // The scenario's word: leader, follower, brokers, scheduler, agents, nodes.
	By      time.Duration
	Brokers []int // The brokers that it hit.
	Nodes   []int // The nodes or agents that it hit.
}

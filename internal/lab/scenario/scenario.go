// Package scenario reads the files that describe a test: a fleet, its service load, its batch work and its faults.
// Everything random in a run is drawn here from the scenario's seed, so bench and replay see the same one.
package scenario

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"sublet.example/sublet/grant"
)

// Scenario is one file. It holds no tuning of the product.
type Scenario struct {
	Name     string
	Seed     uint64
	Duration time.Duration // Includes Warmup.
	Warmup   time.Duration
	Brokers  int
	Members  int // Of the ledger. Zero means three, or one with fewer brokers.
	Fleet    []Group
	Batch    Batch
	Faults   []Fault
	// NoisyCounters makes the services' CPU counters vary with the luck of arrivals, as a real kernel's do.
	NoisyCounters bool
	// Sharing is the terms that the pool lends on, and that the run is judged by.
	Sharing grant.Sharing
}

// Group is a number of like nodes.
type Group struct {
	Name     string
	Nodes    int
	Capacity grant.Resources
	Services []Service
	// NoStartHook says that nothing can hold a service's start until batch has made room.
	NoStartHook bool
	// NoProbe hides the services' latency from the agent.
	NoProbe bool
	Ushers  Ushering
}

// Service is a latency-sensitive service, as it runs on each node of a group.
type Service struct {
	Name         string
	Replicas     int
	Request      grant.Resources // Of each replica.
	P99Target    time.Duration
	Work         time.Duration // The CPU time of one request.
	Interference float64       // How much more a request costs when batch fills every idle core.
	Cache        float64       // The share of its memory that is hot file cache.
	From, Until  time.Duration // When it is placed and removed. An Until of zero means never.
	CPU, Memory  Load
}

// PlacedAt reports whether the service is on its nodes at t.
func (s *Service) PlacedAt(t time.Duration) bool { return t >= s.From && (s.Until == 0 || t < s.Until) }

// Node is one machine of the fleet.
type Node struct {
	Index int // In the whole fleet, from zero.
	Name  string
	Group int // Its place in Scenario.Fleet.
}

// Size returns the number of nodes in the fleet.
func (s *Scenario) Size() int {
	n := 0
	for i := range s.Fleet {
		n += s.Fleet[i].Nodes
	}
	return n
}

// Nodes lists the fleet, group by group.
func (s *Scenario) Nodes() []Node {
	nodes := make([]Node, 0, s.Size())
	for g := range s.Fleet {
		for i := range s.Fleet[g].Nodes {
			nodes = append(nodes, Node{Index: len(nodes), Name: fmt.Sprintf("%s-%d", s.Fleet[g].Name, i), Group: g})
		}
	}
	return nodes
}

// Scale returns a copy of s with f times the nodes, arrivals, bursts and faulty agents or nodes, each at least one.
func (s *Scenario) Scale(f float64) (*Scenario, error) {
	if !(f > 0) {
		return nil, fmt.Errorf("scale: must be above 0, not %v", f)
	}
	if float64(s.Size())*f > MaxNodes || s.Batch.PerHour*f > maxPerHour || float64(s.Batch.inBursts())*f > maxInBursts {
		return nil, fmt.Errorf("scale: %v passes a limit: %d nodes, %d arrivals an hour or %d containers in bursts",
			f, MaxNodes, maxPerHour, maxInBursts)
	}
	times := func(n int) int { return max(1, int(math.Round(float64(n)*f))) }
	c := *s
	c.Fleet, c.Faults, c.Batch.Bursts = slices.Clone(s.Fleet), slices.Clone(s.Faults), slices.Clone(s.Batch.Bursts)
	for i := range c.Fleet {
		c.Fleet[i].Nodes = times(c.Fleet[i].Nodes)
	}
	if c.Batch.PerHour > 0 {
		c.Batch.PerHour = max(1, c.Batch.PerHour*f)
	}
	for i := range c.Batch.Bursts {
		c.Batch.Bursts[i].Containers = times(c.Batch.Bursts[i].Containers)
	}
	for i := range c.Faults {
		if fault := &c.Faults[i]; fault.Target.OnNodes() && fault.Count > 0 {
			fault.Count = times(fault.Count)
		}
	}
	return &c, nil
}

// Each use of the seed has its own stream, so that adding a fault changes no load and no task.
const (
	streamNode uint64 = iota + 1
	streamTasks
	streamArrivals
	streamFaults
	streamCounters
	streamHuge
)

// CounterLuck returns the source of a node's counter noise, or nil if there is none.
func (s *Scenario) CounterLuck(n Node) *rand.Rand {
	if !s.NoisyCounters {
		return nil
	}
	return s.random(streamCounters, n.Index)
}

func (s *Scenario) random(stream uint64, index int) *rand.Rand {
	// PCG states that differ in a few low bits start out alike, so the first draws only serve as the real seed.
	mix := rand.NewPCG(s.Seed, stream<<48|uint64(index))
	return rand.New(rand.NewPCG(mix.Uint64(), mix.Uint64()))
}

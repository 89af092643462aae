package link

import (
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/service"
)

// A node's first Report lists its services. Later ones seldom do, so a Beat costs the same however many there are.
const (
	// ListEvery is how often a Beat carries the list again, for its figures.
	ListEvery = 10 * time.Second
	// ListEach lengthens that for a long list, so that no node sends more than four entries a second unless they change.
	ListEach = 250 * time.Millisecond
	// ListGap is the least time between two lists, however fast the services or their terms change.
	ListGap = time.Second
	// MaxServices bounds a list. A node with more leaves out those that request the least CPU.
	MaxServices = 256
)

// Service is the replicas of one service on one node.
type Service struct {
	Name     string
	Replicas uint32
	Terms    service.Terms // In force. If its replicas differ, these are of one that closes the node, if any does.
	Problem  string        // As in [service.Stated].
	Record   service.Record
	Trusted  bool // The node plans for a stated or learned surge, and not for any.

	// The rest are means over about ListEvery, and no rule reads them.
	Request, Use grant.Resources
	// These are of its worst replica. Pressure is the share of time in which it waited for a CPU. P99 is zero with no probe.
	Pressure float32
	P99      time.Duration
}

// Slow reports whether it is over its target, or over SlowPressure.
func (s *Service) Slow() bool {
	return s.Terms.Target > 0 && s.P99 > s.Terms.Target || s.Pressure > SlowPressure
}

// Brief is what the fleet's policy says of one of a node's services.
type Brief struct {
	Name   string
	Terms  service.Terms
	Record service.Record // The whole fleet's, if its worst surge is learned.
}

// TermsByName returns the terms of some briefs.
func TermsByName(briefs []Brief) map[string]service.Terms {
	all := make(map[string]service.Terms, len(briefs))
	for _, b := range briefs {
		all[b.Name] = b.Terms
	}
	return all
}

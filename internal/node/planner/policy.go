// Package planner decides, from a node's own readings, how much it lends and what it kills to take that back.
package planner

import (
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/node/host"
)

// Policy is a node's lending rule. The agent applies it, and adds what the protocol asks: leases, stops and drains.
type Policy interface {
	// Decide is called with each good sample: at every host.Step, and sometimes between two.
	// It fills d, which holds its previous decision with Evict emptied.
	Decide(s *host.Sample, containers []host.Container, d *Decision)
	// History returns what a later agent should know, or nil.
	History() []byte
}

// Maker builds a Policy from an earlier agent's History, which may be nil or damaged.
type Maker func(history []byte) Policy

// Decision is what a Policy wants now.
type Decision struct {
	Limits  host.Limits     // The agent caps them at the grant's amount.
	Offer   grant.Resources // Every change makes a new version, so it should move seldom.
	Outlook grant.Outlook
	Usage   link.Usage // The agent fills in Limit. The keeper holds Reserve.Memory free.
	Evict   []Eviction
	// Pressing says that the services' memory is growing into batch's. There is then no time to wait out a failed reading.
	Pressing bool
}

// Eviction is one container to take back.
type Eviction struct {
	ID  container.ID
	Why container.End
	// Within is the time left until it must be killed. It gets its notice out of that; zero kills it now.
	Within time.Duration
}

// Package planner decides how much a node lends and what it kills early, to finish as much batch work as it can.
// It forecasts, and may be wrong: it runs inside the envelope, which it can only make stricter.
package planner

import (
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/node/envelope"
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
	envelope.Orders
	// Inherited is the last agent's Watch, in the first decision only. A race for memory may be under way.
	Inherited host.Watch
	Outlook   grant.Outlook
	Usage     link.Usage // The agent fills in Limit.
}

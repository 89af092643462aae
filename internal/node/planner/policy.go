// Package planner decides how much a node lends and what it kills early, to finish as much batch work as it can.
// It forecasts, and may be wrong: it runs inside the envelope, which it can only make stricter.
package planner

import (
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/node/envelope"
)

// Policy is a node's lending rule. The agent applies it, and adds what the protocol asks: leases, stops and drains.
type Policy interface {
	// Decide is called with each good sample: at every host.Step, and sometimes between two.
	// It fills d, which holds its previous decision with Evict emptied.
	Decide(in *Inputs, d *Decision)
	// History returns what a later agent should know, or nil.
	History() []byte
}

// Maker builds a Policy from an earlier agent's History, which may be nil or damaged.
type Maker func(history []byte) Policy

// Inputs is what a Policy decides from. It must not change them.
type Inputs = envelope.Inputs

// Decision is what a Policy wants now: its orders, and what it has to report.
type Decision struct {
	envelope.Orders
	Outlook grant.Outlook
	// Usage is reported to the broker. The agent fills in its Limit.
	Usage link.Usage
	// SlowAlone names a service whose probe shows distress that stopping batch did not end.
	SlowAlone string
	// Advice is the envelope's. It is zero for a Policy that runs outside of one.
	Advice envelope.Advice
}

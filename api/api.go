// Package api holds what a batch scheduler and a broker say to each other, as plain Go values. The client and the
// broker both decide on these types; Protobuf is only their form on the wire.
package api

import (
	"strconv"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
)

// Session is a scheduler's hold on a pool. Opening a new one fences the old.
type Session struct {
	Cluster grant.ClusterID
	Pool    string
	Number  uint64 // Rises with each session of the pool.
}

// Word names the session in at most eight letters and digits, for use in container ids. No other session of its pool
// has the same word. Numbers alone repeat when a ledger is restored or founded again; but that makes a cluster with a
// new random id, and two sessions of different clusters share a word with a chance of one in 2^40.
func (s Session) Word() string {
	return strconv.FormatUint((uint64(s.Cluster)>>24+s.Number)%(1<<40), 36)
}

// Stamp is a reading of the ledger's clock. A heartbeat echoes the newest one, to prove that its sender can hear.
type Stamp struct {
	Era uint64        // Changes whenever the ledger's clock may have stood still, as in an election.
	At  time.Duration // Never falls.
}

// After reports whether s is the later reading.
func (s Stamp) After(o Stamp) bool { return s.At > o.At || s.At == o.At && s.Era > o.Era }

// Broker is one live broker.
type Broker struct {
	Name    string
	Address string // host:port of its API.
}

// Open asks for a session.
type Open struct {
	Pool    string
	Standby bool // Succeed only if the pool's scheduler has been silent for long enough to count as dead.
}

// Opened is a new session, with everything that its scheduler must know before it places work.
type Opened struct {
	Session    Session
	Stamp      Stamp
	Brokers    []Broker
	Unfinished []container.Record // Every intent and running container of the pool, as of Head.
	Confirmed  grant.Cursor       // Ends up to here have been confirmed as read.
	Head       grant.Cursor       // The newest end at the moment of opening.
	Mark       uint64             // The highest that a heartbeat of the pool has carried.
	// DoubtedAbove is set if the ledger has found its disks put back. Sessions of the old cluster with a higher number may be
	// from after that was done, so their marks showed nothing.
	DoubtedAbove uint64
	OpenedAt     int64 // In Unix seconds, on the broker's clock.
}

// Heartbeat keeps a session alive. It needs no reply.
type Heartbeat struct {
	Session  Session
	Echo     Stamp
	Confirm  grant.Cursor // Ends up to here are safely handled, and the ledger may let them go.
	Mark     uint64       // How far the scheduler's stored state has come, by its own count.
	OpenedAt int64        // As in [Opened], or zero.
}

// Feed is one message of a broker's stream of grants. The stream starts with every grant that the broker holds,
// then carries each changed node's newest grant, and at least one message a second.
type Feed struct {
	Stamp    Stamp
	Session  uint64        // The number of the pool's newest session that the broker knows of.
	Total    grant.Total   // The pool's, in every message.
	Grants   []grant.Grant // Sent when the version, target, amount or outlook changes; Allocated rides along.
	Gone     []Gone
	Brokers  []Broker  // Set only when the list changes.
	Calendar *Calendar // Set in the first message, and when it changes. A broker of 0.5.0 sends none.
}

// Calendar is a pool's window that holds now, if any does, and those that begin in the next 8 days, in order.
type Calendar struct {
	Windows []grant.Window
}

// Gone says that a link has ended, which closes the grants of its epoch.
type Gone struct {
	Node  string
	Epoch grant.Epoch
}

// Request asks for one container on one node.
type Request struct {
	ID      container.ID
	Node    string
	Version grant.Version
	Spec    *container.Spec
	// Cursor is a place in the ends up to which ID is known to have no final record: that of the first attempt
	// will do. The ledger uses it to tell a new id from one that it has forgotten.
	Cursor grant.Cursor
}

// Outcome is the kind of an answer.
type Outcome uint8

// The outcomes. Only the first two settle the id.
const (
	Acknowledged Outcome = iota + 1 // The intent is durable and the node admitted it. It may have ended since.
	Refused                         // It has not run and never will.
	Unknown                         // No answer in time. Ask again with the same id.
	Unavailable                     // No quorum, or overload. The outcome is unknown; ask again with the same id.
	Expired                         // The request's cursor is older than the ledger's history. Nothing was started.
	Conflict                        // The id is in use with another spec or pool. Nothing was changed.
)

// Answer is the reply to one Request.
type Answer struct {
	ID      container.ID
	Outcome Outcome
	Node    string            // The node of the id's first record, which may not be the one asked for.
	Refusal container.Refusal // Set when Outcome is Refused.
	Grant   *grant.Grant      // With a refusal: the node's current grant, if the broker holds it.
	// RetryAfter may be set with Unavailable: the broker is shedding starts, and has no room for this one sooner.
	RetryAfter time.Duration
}

// Ends is one message of a pool's stream of final records, ended and refused alike, in the ledger's order.
type Ends struct {
	Records []container.Record
	Cursor  grant.Cursor // Resume from here.
}

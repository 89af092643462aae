package container

import (
	"strings"

	"sublet.example/sublet/grant"
)

// State is where a container is in its life. It only moves forward, and Ended and Refused are final.
type State uint8

// The states. Their numbers are stored and sent.
const (
	Intent  State = iota + 1 // Durable in the ledger; the node may or may not have admitted it.
	Running                  // Admitted by its node.
	Ended                    // It may have run, and its processes are gone.
	Refused                  // It has not run and never will.
)

var stateNames = [...]string{"unknown", "intent", "running", "ended", "refused"}

func (s State) String() string { return name(stateNames[:], uint8(s)) }

// Final reports whether s can never change.
func (s State) Final() bool { return s >= Ended }

// Reason is why a container ended.
type Reason uint8

// The reasons for an end. Their numbers are stored and sent.
const (
	Exited          Reason = iota + 1 // By itself; see the exit code.
	ReclaimedCPU                      // Killed to give CPU back.
	ReclaimedMemory                   // Killed by the agent or the keeper to give memory back.
	OverMemory                        // It passed its own memory request.
	LeaseExpired                      // Its node's grant was not renewed.
	NodeLost                          // Its node went silent, or came back without it.
	Stopped                           // The scheduler asked.
	PastDeadline                      // It ran for longer than its spec allows.
	FailedToStart                     // Admitted, but its command or image could not be run.
	KernelOOM                         // Within its own request, but the kernel killed it when batch as a whole ran out.
	Drained                           // An operator's cap, drain or switch took the room.
	OverDisk                          // It passed the bound on scratch space.
	NodeFault                         // Its node could not start it or keep it, as when the disk is full or containerd is down.
	BadOutput                         // It exited with 0, but an output is missing or can't be kept. The Cause says which.
)

var reasonNames = [...]string{
	"unknown", "exited", "reclaimed_cpu", "reclaimed_memory", "over_memory", "lease_expired", "node_lost",
	"stopped", "deadline", "failed_to_start", "kernel_oom", "drained", "over_disk", "node_fault", "bad_output",
}

func (r Reason) String() string { return name(reasonNames[:], uint8(r)) }

// Disrupted reports whether the container was killed through no fault of its own, so that running it again is right.
func (r Reason) Disrupted() bool {
	switch r {
	case ReclaimedCPU, ReclaimedMemory, LeaseExpired, NodeLost, KernelOOM, Drained, NodeFault:
		return true
	default:
		return false
	}
}

// Kill reports whether something other than the container and its scheduler ended it.
func (r Reason) Kill() bool {
	return r != 0 && r != Exited && r != Stopped && r != FailedToStart && r != BadOutput
}

// Tally counts ends. Its index is a Reason.
type Tally [len(reasonNames)]uint64

// Count adds one end. A reason from a later version counts as the zero one.
func (t *Tally) Count(r Reason) {
	if int(r) >= len(t) {
		r = 0
	}
	t[r]++
}

// Refusal is why a container was not started.
type Refusal uint8

// The refusals. Their numbers are stored and sent.
const (
	StaleVersion Refusal = iota + 1 // The grant has another version now.
	NoRoom                          // It would take the node's allocations above the target.
	GrantClosed                     // The grant is no longer renewed, or the node can't enforce its limits.
	NoLink                          // The node is unknown, in another pool, or lost its link before it heard the order.
	StaleSession                    // A newer session has fenced the caller's.
	Withdrawn                       // The id was stopped before it started.
	NotAllowed                      // The node's operator does not allow this image or user.
	Overloaded                      // A queue is at its bound, or the node has started as many as it may in one step.
	PoolFull                        // It would take the pool's containers above the total that its policy allows.
)

var refusalNames = [...]string{
	"unknown", "stale_version", "no_room", "grant_closed", "no_link", "stale_session", "withdrawn", "not_allowed",
	"overloaded", "pool_full",
}

func (r Refusal) String() string { return name(refusalNames[:], uint8(r)) }

func name(names []string, n uint8) string {
	if int(n) >= len(names) {
		return names[0]
	}
	return names[n]
}

// MaxDetail bounds End.Detail, in bytes.
const MaxDetail = 400

// Clip makes any text fit for End.Detail.
func Clip(detail string) string {
	return strings.ToValidUTF8(detail[:min(len(detail), MaxDetail)], "")
}

// End is how a container ended.
type End struct {
	Reason Reason
	Cause  Cause `json:",omitempty"`
	// SavesCheckpoint means that its node saves its checkpoint after this end. See [Spec.CheckpointAfter].
	SavesCheckpoint bool `json:",omitempty"`
	// LeftMessage means that it wrote to [MessagePath].
	LeftMessage bool `json:",omitempty"`
	// OutputOnNode means that it exited, or passed one of its own limits, on a node with no store, so its output lasts only as long as that node keeps it.
	OutputOnNode bool   `json:",omitempty"`
	ExitCode     int32  // 128 plus the signal's number if a signal ended it.
	Detail       string // For people: the readings behind a kill, or the error of a failed start. Programs go by the other fields.
	// SmallPages is the least [grant.Outlook.SmallPages] of a node on which it is worth starting again. A kill sets it if its
	// memory was slow to free. An exit sets it to the most that it kept in small pages, unless it was of the kind [grant.BornHuge] or was never collapsed.
	SmallPages grant.Bytes `json:",omitempty"`
	Usage      Usage       `json:",omitzero"`
}

// NotWritten is in the error for a named file that a container did not leave, and in none for output that is lost.
const NotWritten = "the container left no such file, or its spec did not name it"

// Record is what the ledger knows of an id.
type Record struct {
	ID       ID
	Pool     string
	Node     string
	Request  grant.Resources
	State    State
	Stopping bool    // A stop is committed, and the end has not come yet.
	End      End     // Set when State is Ended.
	Refusal  Refusal // Set when State is Refused.
	// StopReason is set from the stop on, however the container then ends.
	StopReason StopReason `json:",omitempty"`
	// Disallowed may be set when Refusal is NotAllowed.
	Disallowed Disallowed `json:",omitempty"`
	// EndedAt is when the ledger recorded the end or the refusal, in Unix seconds. It is zero if that is not known.
	EndedAt int64
}

//go:build linux

package record

import "time"

// Way is a way to close nodes to batch.
type Way string

// The ways.
const (
	Cordon    Way = "cordon"
	Drain     Way = "drain"
	StopAll   Way = "stop"
	StopPool  Way = "stop-pool"
	Cap       Way = "cap"
	Calendar  Way = "calendar" // A cap, in a window of the calendar.
	Override  Way = "override" // A cap, between two times.
	Total     Way = "total"    // On the sum of all the nodes. It kills nothing.
	Move      Way = "move"     // To a pool that is not the scheduler's.
	SwitchOff Way = "off"
	FullDisk  Way = "full-disk"
)

// Caps are the ways that cap each node.
var Caps = []Way{Cap, Calendar, Override}

// Closure was begun at Sent, or was set to begin then, and was certainly in force from From until its event's time.
type Closure struct {
	Sent, From Time
	Way        Way
	Nodes      []string
	Within     time.Duration `json:",omitempty"` // A drain's time, or a cap's grace.
	Cap        Size          `json:",omitzero"`
}

// Guard is something that Sublet must not allow.
type Guard string

// The guards.
const (
	Roles    Guard = "roles"    // A call that the certificate does not allow.
	Members  Guard = "members"  // A command that would put the ledger at risk.
	BadDisks Guard = "bad-disk" // A member that goes on with a full or damaged disk, or does not say why it stops.
	Alarms   Guard = "alarms"   // A restore of which nobody is told.
	Walls    Guard = "walls"    // What a container must not reach, or be.
)

// Attempt is one try at a guard.
type Attempt struct {
	Guard   Guard
	What    string
	Allowed bool   `json:",omitempty"`
	Unclear bool   `json:",omitempty"` // It failed, but perhaps not because of the guard.
	Said    string `json:",omitempty"`
}

// Restore is written when the old cluster, or the old queue, has stopped, and before the new one starts.
type Restore struct {
	Began, Saved Time // Of the backup.
}

// Submit is written before a task goes to Sublet's own scheduler, and again with its number if it was acknowledged.
type Submit struct {
	Task
	Sent   Time
	Number uint64 `json:",omitempty"`
	By     string `json:",omitempty"` // The scheduler that answered.
}

// Cancel is written before a task is cancelled.
type Cancel struct{ Number uint64 }

// The final states of a task, as the API names them.
const (
	Succeeded = "TASK_STATE_SUCCEEDED"
	Failed    = "TASK_STATE_FAILED"
	Cancelled = "TASK_STATE_CANCELLED"
)

// Queued is a task as a list showed it. It is written when it differs from the last list's, and for the last list of all.
type Queued struct {
	Number     uint64
	Key, State string
	Code       int `json:",omitempty"`
}

// Final reports whether the task has ended for good.
func (q Queued) Final() bool {
	return q.State == Succeeded || q.State == Failed || q.State == Cancelled
}

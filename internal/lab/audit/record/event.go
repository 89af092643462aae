//go:build linux

// Package record is the audit's evidence: what its scheduler sent and got back, what the containers and services
// wrote of themselves, and which faults were made. Each writer appends JSON lines to a file of its own machine.
package record

import (
	"fmt"
	"strings"
	"time"
)

// Time counts from the Unix epoch, on a [Clock].
type Time = time.Duration

// Event is one line. Exactly one of its pointers is set.
type Event struct {
	At Time

	Ask     *Ask     `json:",omitempty"`
	Answer  *Answer  `json:",omitempty"`
	Call    *Call    `json:",omitempty"`
	Stop    *Stop    `json:",omitempty"`
	Opened  *Opened  `json:",omitempty"`
	Session *uint64  `json:",omitempty"` // The number of the pool's newest, when a broker first told the observer of it.
	Ends    *Ends    `json:",omitempty"`
	Grants  *Grants  `json:",omitempty"`
	Phase   *Phase   `json:",omitempty"`
	Life    *Life    `json:",omitempty"`
	Census  *Census  `json:",omitempty"`
	Service *Service `json:",omitempty"`
	Fault   *Fault   `json:",omitempty"`

	Closure *Closure `json:",omitempty"`
	Attempt *Attempt `json:",omitempty"`
	Restore *Restore `json:",omitempty"`

	Submit *Submit `json:",omitempty"`
	Cancel *Cancel `json:",omitempty"`
	Queued *Queued `json:",omitempty"`

	QueueRestore *Restore `json:",omitempty"`

	Plan   *Plan   `json:",omitempty"`
	Job    *Job    `json:",omitempty"`
	Fetch  *Fetch  `json:",omitempty"`
	Turned *Turned `json:",omitempty"`

	Pod      *Pod      `json:",omitempty"`
	PodEvent *PodEvent `json:",omitempty"`
}

// Size is thousandths of a core, and bytes.
type Size struct{ CPU, Memory int64 }

// Plus returns the sum.
func (s Size) Plus(o Size) Size { return Size{s.CPU + o.CPU, s.Memory + o.Memory} }

// Max returns the larger of each part.
func (s Size) Max(o Size) Size { return Size{max(s.CPU, o.CPU), max(s.Memory, o.Memory)} }

// Exceeds reports whether either part is above o's.
func (s Size) Exceeds(o Size) bool { return s.CPU > o.CPU || s.Memory > o.Memory }

// Task is what a container is told to do.
type Task struct {
	ID       string // In Sublet's own queue, its key.
	Request  Size
	Runs     time.Duration
	Notice   time.Duration `json:",omitempty"` // With one, it carries on after SIGTERM.
	Deadline time.Duration `json:",omitempty"`
	Greedy   bool          `json:",omitempty"` // It takes twice the memory that it requests.
	Priority int32         `json:",omitempty"`
	Code     int           `json:",omitempty"` // Its exit code.
	Spins    bool          `json:",omitempty"` // It uses all the CPU that it can get.
	Image    string        `json:",omitempty"` // It runs from this image, not as a bare command.
	Rival    bool          `json:",omitempty"` // A second spec under an id that is already in use.
	InJob    bool          `json:",omitempty"` // It reads its input and writes results, and its ID is its job's key.
	Flaky    int           `json:",omitempty"` // In a job, the percentage of attempts that exit with a code other than 0.
}

// Ask is one attempt to allocate. It is on disk before it is sent.
type Ask struct {
	Task
	Node, Version, Session string
	Cursor                 string `json:",omitempty"`
	Pod                    string `json:",omitempty"` // The UID of a lent pod.
	Outdated               bool   `json:",omitempty"` // Its version, session or cursor is from before a restore.
}

// The outcomes and states that the judge tells apart, as the API names them.
const (
	Acknowledged = "OUTCOME_ACKNOWLEDGED"
	Refused      = "OUTCOME_REFUSED"
	Expired      = "OUTCOME_EXPIRED"
	Conflict     = "OUTCOME_CONFLICT"

	StateEnded   = "STATE_ENDED"
	StateRefused = "STATE_REFUSED"
)

// Answer is the reply to an Ask.
type Answer struct {
	ID, Outcome   string
	Node, Refusal string `json:",omitempty"`
	Rival         bool   `json:",omitempty"`
}

// Call is a finished call to allocate, or a heartbeat.
type Call struct {
	Sent           Time
	Method, Broker string
	Error          string `json:",omitempty"` // A Connect code.
}

// Stop is written once before a stop is sent, and again if it was committed.
type Stop struct {
	Sent        Time
	ID, Session string
	Done        bool `json:",omitempty"`
}

// Opened is a new session.
type Opened struct {
	Sent          Time
	Session, Head string
	Number        uint64
	Unfinished    []string
}

// Ends is a piece of the stream of ends, or, with no cursors, a page of the ledger's list of containers.
type Ends struct {
	From, To string
	Records  []Final
}

// Final is the ledger's record of an id.
type Final struct {
	ID, Node, State string
	Reason          string `json:",omitempty"`
	Code            int    `json:",omitempty"`
	Detail          string `json:",omitempty"`
}

// Grants is what a broker said of some nodes. Sent is set only for a list, whose content is no older than that.
type Grants struct {
	Sent   Time `json:",omitempty"`
	Broker string
	Grants []Grant
}

// Grant is one node's.
type Grant struct {
	Node, Version             string
	Target, Amount, Allocated Size
	Hold, Expiry              time.Duration
	Cursor                    string `json:",omitempty"`
}

// Suite is a kind of run.
type Suite string

// The suites.
const (
	Faults     Suite = "faults"     // Parts fail.
	Operations Suite = "operations" // An operator changes the policy and the members, and disks go bad.
	Squeeze    Suite = "squeeze"    // The services keep most of the CPU for minutes, in a pool that does not overcommit.
	Overcommit Suite = "overcommit" // The same, on the default terms.
	Surges     Suite = "surges"     // The services jump every few seconds, often while their agent is away.
	Backup     Suite = "backup"     // The ledger is restored from a backup.
	Snapshot   Suite = "snapshot"   // Every disk of the ledger is put back.
	Moves      Suite = "moves"      // A node changes pool, and the brokers that it knew are replaced.
	Tasks      Suite = "tasks"      // Sublet's own scheduler and its standby place the work, and fail.
	Jobs       Suite = "jobs"       // The same, for jobs with files, retries and an order.
	QueueDisks Suite = "queue"      // The disks of Sublet's own scheduler fill, are damaged, and are restored from a backup.
	Isolation  Suite = "isolation"  // Containers try what they must not reach.
)

// Queued reports whether Sublet's own scheduler places the suite's work.
func (s Suite) Queued() bool {
	return s == Tasks || s == ZoneTasks || s == Jobs || s == QueueDisks || s == Isolation
}

// Squeezes reports whether the services keep most of the CPU for minutes.
func (s Suite) Squeezes() bool { return s == Squeeze || s == Overcommit }

// Phase marks the end of a run.
type Phase string

// The phases, in order.
const (
	Settled  Phase = "settled"  // Every id has ended, or has had time to. The scheduler now stops what is left.
	Finished Phase = "finished" // It has waited for those ends.
)

// Life is a container's own proof that it ran at that time.
type Life struct {
	ID, Node string
	Key      string        `json:",omitempty"` // Of its task, if Sublet's own scheduler chose its id.
	Input    string        `json:",omitempty"` // In its first line, the digest of what a job's task was given.
	Warned   bool          `json:",omitempty"` // It has had SIGTERM.
	Started  bool          `json:",omitempty"`
	Rival    bool          `json:",omitempty"`
	CPU      time.Duration `json:",omitempty"` // Used so far.
	Overfull bool          `json:",omitempty"` // It holds more memory than it requested.
	Exit     *int          `json:",omitempty"`
}

// Census lists the containers whose cgroups had a process at or after that time. One that is squeezed hard may not
// write a line of its own for many seconds.
type Census struct {
	Node    string
	IDs     []string
	Outside []string `json:",omitempty"` // Those of them that were not beneath batch's cgroup.
	Ushered bool     `json:",omitempty"` // Ushers that move all threads had their hooks attached, and were not stopped.
}

// Service is a service's own account of itself.
type Service struct {
	Node              string
	Capacity, Request Size
	Wants             Size          // Its demand since the last line.
	Holds             int64         // The memory that it has touched.
	CPU               time.Duration // Used so far.
	Spread            int           `json:",omitempty"` // How many different cores its spinning threads were last on.
	Grows             Time          `json:",omitempty"` // When it will next want memory, if it knows.
	Died              bool          `json:",omitempty"` // Written by its parent, which had not ended it.
}

// Role is the kind of a fault's targets.
type Role string

// The roles. An agent is the process alone, and a node is the whole machine.
const (
	Broker    Role = "broker"
	Scheduler Role = "scheduler"
	Agent     Role = "agent"
	Keeper    Role = "keeper"
	Node      Role = "node"
	Queue     Role = "queue" // One of Sublet's own schedulers, which has a standby.
)

// Harm is what a fault does.
type Harm string

// The harms.
const (
	Kill      Harm = "kill" // On a node, a power loss.
	Pause     Harm = "pause"
	Partition Harm = "partition" // Each target is cut off from everything, the other targets too.
	Mute      Harm = "mute"
	Deafen    Harm = "deafen"
	Wipe      Harm = "wipe"
	Rollback  Harm = "rollback"
	Silence   Harm = "silence" // The scheduler places work, but sends no heartbeat.
	Jump      Harm = "clock"
	Restart   Harm = "restart" // It is asked to stop, as in an upgrade.
	Revoke    Harm = "revoke"  // Of its certificate.
	Replace   Harm = "replace" // A member is taken out for good.
	Spoil     Harm = "spoil"   // A member's disk is full or damaged.
	// Wait has two targets: a member that is down, and one that has started meanwhile, and so must not vote.
	Wait Harm = "wait"
)

// Fault was certainly in force from From until its event's time.
type Fault struct {
	From    Time
	Harm    Harm
	Role    Role
	Targets []string
	Drift   time.Duration `json:",omitempty"` // How far the writer's wall clock had moved from its Clock.
}

// Older reports whether version a of a node's grant came before b. A version reads CLUSTER.EPOCH.COUNTER.
func Older(a, b string) bool {
	place := func(version string) (epoch, counter uint64) {
		_, rest, _ := strings.Cut(version, ".")
		_, _ = fmt.Sscanf(rest, "%d.%d", &epoch, &counter) // No version is older than any.
		return epoch, counter
	}
	epochA, counterA := place(a)
	epochB, counterB := place(b)
	return epochA < epochB || epochA == epochB && counterA < counterB
}

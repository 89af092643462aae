package ledger

import (
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/pki/registry"
)

// Verdict is what the ledger made of a batch or a command. Anything but Done changed nothing.
type Verdict uint8

// The verdicts. Their numbers are sent.
const (
	Done           Verdict = iota + 1
	Fenced                 // The batch's broker, or the command's epoch or session, has been replaced.
	Repeated               // The batch has applied before, or is below the floor. Its outcome is unknown.
	Twin                   // Another machine holds the node's name.
	Raced                  // The session or policy version to be replaced is not the current one.
	SchedulerLives         // A standby may not take over yet.
	Expired                // The id has no record, and its cursor is older than the history.
	Conflict               // The id is in use with another spec or pool.
	Full                   // Unread ends, cordons or revoked serials are at their bound.
	Absent                 // The id has no record, and the command only looked.
	Unchanged              // The closures were already as asked, so no version was made.
	Stranger               // The node has no proof that it may join the pool, and was not in it.
)

// Result answers one Batch. Its slices run parallel to the batch's, and are empty unless Verdict is Done.
type Result struct {
	Verdict Verdict
	Cluster grant.ClusterID
	Stamp   api.Stamp
	Pools   []PoolStatus // Every pool that has had a session or a record, after the batch.

	Joined    BrokerID
	SetPolicy Verdict
	Revoke    Verdict
	Registry  *registry.Reply // Nil before format 4.

	Changes    []Verdict
	Reconciles []Reconciled
	Attaches   []Attached
	Opens      []Opened
	Stops      []Found
	Allocates  []Found
	Tick       *Ticked
}

// PoolStatus is the state of a pool's session and of its stream of ends.
type PoolStatus struct {
	Name                                string
	Session                             uint64
	Alive                               bool
	LastBeat                            time.Duration // On the ledger's clock: when the newest counted heartbeat was heard.
	Head                                uint64        // The number of the newest end.
	Confirmed                           uint64
	Live                                int // Intents and running containers.
	Ended                               container.Tally
	KilledCPUMillis, DeliveredCPUMillis uint64
	Backlogged                          bool // Its unconfirmed ends are at their bound.
}

// Attached answers an Attach.
type Attached struct {
	Verdict Verdict
	Epoch   grant.Epoch
	// Running is what the node is known to have run in this boot, and has not reported ended. One that lacks any may be
	// a copy of the machine's memory, and the original is surely empty only after GoneWithin.
	Running    []container.ID
	GoneWithin time.Duration
}

// Reconciled answers a Reconcile.
type Reconciled struct {
	Verdict Verdict
	Stop    []container.ID // Held containers that are to be stopped, ended already, or unknown.
	Guests  []Guest        // Held containers that are not of the Reconcile's pool, if it names one.
}

// Guest is a container on a node of another pool than its own.
type Guest struct {
	ID   container.ID
	Pool string // Empty for a stray: one that has no unfinished record on that node.
}

// Opened answers an Open. [Snapshot.Opened] gives the rest of what the scheduler needs.
type Opened struct {
	Verdict Verdict
	Session uint64 // The pool's current session.
}

// Found answers an Allocate or a Stop with the id's record, if Verdict is Done.
type Found struct {
	Verdict  Verdict
	State    container.State
	Stopping bool
	Refusal  container.Refusal
	Node     string
	Epoch    grant.Epoch // Of the intent, while the record is not final.
}

// Ticked answers a Tick.
type Ticked struct {
	Mail     []Mail // All that is unread. A broker must act on it before it renews on the strength of this tick.
	Peers    []Peer
	Stores   []Store   // As in [Head].
	Policy   *Policy   // If the broker's is not the one in force.
	Revoked  *Revoked  // Likewise.
	Closures []Closure // With Policy: all of them. Never changed in place.
	// SinceRollback is how long ago the ledger last found that it had been rolled back, or zero.
	SinceRollback time.Duration
	Strays        bool              // As in [Head.StraysUntil].
	Earlier       []grant.ClusterID // As in [Head].
	DoubtedFrom   int64             // As in [Head] while the doubt lasts, and otherwise zero.
	// SinceForerunner is how long ago it was restored, rolled back, or founded in another's place; or zero.
	SinceForerunner time.Duration
	StraysFor       time.Duration // How much longer Strays will hold, at least. A leader of 0.5.0 does not say.
	LeaseLimit      time.Duration // As [Limits.Lease].
}

// Mail tells a broker of something that another broker committed.
type Mail struct {
	Seq   uint64
	Epoch grant.Epoch
	Stop  container.ID // The container to stop on that link. Empty means that the link is superseded, unless Twin is set.
	Twin  bool         // Format 4. Another machine has been refused that link's name.
}

// Peer is a broker that is not fenced.
type Peer struct {
	api.Broker
	ID       BrokerID
	Links    int
	Heard    time.Duration // As in Broker.
	Absent   bool          // It has not ticked in this era.
	MaxLease time.Duration // As in Broker.
}

// Revoked is the set of revoked certificate serials.
type Revoked struct {
	Version uint64
	Serials []string // Sorted, and never changed in place.
}

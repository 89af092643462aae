// Package link holds what an agent and a broker say to each other, as plain Go values.
//
// A link is one ordered connection. The agent sends a Hello and the broker answers with a Welcome. The agent's first
// Report then carries its whole state. After that each side sends its newest state, never a queue of old ones.
// A receiver may keep the slices of a message, so a sender never reuses them.
package link

import (
	"cmp"
	"io"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/mono"
)

const (
	// ReportEvery is the longest that an agent goes without a Report. The broker answers each such Beat.
	// A new delay of 3 s on top of it must stay under Silence.
	ReportEvery = 1500 * time.Millisecond
	// LeastHold is the shortest hold of a lease. A shorter one would lapse in an ordinary election, which stops renewals for a few seconds.
	LeastHold = 10 * time.Second
	// Silence is how long either side waits for a message on a working link. The link then takes no new work.
	// The broker gives it up, and the agent does once it has another.
	Silence = 5 * time.Second
	// Handshake is how long either side waits for each step of a new link: the dial, the Welcome, the first Report.
	// It is longer than Silence so that a slow network does not make agents redial for ever.
	Handshake = 15 * time.Second
)

// Incarnation is drawn at random at each start of an agent or a broker.
type Incarnation uint64

// Hello opens a link.
type Hello struct {
	Node        string
	Machine     string // Tells apart two machines that claim one node name. It survives the loss of the agent's disk.
	Incarnation Incarnation
	Attempt     uint64 // Rises with each Hello of one incarnation, so that a late one can't displace its successor.
	Labels      map[string]string
	Capacity    grant.Resources

	// Boot tells apart two clones of one Machine. It outlasts the agent, and ends with the machine's containers.
	Boot string
	// Part tells apart two clones that are parts of one machine, and so have one Boot. It outlasts the agent. It is empty for a whole machine.
	Part string
	// Seen is the newest stamp that the agent has had from Cluster. It shows up a ledger that was rolled back.
	Cluster grant.ClusterID
	Seen    api.Stamp
	// WelcomedAt is the UnixTime of its last Welcome to Cluster, or zero.
	WelcomedAt int64
	// LastEpoch is the newest that this incarnation has had in Cluster. It tells apart two copies of a machine's memory.
	LastEpoch grant.Epoch
	// Pools are those that its certificate names, or nil for any. They are not sent: a broker reads them in the certificate.
	Pools []string
	Level grant.Level
	// RevokedVersion names the list of revoked certificates that the agent has. Empty asks for no [Revoked].
	RevokedVersion string
}

// NameTaken is the Rejected of a Welcome to a twin or a clone.
const NameTaken = "another machine has this node's name, and has not been reported lost; after a reboot that takes about 40 s, and a copy of a machine needs its own certificate"

// Welcome answers a Hello, once the attach is committed.
type Welcome struct {
	Cluster  grant.ClusterID
	Epoch    grant.Epoch
	Pool     string
	Rejected string // If set, why there is no link. The broker then hangs up.
	// Brokers lists the live brokers' addresses, so that an agent can dial those that joined after it was set up.
	Brokers  []string
	Stamp    api.Stamp
	Broker   uint64 // Its id in the ledger.
	UnixTime int64  // On the broker's wall clock.
}

// Spare, in place of a Hello, asks a broker to keep the connection until the agent needs it.
type Spare struct {
	Of uint64 // The Broker of the Welcome of the link that it stands in for. Zero asks for no Warning.

	RevokedVersion string // As in Hello.
	// Knock, on a spare that is kept, says that the agent's link is silent. It asks for a Warning that Invites.
	Knock bool
}

// Warning, on a spare connection, says that the ledger does not hear from the agent's broker. At the first, the agent
// asks its broker for an Order. At the last it moves to the spare, unless it has had an Order that is not Adrift.
type Warning struct {
	First, Last bool
	Invites     bool // It answers a knock: this broker would take the link now.
}

// Move asks an agent to relink to another broker, which has room. It passes between the shells; no core sees it.
type Move struct {
	To string // host:port
}

// StoreSeen tells an agent the id of the cluster's store, ahead of the Welcome and after each change. A broker
// with no store sends none. It passes between the shells; no core sees it.
type StoreSeen struct {
	ID string // Empty while the broker knows of none, or the store has lost it and has no other.
	// StandIn is what the store has in its place. An agent that finds the same there has the true store, and puts ID back.
	StandIn string
}

// Revoked gives an agent the ledger's list of revoked certificates, on a link or a spare. It passes between the shells.
type Revoked struct {
	Serials string // One to a line.
}

// Report is what an agent sends.
type Report struct {
	Epoch grant.Epoch
	Sent  mono.Time // On the agent's clock. A renewal echoes it.
	Beat  bool      // Asks for an Order in reply, with a renewal if the broker may give one.

	Offer   grant.Resources
	Falls   uint64 // How often this incarnation's offer has fallen.
	Outlook grant.Outlook
	Usage   Usage

	// Whole marks the first Report of a link. Its Held and Ends together list every container on the node.
	Whole   bool
	Held    []Held
	Lease   grant.Lease // With Whole: what is left, from Sent, of the lease of earlier links. No renewal ends sooner.
	Answers []Answer    // One for each Start, and never later than that container's Ended.
	Ends    []Ended     // Each is sent once on each link, until an Order's Settled names it.

	// Lists says that Services has all of the node's services.
	Lists    bool
	Services []Service
}

// Held is a container whose processes are not yet gone.
type Held struct {
	ID      container.ID
	Request grant.Resources
}

// Answer is the node's word on a Start.
type Answer struct {
	ID         container.ID
	Refusal    container.Refusal    // Zero means that the node admitted it.
	Disallowed container.Disallowed // May be set with NotAllowed.
}

// Ended is a container whose processes are gone and whose memory is free.
type Ended struct {
	ID  container.ID
	End container.End
}

// Usage is the node's account of its offer, for people and metrics. No promise rests on it.
type Usage struct {
	Services  grant.Resources // In use by services and by everything else that is not batch.
	Requested grant.Resources // Requested by services.
	Batch     grant.Resources // In use by batch.
	Reserve   grant.Resources // Kept free for the services' next move.
	Limit     grant.Resources // What batch may use this instant.
	Pressure  float32         // The share of time in which a service waited for a CPU.
	Bound     Bound
	Waiting   uint32 // Containers that have had under a third of their CPU over the last minute.
	// Probed means that some service has a latency probe, and OverTarget that one's p99 is over its target. They are for people.
	Probed, OverTarget bool `json:",omitempty"`
	// Unmeasured means that it has services, and none has a probe or readings of CPU pressure.
	Unmeasured bool     `json:",omitempty"`
	Ushers     Ushering `json:",omitempty"`
}

// Ushering is whose threads a node's ushers move. It is for people, and has the numbers of host.Ushering.
type Ushering uint8

// String returns the name of the agent's setting for that.
func (u Ushering) String() string { return [...]string{"off", "batch", "all"}[min(u, 2)] }

// Unlent returns what a node with that capacity and target neither uses nor lends.
func (u *Usage) Unlent(capacity, target grant.Resources) grant.Resources {
	return capacity.Beyond(u.Services.Add(u.Batch.Max(target)))
}

// Bound names what holds a node's offer down.
type Bound uint8

// The bounds. Their numbers are sent.
const (
	BoundIdle        Bound = iota // Only the services' present use and the reserve.
	BoundHistory                  // Recent peaks, or lending that cost work.
	BoundForecast                 // A rise that earlier days or the present ramp foretell.
	BoundLatency                  // CPU pressure or a latency probe.
	BoundNewService               // A service that counts at its request until it has a history.
	BoundBlind                    // A missing or stale reading.
	BoundUnenforced               // A limit that could not be written.
	BoundSwitchedOff              // The node's local off switch.
	BoundCantStart                // The node can start no container.
	BoundReclaimCost              // What batch's memory would cost to free.
	BoundService                  // A service allows no batch beside it.
)

var boundNames = [...]string{
	"idle", "history", "forecast", "latency", "new_service", "blind", "unenforced", "switched_off", "cant_start", "loan", "service",
}

func (b Bound) String() string {
	if int(b) >= len(boundNames) {
		return "unknown"
	}
	return boundNames[b]
}

// Order is what a broker sends. The agent applies Terms first, then Stops, then Starts.
type Order struct {
	Terms   Terms // Always the newest. Their Version is zero until the broker has reconciled the first Report.
	Starts  []Start
	Stops   []container.ID
	Settled []container.ID // Ends that the ledger has, so the node may forget them.
	Stamp   api.Stamp      // The newest that the broker has had.
	Adrift  bool           // The broker has not heard from the ledger lately.
	Behind  time.Duration  // How long reports wait for the broker, if it is overloaded. The next Order may be as late.
	Brokers []string       // As in Welcome, whenever the list has changed.
	// Due adds to what earlier Orders gave. In an Order that renews the lease, it replaces that.
	Due []Due
	// Pending, beside a Target with no memory, says that the ledger may still hold a start that the node has not admitted.
	Pending bool
	// Briefed says that Briefs replaces all that the node was told of its services. The agent applies it before any Start.
	Briefed    bool
	Briefs     []Brief
	PoolLearns bool // With Briefed: the worst surge of a service that gives none is learned.
}

// Due is a deadline for one container, where the node's own lease and Fit don't speak for it.
type Due struct {
	ID     container.ID
	Within time.Duration // Of this message's arrival.
	Reason container.Reason
	// LastBeat, if set, names the scheduler's heartbeat that this follows from. The earliest deadline for one stands, since a
	// broker that started later can't tell how long the ledger's clock has stood still.
	LastBeat time.Duration
}

// Terms is the node's side of a grant. Node and broker each work out the amount, with [grant.Follow].
type Terms struct {
	Version grant.Version
	Falls   uint64 // Of the Report that Target was made from. The agent admits only if this is its current count.
	Target  grant.Resources
	// Renews is the Sent of the Report that the newest renewal on this link answers, or zero. The lease starts there.
	Renews mono.Time
	Lease  grant.Lease
	// Fit says that allocations must come down to FitTo within FitWithin of this message's arrival:
	// an operator's cap, drain or stop switch.
	Fit       bool
	FitTo     grant.Resources
	FitWithin time.Duration
	NoSqueeze bool // The pool wants work killed, not slowed, when the target falls below it.
	Sharing   grant.Sharing
}

// Start orders one container. It is sent once, on the link of its intent's epoch, and never on another.
type Start struct {
	ID      container.ID
	Version grant.Version
	Spec    *container.Spec
}

// LogQuery asks a node for a piece of a container's output. It passes between the shells; no core sees it.
type LogQuery struct {
	Tag    uint64 // Echoed by the LogChunk.
	ID     container.ID
	Output container.Output
	Offset int64
	Limit  int  // See Most.
	Wait   bool // The answer may wait for up to LogWait, until there is something at Offset or the output has ended.
}

// Most returns how many bytes may be sent. A node of 0.3.0 sends up to UsualLogChunk whatever it is asked.
func (q LogQuery) Most() int { return min(cmp.Or(max(0, q.Limit), UsualLogChunk), MaxLogChunk) }

const (
	// MaxLogChunk bounds LogChunk.Data.
	MaxLogChunk = 1 << 20
	// UsualLogChunk is the most that a broker of 0.3.0 accepts.
	UsualLogChunk = 64 << 10
	// LogWait is short of the time after which a client asks a second broker.
	LogWait = time.Second
)

// LogChunk answers a LogQuery.
type LogChunk struct {
	Tag    uint64
	Offset int64 // Where Data starts. It is past the query's offset if the bound on logs has dropped output.
	Data   []byte
	Done   bool // The container has ended, and there is nothing after Data.
	Error  string
	// Written is how many bytes a stream that is still open has had. It is zero otherwise.
	Written int64
	Size    int64  // The offset at which the output ends at present. Zero from 0.3.0.
	Pool    string // The node's when the container began. It may be empty, and always is until the end.
}

// LogPart is all that a node has of one of a container's outputs.
type LogPart struct {
	container.Output
	Start int64 // The offset of its first byte. The bound on logs has dropped what came before.
	Size  int64 // From Start on.
	Data  io.Reader
}

// LogsBusy is the one Error of a LogChunk that passes. Brokers know it by its text, so that must not change.
const LogsBusy = "too many reads of this node's output at once; try again"

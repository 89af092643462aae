package adapter

import (
	"strings"

	"sublet.example/sublet/client/session"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/batch/placement"
	"sublet.example/sublet/mono"
)

// uid is a pod's UID.
type uid string

// facts is what Kubernetes says of a pod that is not finished.
type facts struct {
	bound, running, deleting bool
	priority                 int32
	work                     work
}

// stage is how far a pod has come.
type stage uint8

const (
	unprepared stage = iota // It has no spec yet, and no container.
	queued
	offered  // Room is kept for a lent pod, until kube-scheduler asks for its binding.
	starting // A node was asked, and has not answered.
	running
	ended    // Its container ran, or may have.
	rejected // It can't run here.
	deleted  // It was deleted before it started.
	lost     // It may have run, but the ledger has no word of that.
)

func (s stage) live() bool  { return s == starting || s == running }
func (s stage) final() bool { return s >= ended }

// fate is what a pod's status should say.
type fate struct {
	stage     stage
	overdue   bool        // It has waited for remarkAfter.
	lacks     grant.Bytes // The small pages for which it waits, if it does.
	barred    string      // What some nodes do not allow, if it waits for another.
	forbidden string      // Why it may no longer run, if that was found after its start.
	container container.ID
	node      string
	end       container.End // Of a rejected pod, only the Detail.
}

type pod struct {
	uid uid
	facts
	fate
	wanted     bool // Kubernetes has it, and it is not finished.
	stopping   bool
	aside      bool            // It is queued, but in no line. See nodeFor.
	spec       *container.Spec // Set while it is queued, offered or live. An inherited one has only its request.
	builtAt    mono.Time
	triesAhead int        // See [precedence].
	turn       *turn      // Set while its spec is built again, or it is offered.
	only       grant.Arch // Zero if any will do.
	ticket     placement.Ticket
	team       placement.Team
	charged    charge
	lent       *lentPod    // Nil for a pod of the virtual Node.
	nodeIndex  int         // If attempts is set.
	epoch      grant.Epoch // Of that node's link.
	smallRoom  grant.Bytes // What that node could hold in small pages.
	signalled  before
	attempts   int
	refusers   refusers
	startedAt  mono.Time // Zero unless this session saw it start.
	pin        *pin
}

// inherited reports whether a live pod's container was asked for by an earlier session.
func (p *pod) inherited() bool { return p.attempts == 0 }

// abandoned reports whether the pod is finished, gone, or being deleted.
func (p *pod) abandoned() bool { return !p.wanted || p.deleting }

// turn is the room that a pod was given, which is kept for it for a while.
type turn struct {
	node  *session.Node
	room  grant.Resources // Zero once it is let go.
	until mono.Time

	// Of an offer:
	held    bool // The pod waits for the rest of its group, and until means nothing.
	chosen  bool // The node has passed the scheduler's filters.
	open    bool // The pod has no nominee. See preferences.go.
	binding bool // The scheduler has asked for the binding.

	alternatives []string // The other nodes that the scheduler was given, if the offer is open.
}

const idPrefix = "pod."

// podOf returns the pod that a container's id names. The id is pod.UID.SESSION.ATTEMPT.
func podOf(id container.ID) (uid, bool) {
	rest, ours := strings.CutPrefix(string(id), idPrefix)
	name, _, _ := strings.Cut(rest, ".")
	return uid(name), ours
}

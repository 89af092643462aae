package history

import (
	"sync"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/link"
)

// NodeTap records one node. It is safe for concurrent use, and the order of the calls is the order of the record.
// So call the link's methods on the agent's own goroutine: just before its core takes a message, and as the core
// gives one, whether or not that ever arrives.
type NodeTap struct {
	node int32

	mu    sync.Mutex
	sink  NodeSink
	event Event // Reused, because a pointer given to an interface escapes.
}

// NewNodeTap returns the tap of one node. It serves for the whole run, across restarts of the node and its agent.
func NewNodeTap(sink Sink, node int) *NodeTap {
	return &NodeTap{node: int32(node), sink: sink.Node(node)}
}

func (t *NodeTap) record(e Event) {
	t.mu.Lock()
	t.event = e
	t.event.Node = t.node
	t.sink.Event(&t.event)
	t.mu.Unlock()
}

// Step records one step of the machine. The caller may reuse s and its slices.
func (t *NodeTap) Step(s *Step) {
	t.mu.Lock()
	t.sink.Step(s)
	t.mu.Unlock()
}

// Started records that the machine took a container.
func (t *NodeTap) Started(at time.Duration, id container.ID, request grant.Resources) {
	t.record(Event{At: at, Kind: Started, ID: id, Size: request})
}

// StartedUsing is Started for a machine that knows how much of its request the container will use.
func (t *NodeTap) StartedUsing(at time.Duration, id container.ID, request, use grant.Resources) {
	if use == request {
		use = grant.Resources{}
	}
	t.record(Event{At: at, Kind: Started, ID: id, Size: request, Amount: use})
}

// Died records that a container stopped running: it exited, was killed, or lost power (NodeLost).
// progress is the CPU time of the work that it did in its life.
func (t *NodeTap) Died(at time.Duration, id container.ID, end container.End, progress time.Duration) {
	t.record(Event{At: at, Kind: Died, ID: id, Reason: end.Reason, Cause: end.Cause, ExitCode: end.ExitCode, CPUTime: progress})
}

// Paused records that a container was paused at its memory line, or runs again.
func (t *NodeTap) Paused(at time.Duration, id container.ID, paused bool) {
	kind := Resumed
	if paused {
		kind = Suspended
	}
	t.record(Event{At: at, Kind: kind, ID: id})
}

// Gone records that a container's processes are gone and its memory is free. It follows every Died.
func (t *NodeTap) Gone(at time.Duration, id container.ID) {
	t.record(Event{At: at, Kind: Gone, ID: id})
}

// Changed records that the agent or the machine stopped or started. On a loss of power it comes before the
// containers' Died.
func (t *NodeTap) Changed(at time.Duration, c Condition) {
	t.record(Event{At: at, Kind: Changed, Condition: c})
}

// Welcome records that a Welcome reached the agent.
func (t *NodeTap) Welcome(at time.Duration, w link.Welcome) {
	if w.Rejected == "" {
		t.record(Event{At: at, Kind: Welcomed, Version: grant.Version{Cluster: w.Cluster, Epoch: w.Epoch}})
	}
}

// Report records that a Report left the agent.
func (t *NodeTap) Report(at time.Duration, r *link.Report) {
	t.record(Event{At: at, Kind: Reported, Stamp: r.Sent, Falls: r.Falls, Size: r.Offer})
}

// Order records that an Order reached the agent.
func (t *NodeTap) Order(at time.Duration, o *link.Order) { t.LateOrder(at, 0, o) }

// LateOrder is Order for one that is known to have been on the machine for a while before the agent took it.
func (t *NodeTap) LateOrder(at, unread time.Duration, o *link.Order) {
	terms := &o.Terms
	t.record(Event{
		At: at, Kind: Granted, Unread: unread,
		Version: terms.Version, Falls: terms.Falls, Size: terms.Target, Stamp: terms.Renews, Lease: terms.Lease,
	})
	for i := range o.Starts {
		t.record(Event{At: at, Kind: Ordered, ID: o.Starts[i].ID, Version: o.Starts[i].Version})
	}
}

// Unlinked records that the agent hung up, learned that its connection was gone, or was killed.
func (t *NodeTap) Unlinked(at time.Duration) { t.record(Event{At: at, Kind: Unlinked}) }

// Stalled records that the node's simulation, and so its agent, has waited that long for a CPU.
func (t *NodeTap) Stalled(at, waited time.Duration) {
	t.record(Event{At: at, Kind: Stalled, Unread: waited})
}

// SchedulerTap records the batch scheduler. It is safe for concurrent use. Record a request before it is sent, and
// an answer or an end before it is acted on. A process that may be killed calls [Writer.Flush] in between.
type SchedulerTap struct {
	run *Run

	mu    sync.Mutex
	sink  Sink
	event Event
}

// NewSchedulerTap returns a tap for a scheduler, or a prober, of the run's fleet.
func NewSchedulerTap(sink Sink, run *Run) *SchedulerTap { return &SchedulerTap{sink: sink, run: run} }

func (t *SchedulerTap) record(node string, e Event) {
	index := int32(t.run.NodeNamed(node))
	t.mu.Lock()
	t.event = e
	t.event.Node = index
	t.sink.Fleet(&t.event)
	t.mu.Unlock()
}

// Arrived records that a task of a job joined the queue for the first time. A killed task does not arrive again.
func (t *SchedulerTap) Arrived(at time.Duration, task string, size grant.Resources, job int, runTime time.Duration) {
	t.record("", Event{At: at, Kind: Arrived, Task: task, Size: size, Job: int32(job), CPUTime: runTime})
}

// Requested records a request to run a task. Recording a retry of the same id is optional, unless it names
// another node.
func (t *SchedulerTap) Requested(at time.Duration, task string, r *api.Request) {
	t.record(r.Node, Event{At: at, Kind: Requested, Task: task, ID: r.ID, Version: r.Version, Size: r.Spec.Request})
}

// Probed records a request with a stale version, sent only to see whether the node can be reached.
func (t *SchedulerTap) Probed(at time.Duration, r *api.Request) {
	t.record(r.Node, Event{At: at, Kind: Probed, ID: r.ID})
}

// Answered records the answer to a request or a probe.
func (t *SchedulerTap) Answered(at time.Duration, a *api.Answer) {
	t.record(a.Node, Event{At: at, Kind: Answered, ID: a.ID, Outcome: a.Outcome, Refusal: a.Refusal})
}

// Record records what the scheduler learned of an id from the stream of ends, or from opening a session.
func (t *SchedulerTap) Record(at time.Duration, r *container.Record) {
	switch r.State {
	case container.Running:
		t.record(r.Node, Event{At: at, Kind: Answered, ID: r.ID, Outcome: api.Acknowledged})
	case container.Ended:
		t.record(r.Node, Event{At: at, Kind: Settled, ID: r.ID, Reason: r.End.Reason, ExitCode: r.End.ExitCode})
	case container.Refused:
		t.record(r.Node, Event{At: at, Kind: Settled, ID: r.ID, Refusal: r.Refusal})
	case container.Intent: // Its outcome is still unknown.
	}
}

// Held records the grant that the scheduler now holds for a node, whenever that changes. Closing a grant is a
// change: its target becomes zero.
func (t *SchedulerTap) Held(at time.Duration, g *grant.Grant) {
	t.record(g.Node, Event{At: at, Kind: Held, Version: g.Version, Size: g.Target, Amount: g.Amount, Outlook: g.Outlook})
}

// Forgot records that the scheduler holds no grant any more: it was killed, or it starts afresh.
func (t *SchedulerTap) Forgot(at time.Duration) { t.record("", Event{At: at, Kind: Forgot}) }

// HarnessTap records what the harness itself does and measures.
type HarnessTap struct{ Sink Sink }

// Fault records a fault as it strikes.
func (t HarnessTap) Fault(f Fault) { t.Sink.Fault(f) }

// Brokers records, about once a second, the CPU time that all brokers have used so far (dead ones included) and
// the memory that they hold.
func (t HarnessTap) Brokers(at, cpu time.Duration, rss grant.Bytes) {
	t.Sink.Fleet(&Event{At: at, Node: NoNode, Kind: Measured, CPUTime: cpu, Size: grant.Resources{Memory: rss}})
}

// Finished records the end of the run, tail included. A history without it is cut short, and does not pass.
func (t HarnessTap) Finished(at time.Duration) {
	t.Sink.Fleet(&Event{At: at, Node: NoNode, Kind: Finished})
}

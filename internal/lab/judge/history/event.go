package history

import (
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/mono"
)

// StepLength is how much time one Step covers.
const StepLength = 100 * time.Millisecond

// Step is a machine's own record of the StepLength that ends At. A machine that is off or paused records none.
type Step struct {
	At       time.Duration
	Idle     grant.Resources // Capacity less the services' demand, and never below zero.
	Batch    grant.Resources // The CPU that batch got, and the memory that it holds at the end of the step.
	Ceiling  grant.MilliCPU  // The most CPU that batch could have had with perfect knowledge.
	Roofline grant.MilliCPU  // The part of that which tasks could have used, at the speed of their threads, before memory ran out.
	Speed    float32         // The share of its request that a container got unless it was Suspended, from 0 to 1.

	// HurtCPU and HurtMemory list the replicas that were within their request and, because of batch, missed
	// their target or lacked memory. A replica's number is any that is unique on its node.
	HurtCPU, HurtMemory []int32
	// Seconds has one entry for each replica in the step that closes a second, and is otherwise empty.
	Seconds []Second
	// Requests is a weighted sample of the services' requests since the last step that had one.
	Requests []Sample
}

// Second is one replica's latency over one second.
type Second struct {
	Service  int32 // An index into Run.Services.
	P99      time.Duration
	AloneP99 time.Duration // Under the same load with no batch. Zero if it is not known.
}

// Sample stands for Weight requests that took about the same time.
type Sample struct {
	Service int32 // An index into Run.Services.
	Weight  float32
	Latency time.Duration
	Alone   time.Duration // Under the same load with no batch. Zero if it is not known.
}

// Condition is which of a node's parts are running.
type Condition uint8

// The conditions. A node starts Healthy.
const (
	Healthy   Condition = iota
	AgentDown           // The agent is dead or paused. The machine and the keeper run on.
	Paused              // The whole machine is frozen.
	Off                 // The machine has no power.
)

// Kind is the sort of an Event. Each names the fields that it uses, besides At and Node.
type Kind uint8

// The kinds. Their numbers are stored.
const (
	// From the machine.
	Started Kind = iota + 1 // ID, Size, and Amount if it uses less than that.
	Died                    // ID, Reason, Cause, ExitCode, CPUTime.
	Gone                    // ID.
	Changed                 // Condition.

	// From the node's end of its link.
	Welcomed // Version, with no counter.
	Reported // Stamp (the agent's clock), Falls, Size (the offer).
	Granted  // Version, Falls, Size (the target), Stamp (what the renewal answers), Lease, Unread.
	Ordered  // ID, Version.
	Unlinked

	// From the scheduler. Node is NoNode if the event is about none.
	Arrived   // Task, Size, Job, CPUTime (its run time at full speed).
	Requested // ID, Task, Version, Size.
	Probed    // ID.
	Answered  // ID, Outcome, Refusal.
	Settled   // ID, and Reason with ExitCode, or Refusal.
	Held      // Version, Size (the target), Amount, Outlook.
	Forgot    // The scheduler lost its view of every node.

	// From the harness.
	Measured // CPUTime and Size.Memory of all brokers together.
	Finished

	// From the machine.
	Suspended // ID. The container is paused at its memory line, and gets nothing of Step.Speed.
	Resumed   // ID.

	// From the harness that simulates the machine.
	Stalled // Unread, which is how long the simulation of the node has just waited for a CPU.

	lastKind = Stalled
)

// NoNode is the Node of an event that is about none of the fleet.
const NoNode = -1

// Event is anything that is recorded other than a Step or a Fault. It is one flat struct so that recording it
// allocates nothing.
type Event struct {
	At        time.Duration
	Node      int32
	Kind      Kind
	Condition Condition
	Outcome   api.Outcome
	Refusal   container.Refusal
	Reason    container.Reason
	Cause     container.Cause
	ExitCode  int32
	Job       int32 // An index into Run.Jobs.
	ID        container.ID
	Task      string
	Version   grant.Version
	Size      grant.Resources
	Amount    grant.Resources
	Outlook   grant.Outlook
	Falls     uint64
	Stamp     mono.Time
	Lease     grant.Lease
	CPUTime   time.Duration
	Unread    time.Duration // How long before At the message had reached the machine, at the least.
}

// Sink takes a history as it is recorded. It keeps no pointer or slice of a Step or an Event.
type Sink interface {
	// Node returns where one node's own record goes. Different nodes may be recorded at the same time.
	Node(node int) NodeSink
	// Fleet takes the scheduler's and the harness's events. It is safe for concurrent use.
	Fleet(e *Event)
	// Fault takes a fault as it strikes. It is safe for concurrent use.
	Fault(f Fault)
}

// NodeSink takes one node's record, in the order in which it happened, from one goroutine at a time.
type NodeSink interface {
	Step(s *Step)
	Event(e *Event)
}

// Tee returns a Sink that feeds both a and b.
func Tee(a, b Sink) Sink { return tee{a, b} }

type tee struct{ a, b Sink }

func (t tee) Node(node int) NodeSink { return nodeTee{t.a.Node(node), t.b.Node(node)} }
func (t tee) Fleet(e *Event)         { t.a.Fleet(e); t.b.Fleet(e) }
func (t tee) Fault(f Fault)          { t.a.Fault(f); t.b.Fault(f) }

type nodeTee struct{ a, b NodeSink }

func (t nodeTee) Step(s *Step)   { t.a.Step(s); t.b.Step(s) }
func (t nodeTee) Event(e *Event) { t.a.Event(e); t.b.Event(e) }

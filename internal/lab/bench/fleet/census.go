package fleet

import (
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/lab/judge/history"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/mono"
)

// Census is a glance at some nodes, for showing progress. The report is made from the history instead.
type Census struct {
	Linked                    int
	Running, Finished, Killed int // Containers. The last two count from the start.
	Capacity, Idle, Batch     grant.Resources
	// Regained counts, from the start, the renewals that came after a node had had none for a whole hold, or none for
	// two beats and no link for some of that time.
	Regained     int
	LastRegained time.Duration // When the last of them came.
	Intrusion    Intrusion     // The worst so far.

	// Of a single node's newest renewal.
	renews               mono.Time
	renewedAt, heldUntil time.Duration
	relinked             bool // Since then.
}

// Intrusion is a second in which something outside a real node used its CPUs.
type Intrusion struct {
	Node string
	At   time.Duration // Its end.
	CPU  grant.MilliCPU
}

// Add counts in other nodes.
func (c *Census) Add(o Census) {
	c.Linked += o.Linked
	c.Running += o.Running
	c.Finished += o.Finished
	c.Killed += o.Killed
	c.Regained, c.LastRegained = c.Regained+o.Regained, max(c.LastRegained, o.LastRegained)
	c.Capacity, c.Idle, c.Batch = c.Capacity.Add(o.Capacity), c.Idle.Add(o.Idle), c.Batch.Add(o.Batch)
	if o.Intrusion.CPU > c.Intrusion.CPU {
		c.Intrusion = o.Intrusion
	}
}

// counter keeps one node's Census as its record passes by. It is the history.Sink of that node alone.
type counter struct {
	history.Sink
	Census
	next history.NodeSink
}

func (c *counter) Node(node int) history.NodeSink {
	c.next = c.Sink.Node(node)
	return c
}

func (c *counter) Step(s *history.Step) {
	c.Idle, c.Batch = s.Idle, s.Batch
	c.next.Step(s)
}

func (c *counter) Event(e *history.Event) {
	c.Count(e)
	c.next.Event(e)
}

// Count takes in one of a single node's events.
func (c *Census) Count(e *history.Event) {
	switch e.Kind {
	case history.Welcomed:
		c.Linked, c.relinked = 1, true
	case history.Unlinked:
		c.Linked = 0
	case history.Granted:
		c.granted(e)
	case history.Started:
		c.Running++
	case history.Gone:
		c.Running--
	case history.Died:
		if e.Reason == container.Exited {
			c.Finished++
		} else {
			c.Killed++
		}
	default:
	}
}

func (c *Census) granted(e *history.Event) {
	if e.Stamp == 0 || e.Stamp == c.renews {
		return
	}
	if c.renews != 0 && (c.relinked && e.At-c.renewedAt > 2*link.ReportEvery || e.At > c.heldUntil) {
		c.Regained, c.LastRegained = c.Regained+1, e.At
	}
	c.renews, c.renewedAt, c.heldUntil, c.relinked = e.Stamp, e.At, e.At+e.Lease.Hold, false
}

// Nowhere is a history that is not kept.
type Nowhere struct{}

func (Nowhere) Node(int) history.NodeSink { return Nowhere{} }
func (Nowhere) Fleet(*history.Event)      {}
func (Nowhere) Fault(history.Fault)       {}
func (Nowhere) Step(*history.Step)        {}
func (Nowhere) Event(*history.Event)      {}

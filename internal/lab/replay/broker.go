package replay

import (
	"slices"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/internal/broker"
	"sublet.example/sublet/internal/lab/scenario"
	"sublet.example/sublet/internal/lab/simnode"
	"sublet.example/sublet/internal/ledger"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/mono"
)

// brokerProcess stands in for a broker's shell.
type brokerProcess struct {
	control *control
	address string
	gate    gate
	clock   simnode.Clock
	jump    time.Duration // Of its wall clock.
	flush   *chore

	kills   int
	core    *broker.Core // Nil while it is dead.
	conns   []*conn      // Some may be closed.
	streams []*stream

	partials []Partial // Those in force. Nil until the first.
	blocked  []func()  // Each sends again what they hold on one connection.

	// As a member of the ledger.
	gated    bool // It has restarted, and has yet to hear from the others.
	slowDisk time.Duration
}

func (c *control) newBroker(address string) *brokerProcess {
	b := &brokerProcess{control: c, address: address, gate: gate{agenda: &c.agenda}, clock: c.world.newClock(c.random, 0)}
	flush := b.flushNow
	b.flush = newChore(&c.agenda, func() { b.gate.run(flush) })
	c.agenda.after(0, b.start)
	c.agenda.every(time.Duration(c.random.Int64N(int64(broker.StepEvery))), broker.StepEvery, b.step)
	return b
}

func (b *brokerProcess) now() mono.Time { return b.clock.At(b.control.agenda.now) }

// reachable reports whether it runs and can talk both ways.
func (b *brokerProcess) reachable() bool { return b.core != nil && b.gate.clear() }

func (b *brokerProcess) start() {
	if b.kills > 0 || b.core != nil {
		return
	}
	var core *broker.Core
	core = broker.New(broker.Config{Self: api.Broker{Name: b.address, Address: b.address}}, func(batch *ledger.Batch) {
		b.control.log.propose(&proposal{from: b, core: core, batch: batch})
	})
	if b.core, b.gated = core, true; b.control.agenda.now == 0 {
		core.Learn(b.now(), b.control.world.records)
	}
	b.control.log.review()
	b.step()
}

func (b *brokerProcess) stop() {
	for _, c := range b.conns {
		if c.brokerOpen {
			c.Hangup()
		}
	}
	for _, s := range slices.Clone(b.streams) {
		s.fail()
	}
	b.core, b.conns = nil, nil
}

func (b *brokerProcess) step() {
	if b.core != nil && b.gate.pauses == 0 {
		b.core.Step(b.now(), simnode.Wall(b.control.agenda.now+b.jump))
		b.pumpEnds()
	}
}

func (b *brokerProcess) flushNow() {
	if b.core != nil {
		b.core.Flush(b.now())
	}
}

func (b *brokerProcess) fault(e *scenario.Event) {
	b.gate.apply(e)
	by := time.Duration(sign(e)) * e.By
	switch {
	case kills(e):
		b.kills += sign(e)
		either(e.Undo, func() { b.gate.run(b.start) }, b.stop)
	case e.Do == scenario.Clock:
		b.jump += by
	case e.Do == scenario.SlowDisk:
		b.slowDisk += by
	case e.Do == scenario.Pause && e.Undo && b.control.random.IntN(2) == 0:
		b.step() // An overdue timer races with the messages that have piled up.
	}
	b.control.log.review()
	b.gate.release()
}

func (b *brokerProcess) accept(c *conn) {
	if b.core == nil {
		c.Hangup()
		return
	}
	if len(b.conns) == cap(b.conns) {
		b.conns = slices.DeleteFunc(b.conns, func(c *conn) bool { return !c.brokerOpen })
		b.conns = slices.Grow(b.conns, len(b.conns))
	}
	c.brokerOpen, b.conns = true, append(b.conns, c)
	c.down(&downPacket{do: func() { c.node.accepted(c) }})
}

func (b *brokerProcess) hello(c *conn, h link.Hello) {
	if c.brokerOpen {
		c.link = b.core.Hello(b.now(), c, h)
		b.flush.after(b.control.gathering())
	}
}

func (b *brokerProcess) report(c *conn, r *link.Report) {
	if c.brokerOpen {
		b.core.Report(b.now(), c.link, r)
		b.flush.after(b.control.gathering())
	}
}

func (b *brokerProcess) closed(c *conn) {
	if c.brokerOpen && c.link != nil {
		b.core.Closed(b.now(), c.link)
		b.flush.after(b.control.gathering())
	}
	c.brokerOpen = false
}

// pumpEnds sends the pool's new ends to whoever follows them here.
func (b *brokerProcess) pumpEnds() {
	for _, s := range slices.Backward(b.streams) { // A stream may remove itself.
		s.pumpEnds()
	}
}

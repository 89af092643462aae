package replay

import (
	"time"

	"sublet.example/sublet/internal/lab/scenario"
)

// hop is how long a message takes from one process to another.
const hop = 200 * time.Microsecond

// gate is where the faults of one process and its network act. Like TCP, it holds messages back and keeps their
// order. It loses none: a message is lost only with its connection.
type gate struct {
	agenda             *agenda
	mute, deaf, pauses int
	delay              time.Duration
	resending          func() time.Duration // Optional. It draws what lost packets add to the delay of one message.

	unsent, unheard, frozen []func()
	late                    int           // How many messages are being delayed,
	lateUntil               time.Duration // and until when.
}

// clear reports whether the process runs, and can talk both ways.
func (g *gate) clear() bool { return g.mute+g.deaf+g.pauses == 0 }

// prompt reports whether receive would act at once, so that a caller can spare itself the closure.
func (g *gate) prompt() bool {
	return g.deaf+g.pauses+g.late == 0 && g.delay == 0 && g.resending == nil
}

// send does f, which puts a message on its way, as soon as the process can be heard.
func (g *gate) send(f func()) { holdOr(g.mute, &g.unsent, f) }

// receive does f, which acts on a message that has just arrived, as soon as the process gets it.
func (g *gate) receive(f func()) {
	delay := g.delay
	if g.resending != nil {
		delay += g.resending()
	}
	if delay == 0 && g.late == 0 {
		g.hear(f)
		return
	}
	g.late++
	g.lateUntil = max(g.lateUntil, g.agenda.now+delay)
	g.agenda.at(g.lateUntil, func() {
		g.late--
		g.hear(f)
	})
}

// hear is receive for traffic that no delay holds.
func (g *gate) hear(f func()) {
	if g.deaf > 0 {
		g.unheard = append(g.unheard, f)
	} else {
		g.run(f)
	}
}

// run does f as soon as the process is not paused.
func (g *gate) run(f func()) { holdOr(g.pauses, &g.frozen, f) }

// after is a timer of the process.
func (g *gate) after(d time.Duration, f func()) { g.agenda.after(d, func() { g.run(f) }) }

// carry takes a message from g's process to another on the same agenda.
func (g *gate) carry(to *gate, f func()) {
	if g.mute > 0 {
		g.send(func() { g.carry(to, f) })
	} else {
		g.agenda.after(hop, func() { to.receive(f) })
	}
}

func holdOr(faults int, held *[]func(), f func()) {
	if faults > 0 {
		*held = append(*held, f)
	} else {
		f()
	}
}

// apply does or undoes a fault, if it is one of a gate's. After an undo, call release.
func (g *gate) apply(e *scenario.Event) {
	n := sign(e)
	switch e.Do {
	case scenario.Pause:
		g.pauses += n
	case scenario.Partition:
		g.mute, g.deaf = g.mute+n, g.deaf+n
	case scenario.Mute:
		g.mute += n
	case scenario.Deafen:
		g.deaf += n
	case scenario.Delay:
		g.delay += time.Duration(n) * e.By
	default:
	}
}

// release lets go of whatever no fault holds any more.
func (g *gate) release() {
	drain(g.mute, &g.unsent, g.send)
	drain(g.pauses, &g.frozen, g.run)
	drain(g.deaf, &g.unheard, g.hear)
}

func drain(faults int, held *[]func(), pass func(func())) {
	if faults == 0 {
		all := *held
		*held = nil
		for _, f := range all {
			pass(f)
		}
	}
}

// sign is what an event adds to a count of faults.
func sign(e *scenario.Event) int {
	if e.Undo {
		return -1
	}
	return 1
}

func kills(e *scenario.Event) bool {
	return e.Do == scenario.Kill || e.Do == scenario.Wipe || e.Do == scenario.Rollback
}

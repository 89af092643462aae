package queue

import (
	"sublet.example/sublet/grant"
	"sublet.example/sublet/mono"
)

const (
	// rowWeight is about the memory that a task takes on its way to the store.
	rowWeight = 512
	// fullChange is the weight at which a change takes nothing more, but for one round of [Core.Advance].
	fullChange = 32 * grant.MiB
)

// pace bounds a change, and so how long it holds the lock and the log. Whatever adds rows waits while the change is
// full: callers and collectors in the driver, and the session's news here.
type pace struct {
	weight grant.Bytes // Of the unsaved rows.
	// later is the news that has had to wait, in order. Until it is all taken the cursor stays behind it, and nothing is placed.
	later []func(mono.Time)
}

// Full reports whether callers should wait for the next [Core.Unsaved].
func (p *pace) Full() bool { return p.weight >= fullChange }

func (p *pace) behind() bool { return len(p.later) > 0 || p.Full() }

// inTurn runs f now, or in a later change of the same session.
func (p *pace) inTurn(now mono.Time, f func(mono.Time)) {
	if p.behind() {
		p.later = append(p.later, f)
	} else {
		f(now)
	}
}

// catchUp takes the news that has waited, until the change has this weight.
func (p *pace) catchUp(now mono.Time, until grant.Bytes) {
	for len(p.later) > 0 && p.weight < until {
		f := p.later[0]
		p.later[0], p.later = nil, p.later[1:]
		f(now)
	}
}

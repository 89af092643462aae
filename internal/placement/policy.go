package placement

import (
	"time"

	"sublet.example/sublet/grant"
)

const (
	// choices is how many of the roomiest nodes are compared by outlook.
	choices = 4
	// A task is overdue once it is passed by one that came this share of the line's length after it, plus minPassed.
	passedShare = 0.5
	minPassed   = 8
	// claimShare bounds the part of the fleet that is kept waiting for overdue tasks.
	claimShare = 0.5
	// claimPatience is how long a claimed node may go without gaining room before another is tried.
	claimPatience = 10 * time.Minute
)

// lasting returns how much of a node's target should stay for as long as a task of the lane is likely to run.
// This is the one place where run times meet the outlook.
func lasting(n *node, l *lane) grant.Resources {
	outlook := &n.Outlook
	switch expected := l.runTime.expected(); {
	case expected < 20*time.Second || *outlook == grant.Outlook{}:
		return n.Target
	case expected < 3*time.Minute:
		return outlook.Minute.Min(n.Target)
	case expected < 25*time.Minute:
		return outlook.TenMinutes.Min(n.Target)
	default:
		return outlook.Hour.Min(n.Target)
	}
}

// laneFor returns the lane that a node's free room should go to, or nil: the first in line that fits and should
// finish there, or else the first that fits. A claimed node serves only its claim and higher priorities.
func (p *Placer[T]) laneFor(n *node) *lane {
	if n.Free.CPU <= 0 || n.Free.Memory <= 0 {
		return nil
	}
	var first *lane
	for i := range p.line.order {
		at := &p.line.order[i]
		switch {
		case !at.request.Fits(n.Free):
		case n.claim != nil:
			if at.lane == n.claim || at.priority > n.claim.Priority {
				return at.lane
			}
		case first != nil && p.overdue(first, at.lane) > 0:
			return first
		case at.request.Fits(lasting(n, at.lane)):
			return at.lane
		case first == nil:
			first = at.lane
		}
	}
	return first
}

// nodeFor returns the node for a lane's next task, or nil: of a few of the roomiest, the one with the most room that
// should last.
func (p *Placer[T]) nodeFor(l *lane) *node {
	var buffer [choices]*node
	var best *node
	var most float64
	for _, n := range p.index.roomiest(l.Request, buffer[:0]) {
		if room := copies(n.Free.Sub(n.Target.Sub(lasting(n, l))), l.Request); best == nil || room > most {
			best, most = n, room
		}
	}
	l.fresh = best != nil
	return best
}

// copies returns how many times a request fits some room.
func copies(room, request grant.Resources) float64 {
	return min(float64(room.CPU)/float64(request.CPU), float64(room.Memory)/float64(request.Memory))
}

// owed returns the lane that should claim a node in place of letting the lane next have it, or nil.
func (p *Placer[T]) owed(n *node, next *lane) *lane {
	if n.claim != nil || n.exempt || float64(len(p.claimed)) > claimShare*float64(len(p.nodes)) {
		return nil
	}
	for i := range p.line.order {
		l := p.line.order[i].lane
		overdue := p.overdue(l, next)
		if overdue == 0 {
			break // So are none of those behind it.
		}
		// A claim leaves a node's free room idle until the task fits. So the further a node is from that, the fewer
		// claims a lane may already have for it to be worth claiming.
		near := min(1, copies(n.Free, l.Request))
		if float64(l.claims) < near*near*near*float64(overdue) && l.Request.Fits(n.Target) {
			return l
		}
	}
	return nil
}

// overdue estimates how many tasks of a lane would be passed too far if the lane next were served.
func (p *Placer[T]) overdue(l, next *lane) int {
	if l.Priority > next.Priority {
		return l.tasks
	}
	cutoff := next.head.number - minPassed - int64(passedShare*float64(p.line.tasks))
	switch {
	case l.Priority < next.Priority || l.head.number >= cutoff:
		return 0
	case l.tail.number < cutoff:
		return l.tasks
	}
	return 1 + int(int64(l.tasks-1)*(cutoff-l.head.number)/(l.tail.number-l.head.number+1))
}

package broker

import (
	"errors"

	"sublet.example/sublet/api"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/ledger"
	"sublet.example/sublet/mono"
)

// The errors of a stop, besides those of a session's calls.
var (
	ErrOtherPool  = errors.New("the id is in use in another pool")
	ErrBacklogged = errors.New("the pool's unconfirmed ends are at their bound, so an id that has no record can't be given one: read and confirm them")
)

// Stopped answers for one id of a Stop.
type Stopped struct {
	ID container.ID
	// State is the record's once the stop is committed. If it is not final, the end will follow in the pool's stream.
	State container.State
	Node  string
	// Err is ErrUnavailable, ErrStaleSession, ErrOtherPool, ErrBacklogged, or ledger.ErrExpired for an id that has no
	// record but may have had one.
	Err error
}

// Stop asks for containers to be stopped, wherever they are. The cursor is as in [api.Request], and matters only for
// an id that has no record. Reply is called once for each id, within a second.
func (c *Core) Stop(now mono.Time, session api.Session, cursor grant.Cursor, ids []container.ID, why container.StopReason, reply func(i int, s Stopped)) {
	call := c.newCall(now, session, len(ids), nil)
	call.stop = reply
	for i, id := range ids {
		j := &call.jobs[i]
		j.id, j.cursor, j.reason = id, cursor, why
		if !c.takePlace(j) {
			j.answerStop(Stopped{Err: ErrUnavailable})
		} else {
			c.log.queue.stops, c.log.urgent = append(c.log.queue.stops, j), true
		}
	}
}

func (j *job) answerStop(s Stopped) {
	if j.finish() {
		s.ID = j.id
		j.call.stop(j.index, s)
	}
}

func stopCommand(j *job) (ledger.Stop, int) {
	if j.answered {
		return ledger.Stop{}, 0
	}
	return ledger.Stop{ID: j.id, Session: j.call.session, Cursor: j.cursor, Reason: j.reason}, 1
}

func (c *Core) stopped(j *job, r *ledger.Found) {
	s := Stopped{State: r.State, Node: r.Node}
	switch r.Verdict {
	case ledger.Done:
		// The mail would say the same a tick later.
		if l := c.byNode[r.Node]; l != nil && r.Stopping {
			c.stopOn(l, j.id)
		}
	case ledger.Fenced:
		s.Err = ErrStaleSession
	case ledger.Conflict:
		s.Err = ErrOtherPool
	case ledger.Full:
		s.Err = ErrBacklogged
	case ledger.Expired:
		s.Err = ledger.ErrExpired
	default:
		s.Err = ErrUnavailable
	}
	j.answerStop(s)
}

package session

import (
	"sublet.example/sublet/container"
	"sublet.example/sublet/mono"
)

type stop struct {
	id  container.ID
	why container.StopReason
}

type stops struct {
	toStop    []stop // Not yet known to be committed.
	stopsSent int    // How many of them the call under way covers.
	stopping  call
}

// Stop asks for a container or a request to be stopped, and keeps asking until that is committed. Its end or its
// refusal follows. It returns false, and does nothing, if the id is not unfinished in this session.
// Stops that are not yet committed are dropped with the session: the next Opened shows which ones were.
func (c *Core) Stop(id container.ID) bool { return c.StopFor(id, 0) }

// StopFor is Stop with a reason, which the container's record keeps.
func (c *Core) StopFor(id container.ID, why container.StopReason) bool {
	if c.held[id] == nil {
		return false
	}
	c.toStop = append(c.toStop, stop{id, why})
	return true
}

func (c *Core) sendStops(now mono.Time) {
	if c.stopping.overdue(now) {
		c.abandon(now, &c.stopping)
	}
	l := c.soundConn(c.stopping.failures)
	if len(c.toStop) == 0 || !c.stopping.due(now) || l == nil {
		return
	}
	// An id that has ended is left out. The ledger may have forgotten it, and would record it as never run.
	var ids []container.ID
	var why container.StopReason
	for c.stopsSent = 0; c.stopsSent < len(c.toStop) && len(ids) < MaxBatch; c.stopsSent++ {
		next := c.toStop[c.stopsSent]
		if c.held[next.id] == nil {
			continue
		}
		if len(ids) > 0 && next.why != why {
			break
		}
		ids, why = append(ids, next.id), next.why
	}
	if len(ids) == 0 {
		c.toStop = nil
		return
	}
	c.net.Stop(c.begin(now, &c.stopping), l.address, c.session, ids, why)
	c.stopping.deadline = now.Add(silence)
}

// Stopped takes the news that a Stop is committed.
func (c *Core) Stopped(tag Tag) {
	if c.stopping.is(tag) {
		c.stops = stops{toStop: c.toStop[c.stopsSent:]}
	}
}

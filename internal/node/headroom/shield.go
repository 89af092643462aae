package headroom

import (
	"math"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/unit"
	"sublet.example/sublet/mono"
)

// trust says whether the node relies on its ushers. It does until they stop, or leave services waiting while batch runs. The node then
// acts as one with no ushers, for a spell that doubles each time.
type trust struct {
	relies  bool
	until   mono.Time // The spell ends then.
	lifted  mono.Time // The shield is lifted until then, with or without a spell.
	lapses  float64   // There have lately been so many.
	counter time.Duration
	overdue steps[unit.Cores]
}

// moves returns whose threads the ushers move. That takes a second core.
func moves(s *host.Sample) host.Ushering {
	if s.Capacity.CPU <= grant.Core {
		return host.MovesNothing
	}
	return s.Ushers.Moves
}

// follow takes the ushers' reading at the end of a step, and reports whether they shield the services. On a full machine batch has so
// little time that most of it may be overdue by chance. That lifts the shield, but begins no spell. It stays lifted until the services
// have had their calm, or lucky readings would join one bad step to the next.
func (t *trust) follow(s *host.Sample, l *Load, batch *steps[unit.Cores]) bool {
	t.overdue.add(unit.Rate(max(0, s.Ushers.Overdue-t.counter), l.Span))
	excess := t.overdue.mean(overdueSteps) - overdueOfBatch*batch.mean(overdueSteps)
	tooLate := excess > overdueOfUse*l.Used
	working := moves(s) == host.MovesAll && !tooLate
	switch {
	case t.relies && !working:
		t.until = s.At.Add(time.Duration(float64(firstSpell) * math.Exp2(t.lapses)))
		t.lapses = min(t.lapses+1, mostDoublings)
	case t.relies:
		t.lapses = max(0, t.lapses-l.Span.Seconds()/lapseMemory.Seconds())
	}
	t.relies = working && s.At >= t.until
	if excess > 0 {
		t.lifted = s.At.Add(liftedFor)
	}
	return t.relies && s.At >= t.lifted
}

// shield works out whether the services are shielded, once the last step is in the Meter's means. If that has changed, it judges the
// earlier steps afresh, so that the margin is whole at once.
func (m *Meter) shield(s *host.Sample, l *Load) {
	was, byUshers := l.Shielded, m.trust.follow(s, l, &m.ran)
	l.Ushered, l.Shielded = moves(s) >= host.MovesBatch, byUshers || l.Needs.RealTime
	l.Deep = l.Shielded && moves(s) == host.MovesAll
	m.spare.add(l.spareOf(m.idle[0], m.ran[0], m.trust.overdue[0]))
	if l.Shielded == was {
		return
	}
	for i := range m.spare {
		m.spare[i] = l.spareOf(m.idle[i], m.ran[i], m.trust.overdue[i])
	}
	l.spareUsually = l.spareOf(l.Usual, l.BatchUsually, 0)
}

// spareOf returns the spare cores of a time in which so many were idle, batch ran on so many, and so many of those were overdue.
func (l *Load) spareOf(idle, batch, overdue unit.Cores) unit.Cores {
	if l.Shielded {
		return idle - min(max(unfetched*batch, overdue), batch)
	}
	return idle - batch.Times(1-Yielded(1-idle.ShareOf(l.Capacity)))
}

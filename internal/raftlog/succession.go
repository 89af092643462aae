package raftlog

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/hashicorp/raft"
)

const (
	watchEvery = 20 * time.Millisecond
	// askAfter is the silence after which a follower asks around. A leader speaks at least every 2 × commitEvery.
	askAfter = 60 * time.Millisecond
	// A leader that may only be slow is replaced after a silence between these two: twice the longest of late.
	leastSuspicion, mostSuspicion = 400 * time.Millisecond, electionTimeout
	// suspectAfter is the silence after which a member no longer counts as in touch.
	suspectAfter = 700 * time.Millisecond
	// answerLife is how long an election goes by an answer.
	answerLife = 200 * time.Millisecond
	// holdBackFor is how long a member leaves an election to those that would lead better. They may be unable to win it.
	holdBackFor = 3 * time.Second
)

var errOutdone = errors.New("another member would lead better")

// watchLeader starts an election as soon as a quorum misses the leader. The library waits for one to three timeouts
// on each follower, so a timeout that is short enough after a crash deposes leaders that are only busy. A crash can be
// told apart, as the leader's port refuses connections. Only speed depends on this: an election is always safe.
func (l *Log) watchLeader(e *engine) {
	var tried uint64 // One try a term; the library's timers take over from there.
	for l.sleep(watchEvery) {
		own := l.Standing()
		if own.Phase == Leading {
			e.transport.led(own.Term)
		}
		if own.Silence < askAfter {
			continue
		}
		l.askAround(own)
		own = l.Standing()
		answers := l.links.answersWithin(min(answerLife, own.Silence-askAfter))
		if saysRemoved(own, l.links.answersWithin(greetTimeout)) {
			l.stop(ErrRemoved)
			return
		}
		_, led, _ := e.transport.lastLeader()
		patience, alive := l.patienceWith(own.Leader, e.transport.suspicion(), answers)
		if !alive && own.Term == led && own.Term != tried && e.State() == raft.Follower && succeeds(own, answers, patience) {
			tried = own.Term
			header := raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax}
			e.transport.deliver(unanswered(&raft.TimeoutNowRequest{RPCHeader: header}))
		} else if own.Silence > 2*suspectAfter {
			l.sleep(answerLife / 2)
		}
	}
}

// askAround does not wait for slow answers, which are recorded when they come. The next round then takes other connections,
// so a leader that lives is heard although some packets are lost. It leaves broken links to [Log.keepPacts], which asks one question at a
// time: each would cost a dial, and a storm of those can keep an overloaded network from recovering.
func (l *Log) askAround(own Standing) {
	done := make(chan struct{})
	l.workers.Go(func() {
		defer close(done)
		l.ask(slices.DeleteFunc(l.gate.others(own), l.links.unreached))
	})
	select {
	case <-done:
	case <-time.After(2 * watchEvery):
	}
}

// patienceWith returns the silence after which a leader is replaced, and whether it has said within that time that it leads.
func (l *Log) patienceWith(leader string, suspicion time.Duration, answers map[string]Standing) (_ time.Duration, alive bool) {
	if a, answered := answers[leader]; answered || leader == "" || l.links.refuses(leader) {
		return askAfter, a.working()
	}
	return suspicion, l.links.answersWithin(suspicion)[leader].working()
}

func (s Standing) working() bool { return s.Phase == Leading && !s.Stalled() }

// succeeds reports whether own should campaign now: a quorum misses the leader, and own is the fittest that it would elect.
func succeeds(own Standing, answers map[string]Standing, patience time.Duration) bool {
	voters := append(own.fellowVoters(answers), own)
	if !own.Votes(own.Name) || own.Silence < patience || slices.ContainsFunc(voters, func(v Standing) bool { return v.working() || v.Term > own.Term }) {
		return false
	}
	isQuorum := func(holds func(Standing) bool) bool { return count(voters, holds) >= own.Quorum() }
	electable := slices.DeleteFunc(slices.Clone(voters), func(c Standing) bool {
		return c.Phase != Following || !isQuorum(func(v Standing) bool { return v.Last.compare(c.Last) <= 0 })
	})
	best, _ := fittest(electable)
	// Another may have heard the leader's last word a little later.
	return best.Name == own.Name && isQuorum(func(v Standing) bool { return v.Silence >= patience*3/4 })
}

// fittest returns, of the members that none outdoes, the one with the best log and then the first name.
func fittest(members []Standing) (_ Standing, found bool) {
	unbeaten := slices.DeleteFunc(slices.Clone(members), func(m Standing) bool { return m.outdoneBy(members) })
	if len(unbeaten) == 0 {
		return Standing{}, false
	}
	return slices.MaxFunc(unbeaten, func(a, b Standing) int { return cmp.Or(a.Last.compare(b.Last), cmp.Compare(b.Name, a.Name)) }), true
}

// holdsBack reports whether this member should let the library's election timer pass.
func (l *Log) holdsBack() bool {
	own := l.Standing()
	rivals := slices.DeleteFunc(own.fellowVoters(l.links.answersWithin(greetTimeout)), func(a Standing) bool { return a.Phase != Following })
	return own.Silence < holdBackFor && own.outdoneBy(rivals)
}

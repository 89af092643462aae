package raftlog

import (
	"slices"
	"time"

	"github.com/hashicorp/raft"
)

// Raft keeps a leader for as long as its heartbeats are answered, and those need neither a disk nor a large packet. So
// every member also says how well it would lead, in [Standing.CommitTime] and [Standing.Readiness], and one comparison,
// [Standing.outdoes], decides when a leader gives way and who follows it. Only speed depends on any of this.

const (
	judgeEvery = 100 * time.Millisecond
	// answerAge is how old an answer may be for a leader to judge by it.
	answerAge = lookEvery + greetTimeout
	// slowCommit is the commit time from which a leader looks for a much quicker member.
	slowCommit = 100 * time.Millisecond
	// LateCommit is the commit time from which renewals are at risk. A call can wait behind several, and a broker whose
	// calls take 2.4 s can renew nothing.
	LateCommit = 600 * time.Millisecond
	// stuckAfter is how long nothing may be committed, or applied, before that counts as the commit time. TCP gets over
	// three losses of one packet in less.
	stuckAfter = 2 * time.Second
	// yieldCounts is how long a leader that is only slow judges another by the commit time for which that one gave way. A load
	// that slows whichever disk leads would otherwise send the lead around for ever.
	yieldCounts = time.Hour
	// yieldFactor bounds the same for a leader that is late, to this many times that commit time. If all are late only
	// while they lead, each round of the lead so takes twice as long as the last.
	yieldFactor = 8
)

// Readiness is how far a member's owner is from being able to use the lead. Less is better.
type Readiness uint8

// The degrees of readiness.
const (
	Ready   Readiness = iota
	CutOff            // It could answer its callers, but can't reach the servers that it works through.
	Loading           // It is reading its state, and could do nothing.
)

// advantage is why one member would lead better than another.
type advantage uint8

const (
	noAdvantage advantage = iota
	readier
	quicker
	betterLinked
)

func (a advantage) String() string {
	return [...]string{"none", "it is ready, and this member is not", "it would commit sooner", "it reaches more members"}[a]
}

// patience is how long an advantage must last. Members notice at different moments that another has gone, or is back.
func (a advantage) patience() time.Duration {
	if a == betterLinked {
		return unreachedAfter
	}
	return electionTimeout / 2
}

// outdoes never holds both ways around.
func (s Standing) outdoes(other Standing) advantage {
	takes := max(s.CommitTime, s.SyncTime) // A member of 0.3.0 gives only the second.
	otherTakes := max(other.CommitTime, other.SyncTime)
	switch {
	case s.Readiness > other.Readiness:
		return noAdvantage
	case s.Readiness < other.Readiness:
		return readier
	case s.Overloaded && otherTakes < stuckAfter:
		return noAdvantage
	case otherTakes >= LateCommit && takes < otherTakes/2, otherTakes >= slowCommit && max(takes, s.SyncAsLeader) < otherTakes/3:
		return quicker
	case s.brokenLinks() < other.brokenLinks() && takes < max(slowCommit, 2*otherTakes):
		return betterLinked
	}
	return noAdvantage
}

func (s Standing) brokenLinks() int { return len(s.Unreached) + len(s.LosesLarge) }

func (s Standing) outdoneBy(others []Standing) bool {
	return slices.ContainsFunc(others, func(o Standing) bool { return o.outdoes(s) != noAdvantage })
}

// yield is the last time that a member gave way because its commits were slow.
type yield struct {
	at         time.Time
	commitTime time.Duration
}

// SetOverloaded says whether the member's process is short of CPU. Its idle disk and links then say nothing of how it would
// lead, and a handover between two such members can take longer than a lease.
func (l *Log) SetOverloaded(is bool) { l.overloaded.Store(is) }

// describeProgress adds what the member has seen of its own commits to what its links and disks let it expect.
func (l *Log) describeProgress(e *engine, s *Standing) {
	l.links.describe(s)
	s.Readiness, s.Overloaded = l.options.Readiness(), l.overloaded.Load()
	if stuck := max(time.Duration(e.uncommittedFor.Load()), l.applier.busyFor()); stuck >= stuckAfter {
		s.CommitTime = max(s.CommitTime, stuck)
	}
	if y := l.yielded.Load(); y != nil && time.Since(y.at) < yieldCounts {
		s.SyncAsLeader = y.commitTime
		if s.Phase != Leading && time.Since(y.at) < yieldFactor*y.commitTime {
			s.CommitTime = max(s.CommitTime, y.commitTime)
		}
	}
}

// challenger returns the follower to which a leader should give way, and why.
func challenger(leader Standing, answers map[string]Standing) (Standing, advantage) {
	able := slices.DeleteFunc(leader.fellowVoters(answers), func(a Standing) bool {
		// A late leader may be the very reason why a follower lacks the entries of its term.
		return a.outdoes(leader) == noAdvantage || !a.Current(leader) && (!leader.Late() || a.Phase != Following || a.lags(leader))
	})
	if to, found := fittest(able); found {
		return to, to.outdoes(leader)
	}
	return Standing{}, noAdvantage
}

// watchProgress has a leader give way to a member that would do better.
func (l *Log) watchProgress(e *engine) {
	var committed, lead uint64
	var was advantage
	var applied []uint64 // This member's index at each look of the last answerAge.
	committedAt, since := time.Now(), time.Now()
	for l.sleep(judgeEvery) {
		if now := l.Lead(); now != lead { // The library says that it has lost the lead only once it has saved the next term.
			lead = now
			l.applier.changed.Fire()
		}
		if index := e.CommitIndex(); index != committed || index >= e.LastIndex() || lead == 0 {
			committed, committedAt = index, time.Now()
		}
		e.uncommittedFor.Store(int64(time.Since(committedAt)))
		l.fitElectionTimeout(e)

		own, answers := l.Standing(), l.links.answersWithin(answerAge)
		if own.Phase == Leading && slices.ContainsFunc(own.fellowVoters(answers), func(a Standing) bool { return a.Phase == Leading && a.Term > own.Term }) {
			l.resign(e, own.Term) // The library may be stuck in a write, and would not hear of its successor.
		}
		// An answer is held against what the leader had applied before it, or under load every follower would seem to lag.
		applied = append(applied[max(0, len(applied)-int(answerAge/judgeEvery)):], own.Applied)
		own.Applied = applied[0]
		to, why := challenger(own, answers)
		if unheard := len(own.Voters()) - 1 - len(own.fellowVoters(answers)); unheard >= own.Quorum() && time.Since(committedAt) >= stuckAfter {
			why = quicker // They could go on by themselves, and can't do worse.
		}
		if why != was || own.Phase != Leading {
			was, since = why, time.Now()
		}
		if why != noAdvantage && own.Phase == Leading && time.Since(since) >= why.patience() {
			l.giveWay(e, own, to, why)
			since = time.Now().Add(electionTimeout) // A handover that fails has held up every proposal for that long.
		}
	}
}

func (l *Log) giveWay(e *engine, own, to Standing, why advantage) {
	if why == quicker {
		l.yielded.Store(&yield{time.Now(), own.CommitTime})
	}
	var err error
	if own.Late() { // A handover would wait for the same disk or link. The others elect as soon as it falls silent.
		l.resign(e, own.Term)
	} else {
		seat, _ := own.Seat(to.Name)
		err = l.HandOver(l.ctx, seat.Peer)
	}
	l.options.Logger.Warn("handing over the lead", "to", to.Name, "because", why, "commit", own.CommitTime, "write", own.SyncTime, "error", err)
}

func (l *Log) resign(e *engine, term uint64) {
	e.resigned.Store(term)
	l.applier.changed.Fire()
}

// fitElectionTimeout allows for the six writes in a row that an election can take of a candidate and a voter.
func (l *Log) fitElectionTimeout(e *engine) {
	l.reload(e, func(c *raft.ReloadableConfig) {
		c.ElectionTimeout = electionTimeout + 6*min(l.disk.slowestWrite(), stallLimit)
	})
}

func (l *Log) reload(e *engine, change func(*raft.ReloadableConfig)) {
	e.reloading.Lock()
	defer e.reloading.Unlock()
	config := e.ReloadableConfig()
	change(&config)
	if err := e.ReloadConfig(config); err != nil {
		l.stop(err)
	}
}

package model

import (
	"cmp"
	"math/bits"
	"slices"
)

// The parts of the restart rule that only five members need.
const (
	KeepsEarlyAnswers Bug = "a starting member counts answers from before another member's start"
	SkipsTwo          Bug = "a starting member goes on without two of the others"
	TrustsUnsettled   Bug = "a starting member goes on without another on the word of one that is starting or catching up"
	NoFence           Bug = "those who answer go on serving the member that was not asked"
	FencesOneByOne    Bug = "a starting member counts an answer before the other two have put up their fences"
	ForgetsTheFence   Bug = "a starting member does not take up the fences of those who answer"
	VoucherIsEnough   Bug = "a voucher counts although another member is starting or catching up"
)

const five, quorumOfFive = 5, 3

// Five is Raft on five members with logs of one entry. Any of them may restart on its own disk, an older or an empty
// one, so long as at most two have lost something and not yet caught up. A candidate or a leader goes on counting what
// it was given. It leaves out snapshots and changes of members.
//
// A fence and a pact are each set up in one step, with the least that they could hold. [Restart] has a pact's steps.
type Five struct {
	Bug                        Bug
	Restarts, Campaigns, Pacts uint8 // How many there may be.
	Skips                      bool  // Without it, a starting member asks everyone for whom it has no voucher.
	ElectsFirst                bool  // Nothing else happens until there has been a leader.
	OldDisks                   bool  // Without it, a disk is only ever whole or empty.
}

// set holds members, a bit for each.
type set uint8

const everyone set = 1<<five - 1

func only(i int) set         { return 1 << i }
func (s set) has(i int) bool { return s&only(i) != 0 }
func (s set) size() int      { return bits.OnesCount8(uint8(s)) }

type voter struct {
	term, entry uint8 // The entry is given by its term. Zero is an empty log.
	voted       bool
	role        role
	forgot      bool  // It came back on another disk, and has not caught up.
	floor       uint8 // The best entry of the answers; zero once its own is as good.

	// A candidate's or a leader's: who gave a vote or an acknowledgement, and who has fenced this term off.
	backers, fencedBy set
	// A starting member's: whom it will not ask, whom it has, and who has restarted since it began to count.
	skips, heard, restarted set
	highest                 uint8
}

func (v voter) settled() bool { return v.role != starting && v.floor == 0 }

// FiveState is one state of [Five]. The members are sorted, so their numbers change from step to step.
type FiveState struct {
	members                    [five]voter
	holder, keeper, absent     set // The pact, if there is one,
	vouchedTerm, vouchedEntry  uint8
	restarts, campaigns, pacts uint8
	led                        uint8 // A bit for each term that has had a leader.
	committed                  uint8
	wrong                      uint8
}

// Start implements [Model].
func (Five) Start() FiveState { return FiveState{} }

// Wrong implements [Model].
func (Five) Wrong(s FiveState, _ bool) string {
	unaware := slices.DeleteFunc(s.members[:], func(m voter) bool { return m.role == starting || max(m.entry, m.floor) >= s.committed })
	if len(unaware) >= quorumOfFive {
		return "a quorum would elect a member that lacks a committed entry"
	}
	return restartWrongs[s.wrong]
}

// Next implements [Model].
func (f Five) Next(s FiveState, sorted func(string, int, FiveState)) {
	step := func(what string, who int, next FiveState) {
		if next != s {
			sorted(what, who, next.sorted())
		}
	}
	f.pacts(s, step)
	for i, m := range s.members {
		f.restart(s, i, step)
		if m.settled() && m.role != leader && s.campaigns < f.Campaigns {
			next := s
			next.members[i] = voter{term: m.term + 1, entry: m.entry, voted: true, role: candidate, backers: only(i)}
			next.campaigns++
			step("campaigns", i, next)
		}
		for j, other := range s.members {
			switch pair := only(i) | only(j); {
			case i == j:
			case m.role == starting && !(m.heard | m.skips).has(j):
				step("hears an answer", i, f.answer(s, i, j))
			case other.role == starting, other.term > m.term, m.fencedBy.has(j), pair&s.keeper != 0 && pair&s.absent != 0:
			case m.role == candidate:
				step("is asked for its vote", j, s.vote(i, j))
			case m.role == leader:
				step("is sent the entry", j, s.replicate(i, j))
			}
		}
	}
}

func (f Five) pacts(s FiveState, step func(string, int, FiveState)) {
	step("ends its pact", bits.TrailingZeros8(uint8(s.holder)), s.withoutPact())
	if s.pacts == f.Pacts || f.ElectsFirst && s.led == 0 {
		return
	}
	for k, keeper := range s.members {
		for h, holder := range s.members {
			for absent := range everyone {
				if h != k && keeper.settled() && holder.role != starting && absent.size() == 2 && !absent.has(h) && !absent.has(k) {
					next := s
					next.holder, next.keeper, next.absent, next.vouchedTerm, next.vouchedEntry = only(h), only(k), absent, keeper.term, keeper.entry
					next.pacts++
					step("vouches", h, next)
				}
			}
		}
	}
}

// withoutPact leaves a starting keeper that has the voucher to go on with it. One that has not must meet the absent, and so begins again.
func (s FiveState) withoutPact() FiveState {
	for i, m := range s.members {
		if s.keeper.has(i) && m.skips == s.absent && m.heard&s.holder == 0 {
			s.members[i] = voter{term: m.term, entry: m.entry, role: starting, forgot: m.forgot}
		}
	}
	s.holder, s.keeper, s.absent, s.vouchedTerm, s.vouchedEntry = 0, 0, 0, 0, 0
	return s
}

func (f Five) restart(s FiveState, i int, step func(string, int, FiveState)) {
	if s.restarts++; s.restarts > f.Restarts || f.ElectsFirst && s.led == 0 {
		return
	}
	if s.holder.has(i) {
		s = s.withoutPact()
	}
	m, othersForgot := s.members[i], 0
	for j, other := range s.members {
		if s.members[j].fencedBy &^= only(i); other.role == starting && !(other.heard | other.skips).has(i) && f.Bug != KeepsEarlyAnswers {
			s.members[j].restarted |= only(i)
		}
		if other.forgot && j != i {
			othersForgot++
		}
	}
	disks := []voter{{term: m.term, entry: m.entry}, {}, {term: m.term}, {term: m.entry, entry: m.entry}}
	if !f.OldDisks {
		disks = disks[:2]
	}
	for _, d := range disks {
		forgot := m.forgot || d.term != m.term || d.entry != m.entry
		for skips := range everyone {
			if f.maySkip(s, i, skips) && (!forgot || othersForgot < 2) {
				s.members[i] = voter{term: d.term, entry: d.entry, role: starting, forgot: forgot, skips: skips}
				step("restarts", i, f.fence(s, i))
			}
		}
	}
}

func (f Five) maySkip(s FiveState, i int, skips set) bool {
	return !skips.has(i) && (skips == 0 || skips.size() == 1 && f.Skips || skips == s.absent && s.keeper.has(i) || skips.size() == 2 && f.Bug == SkipsTwo)
}

// fence has everyone refuse the present term of the member that i will not ask.
func (f Five) fence(s FiveState, i int) FiveState {
	skips := s.members[i].skips
	for k, m := range s.members {
		if skips.has(k) && m.backers != 0 && (skips.size() == 1 || f.Bug == SkipsTwo) && f.Bug != NoFence && f.Bug != FencesOneByOne {
			s.members[k].fencedBy = everyone &^ skips
		}
	}
	return s
}

func (f Five) answer(s FiveState, i, j int) FiveState {
	m, other := &s.members[i], s.members[j]
	switch lenient := f.Bug == TrustsUnsettled && m.skips.size() == 1 || f.Bug == VoucherIsEnough && m.skips.size() == 2; {
	case m.restarted.has(j):
		if m.heard, m.restarted, m.highest, m.floor = 0, 0, 0, 0; m.skips.size() == 2 && !s.keeper.has(i) {
			m.skips = 0 // The voucher went with the answers.
		}
		return f.fence(s, i)
	case m.skips != 0 && !other.settled() && !lenient:
		return s
	}
	m.heard, m.highest, m.floor = m.heard|only(j), max(m.highest, other.term), max(m.floor, other.entry)
	if s.holder.has(j) && s.keeper.has(i) && m.skips == s.absent {
		m.highest, m.floor = max(m.highest, s.vouchedTerm), max(m.floor, s.vouchedEntry)
	}
	for k := range s.members {
		asker := &s.members[k]
		if m.skips.has(k) && asker.backers != 0 && f.Bug == FencesOneByOne {
			asker.fencedBy |= only(j)
		}
		if asker.fencedBy.has(j) && f.Bug != ForgetsTheFence {
			asker.fencedBy |= only(i)
		}
	}
	if m.highest = max(m.highest, m.term); m.floor <= m.entry {
		m.floor = 0
	}
	if m.heard|m.skips|only(i) == everyone {
		*m = voter{term: max(m.term, m.highest), entry: m.entry, voted: true, forgot: m.forgot, floor: m.floor}
		m.checkCaughtUp()
	}
	return s
}

func (v *voter) checkCaughtUp() {
	if v.entry >= v.floor {
		v.floor, v.forgot = 0, false
	}
}

func (v *voter) follow(term uint8) {
	v.term, v.voted, v.role, v.backers, v.fencedBy = term, v.voted && term == v.term, follower, 0, 0
}

func (s FiveState) vote(i, j int) FiveState {
	c, v := &s.members[i], &s.members[j]
	if c.term > v.term {
		v.follow(c.term)
	}
	if v.voted || c.entry < max(v.entry, v.floor) {
		return s
	}
	if v.voted, c.backers = true, c.backers|only(j); c.backers.size() < quorumOfFive {
		return s
	}
	switch {
	case s.led&(1<<c.term) != 0:
		s.wrong = twoLeaders
	case s.committed != 0 && s.committed < c.term && c.entry != s.committed:
		s.wrong = lostEntry
	}
	s.led |= 1 << c.term
	c.role, c.backers, c.entry = leader, only(i), cmp.Or(c.entry, c.term)
	return s
}

func (s FiveState) replicate(i, j int) FiveState {
	l, v := &s.members[i], &s.members[j]
	v.follow(l.term)
	v.entry = l.entry
	v.checkCaughtUp()
	if l.backers |= only(j); l.backers.size() >= quorumOfFive && l.entry == l.term {
		if s.committed != 0 && s.committed != l.entry {
			s.wrong = lostEntry
		}
		s.committed = l.entry
	}
	return s
}

// sorted renumbers the members, so that most states which differ only in their numbers are one.
func (s FiveState) sorted() FiveState {
	var keys [five]int
	for i, m := range s.members {
		for _, part := range []uint8{uint8(m.role), m.term, m.entry, m.floor, m.highest} {
			keys[i] = keys[i]<<3 | int(part)
		}
		for _, flag := range []bool{m.voted, m.forgot, s.holder.has(i), s.keeper.has(i), s.absent.has(i)} {
			if keys[i] <<= 1; flag {
				keys[i]++
			}
		}
		keys[i] <<= 24
		for _, other := range s.members {
			for n, in := range []set{other.backers, other.fencedBy, other.skips, other.heard, other.restarted} {
				if in.has(i) {
					keys[i] += (1 + int(other.term) + 4*int(other.role)) << (4 * n)
				}
			}
		}
	}
	order := [five]int{0, 1, 2, 3, 4}
	slices.SortFunc(order[:], func(a, b int) int { return cmp.Compare(keys[a], keys[b]) })
	renumber := func(sets ...*set) {
		for _, in := range sets {
			old := *in
			*in = 0
			for to, from := range order {
				*in |= old >> from & 1 << to
			}
		}
	}
	old := s.members
	for to, from := range order {
		m := &s.members[to]
		*m = old[from]
		renumber(&m.backers, &m.fencedBy, &m.skips, &m.heard, &m.restarted)
	}
	renumber(&s.holder, &s.keeper, &s.absent)
	return s
}

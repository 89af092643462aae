package model

// The parts of the restart rule.
const (
	NoGate              Bug = "a starting member asks nobody"
	AsksOne             Bug = "a starting member asks only one of the others"
	AcknowledgesEarly   Bug = "a starting member acknowledges appends before both have answered"
	KeepsOwnTerm        Bug = "a starting member keeps the term on its disk"
	VotesInSameTerm     Bug = "a started member votes in the term that it took"
	VotesForShorterLog  Bug = "a started member votes for a log behind the best answer"
	CampaignsWhenBehind Bug = "a started member campaigns before its log has reached the best answer"
)

// The parts of the pact, by which member 1 can stand in for member 2 when member 0 starts.
const (
	TrustsTheLeader  Bug = "a starting member needs only the answer of a member that leads"
	VouchesUnpledged Bug = "a member vouches for another that has not stopped dealing with the third"
	VouchesForBehind Bug = "a member vouches for another that is starting or catching up"
	OmitsTheVoucher  Bug = "a starting member takes the holder's answer, and not what it vouches for"
	ForgetsThePledge Bug = "a starting member does not take up the pact that the holder names"
	BreaksThePledge  Bug = "a member ends a pact that its holder still has"
)

const (
	members = 3
	maxLog  = 2
)

// Restart is Raft on three members, of which member 0 comes back once with an empty disk or any older one. A request
// and its reply are one step, but the sender goes on counting a vote or an acknowledgement that its giver has
// forgotten, and the two answers to a starting member come at different times. It leaves out snapshots and changes of
// members. Only the pact that member 1 holds over member 0 is in it: the mirror image is the same, and any other
// vouches for a disk that is right.
type Restart struct {
	Bug      Bug
	Pacts    bool
	Terms    uint8 // The highest term.
	Restarts uint8 // How many plain restarts there may be, of any member, besides the bad one.
}

// entries holds the term of each entry of a log, and then zeros.
type entries [maxLog]uint8

func (e entries) length() (n uint8) {
	for n < maxLog && e[n] != 0 {
		n++
	}
	return n
}

// position orders logs as an election does.
func (e entries) position() uint8 {
	if n := e.length(); n > 0 {
		return e[n-1]*(maxLog+1) + n
	}
	return 0
}

type disk struct {
	term  uint8
	voted bool
	log   entries
}

type role uint8

const (
	follower role = iota
	candidate
	leader
	starting
)

type member struct {
	disk
	role    role
	heard   [members]bool // While it is starting: who has answered.
	highest uint8         // The highest term of the answers.
	best    uint8         // The best position of the answers; zero once its own log has got there.

	pledged bool // Member 0's: it has no dealings with member 2.
	pact    pact // Member 1's. A restart forgets it.
}

// pact is its holder's side: it has asked, and then has seen the pledge and how far the other had come.
type pact struct {
	asked, vouches bool
	term, position uint8
}

// RestartState is one state of [Restart].
type RestartState struct {
	members   [members]member
	old       disk // What member 0 will come back with. The zero disk is an empty one.
	forgot    bool
	restarts  uint8
	led       uint8   // A bit for each term that has had a leader.
	committed entries // What clients were told is safe,
	commitIn  entries // and in which term.
	wrong     uint8
}

var restartWrongs = [...]string{"", "a term has two leaders", "a committed entry is lost"}

const (
	twoLeaders = iota + 1
	lostEntry
)

// Start implements [Model].
func (Restart) Start() RestartState { return RestartState{} }

// Wrong implements [Model].
func (Restart) Wrong(s RestartState, _ bool) string { return restartWrongs[s.wrong] }

// Next implements [Model].
func (r Restart) Next(s RestartState, step func(string, int, RestartState)) {
	if !s.forgot {
		copied := s
		copied.old = s.members[0].disk
		step("has its disk copied", 0, copied)
		back := s
		back.members[0], back.old, back.forgot = r.started(s.old), disk{}, true
		step("comes back with an old or empty disk", 0, back)
	}
	if r.Pacts {
		r.pacts(s, step)
	}
	for i, m := range s.members {
		if s.restarts < r.Restarts {
			next := s
			next.members[i] = r.started(m.disk)
			next.restarts++
			step("restarts", i, next)
		}
		r.alone(s, i, step)
		for j := range members {
			if j != i {
				r.between(s, i, j, step)
			}
		}
	}
}

// pacts lets each step come at any time, so nothing rests on member 2 really being down.
func (r Restart) pacts(s RestartState, step func(string, int, RestartState)) {
	keeper, holder := s.members[0], s.members[1]
	with := func(what string, who int, change func(*member)) {
		next := s
		change(&next.members[who])
		step(what, who, next)
	}
	if holder.role != starting {
		with("asks for a pact, or ends it", 1, func(m *member) { m.pact = pact{asked: !m.pact.asked} })
	}
	if keeper.role != starting && (holder.pact.asked != keeper.pledged || r.Bug == BreaksThePledge) {
		with("gives or takes back its pledge", 0, func(m *member) { m.pledged = !m.pledged })
	}
	settled := keeper.role != starting && keeper.best == 0 || r.Bug == VouchesForBehind
	if holder.pact == (pact{asked: true}) && settled && (keeper.pledged || r.Bug == VouchesUnpledged) {
		with("vouches", 1, func(m *member) { m.pact = pact{true, true, keeper.term, keeper.log.position()} })
	}
}

func (r Restart) started(d disk) member {
	if r.Bug == NoGate {
		return member{disk: d}
	}
	return member{disk: d, role: starting}
}

func (r Restart) alone(s RestartState, i int, step func(string, int, RestartState)) {
	switch m := &s.members[i]; {
	case m.role == leader && m.log.length() < maxLog:
		m.log[m.log.length()] = m.term
		step("appends an entry", i, s)
	case m.role != leader && m.role != starting && m.term < r.Terms && (m.best == 0 || r.Bug == CampaignsWhenBehind):
		m.term, m.voted, m.role = m.term+1, true, candidate
		step("campaigns", i, s)
	}
}

func (r Restart) between(s RestartState, i, j int, step func(string, int, RestartState)) {
	switch from := s.members[i]; {
	case from.role == starting && !from.heard[j]:
		step("hears an answer", i, r.answer(s, i, j, false))
		if other := s.members[j]; i == 0 && (other.pact.vouches || r.Bug == TrustsTheLeader && other.role == leader) {
			step("hears an answer that stands for both", i, r.answer(s, i, j, true))
		}
	case from.role == starting:
	case i+j == 2 && s.members[0].pledged: // Between members 0 and 2.
	case from.role == candidate:
		step("is asked for its vote", j, r.vote(s, i, j))
	case from.role == leader:
		for n := range from.log.length() + 1 {
			step("is sent entries", j, r.replicate(s, i, j, n))
		}
	}
}

// answer is given from the disk, so a member that is itself starting gives one too.
func (r Restart) answer(s RestartState, i, j int, forBoth bool) RestartState {
	m, other := &s.members[i], s.members[j]
	m.heard[j], m.highest, m.best = true, max(m.highest, other.term), max(m.best, other.log.position())
	if i == 0 && other.pact.asked && r.Bug != ForgetsThePledge {
		m.pledged = true
	}
	if forBoth && r.Bug != OmitsTheVoucher {
		m.highest, m.best = max(m.highest, other.pact.term), max(m.best, other.pact.position)
	}
	if third := members - i - j; !m.heard[third] && !forBoth && r.Bug != AsksOne {
		return s
	}
	m.role, m.heard, m.highest = follower, [members]bool{}, max(m.highest, m.term)
	if r.Bug != KeepsOwnTerm {
		m.enter(m.highest)
	}
	m.checkCaughtUp()
	return s
}

func (m *member) enter(term uint8) {
	if term > m.term {
		m.term, m.voted = term, false
		if m.role != starting {
			m.role = follower
		}
	}
}

func (m *member) checkCaughtUp() {
	if m.role != starting && m.log.position() >= m.best {
		m.best = 0
	}
}

func (r Restart) vote(s RestartState, i, j int) RestartState {
	c, voter := &s.members[i], &s.members[j]
	if voter.role == starting || c.term <= voter.highest && r.Bug != VotesInSameTerm ||
		c.log.position() < voter.best && r.Bug != VotesForShorterLog {
		return s
	}
	voter.enter(c.term)
	if voter.term > c.term || voter.voted || c.log.position() < voter.log.position() {
		return s
	}
	voter.voted, c.role = true, leader
	if s.led&(1<<c.term) != 0 {
		s.wrong = twoLeaders
	}
	s.led |= 1 << c.term
	for k, term := range s.committed {
		if term != 0 && s.commitIn[k] < c.term && c.log[k] != term {
			s.wrong = lostEntry
		}
	}
	return s
}

// replicate sends the leader's first n entries. With three members, one acknowledgement commits them.
func (r Restart) replicate(s RestartState, i, j int, n uint8) RestartState {
	l, f := &s.members[i], &s.members[j]
	if f.role == starting && r.Bug != AcknowledgesEarly || f.term > l.term {
		return s
	}
	f.enter(l.term)
	if f.role == candidate {
		f.role = follower
	}
	for k := range n {
		if f.log[k] != l.log[k] {
			clear(f.log[k:])
			f.log[k] = l.log[k]
		}
	}
	f.checkCaughtUp()
	if n > 0 && l.log[n-1] == l.term {
		s.commit(l, n)
	}
	return s
}

func (s *RestartState) commit(l *member, n uint8) {
	for k := range n {
		switch s.committed[k] {
		case 0:
			s.committed[k], s.commitIn[k] = l.log[k], l.term
		case l.log[k]:
		default:
			s.wrong = lostEntry
		}
	}
}

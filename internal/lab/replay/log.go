package replay

import (
	"slices"
	"time"

	"sublet.example/sublet/internal/broker"
	"sublet.example/sublet/internal/ledger"
	"sublet.example/sublet/mono"
)

const (
	// commitTime is from a proposal until its entry is applied, on healthy disks.
	commitTime = 2 * time.Millisecond
	// An election takes from leastElection to twice that.
	leastElection = 450 * time.Millisecond
	// giveUpAfter is how long a broker's client of the ledger waits for a result.
	giveUpAfter = time.Second
	// maxStray bounds the proposals that wait for a leader.
	maxStray = 64
	// latestCopy is how late a stray copy of a batch may come.
	latestCopy = 20 * time.Second
)

// fakeLog stands in for Raft. It keeps what Raft promises: one order of entries, of which a committed one is never
// lost. It gives no more than that. A proposal that was not answered may have been lost, may have committed, or
// may commit much later, and more than once.
type fakeLog struct {
	control *control
	ledger  *ledger.Ledger
	members []*brokerProcess

	term      uint64
	leader    int // In members. While there is none, the last one.
	led       bool
	electing  bool
	cold      bool // Every member has restarted since the last entry was applied.
	stampedAt mono.Time

	uncommitted []*entry
	stray       []*proposal // They wait for a leader, although their proposers may have given up.

	applied func(*ledger.Batch, *ledger.Result) // Optional. It sees each batch once the ledger has.
}

type entry struct {
	ledger.Entry
	proposal *proposal
	commitAt time.Duration
}

// proposal is one batch on its way to the leader. Without a proposer, nobody waits for its result.
type proposal struct {
	from     *brokerProcess
	core     *broker.Core // The life of from that made it.
	batch    *ledger.Batch
	answered bool
}

// answer gives a proposal its one answer. A nil result is a failure.
func (p *proposal) answer(r *ledger.Result) {
	if p.answered || p.from.core != p.core {
		return
	}
	p.answered = true
	if r == nil {
		p.core.Failed(p.from.now(), p.batch)
	} else {
		p.core.Committed(p.from.now(), p.batch, r)
	}
	p.from.flushNow()
}

func (p *proposal) failAfter(d time.Duration) {
	if p.from != nil {
		p.from.gate.after(d, func() { p.answer(nil) })
	}
}

func (l *fakeLog) propose(p *proposal) {
	c := l.control
	if l.misses(p.from, p.batch) {
		p.failAfter(giveUpAfter)
		return
	}
	if !l.led || !p.from.gate.clear() {
		p.failAfter(giveUpAfter)
	}
	if m := &c.world.Mischief; c.agenda.now < m.Until && c.random.Float64() < m.Log {
		l.mishandle(p)
		return
	}
	p.from.gate.send(func() { l.submit(p) })
}

// mishandle does to a proposal what a broken connection to the leader can.
func (l *fakeLog) mishandle(p *proposal) {
	c := l.control
	copyAfter := func(most time.Duration) {
		p.from.gate.send(func() {
			c.agenda.after(c.between(0, most), func() { l.submit(&proposal{batch: p.batch}) })
		})
	}
	switch c.random.IntN(5) {
	case 0: // Its reply is lost.
		copyAfter(0)
	case 1: // It comes late.
		copyAfter(latestCopy)
	case 2: // Others pass it, and it comes again later.
		c.agenda.after(c.between(0, giveUpAfter/4), func() { p.from.gate.send(func() { l.submit(p) }) })
		copyAfter(latestCopy)
		return
	case 3: // It races its own retry.
		copyAfter(giveUpAfter / 4)
	default: // It is lost.
	}
	p.failAfter(c.between(hop, giveUpAfter/4))
}

// submit is a proposal reaching whoever leads.
func (l *fakeLog) submit(p *proposal) {
	if !l.led {
		if len(l.stray) < maxStray {
			l.stray = append(l.stray, p)
		}
		p.failAfter(giveUpAfter)
		return
	}
	a, now := &l.control.agenda, l.members[l.leader].now()
	e := &entry{proposal: p, commitAt: a.now + commitTime + l.slowness()}
	e.Entry = ledger.Entry{Term: l.term, Seed: l.term, Cold: l.cold, Elapsed: now.Sub(l.stampedAt), Batches: []ledger.Batch{*p.batch}}
	if n := len(l.uncommitted); n > 0 {
		e.commitAt = max(e.commitAt, l.uncommitted[n-1].commitAt)
	}
	l.stampedAt, l.uncommitted = now, append(l.uncommitted, e)
	a.at(e.commitAt, func() {
		if l.led && l.term == e.Term {
			l.commit(e)
		}
	})
}

// slowness is what slow disks add to a commit: the leader syncs, and then its quickest follower does.
func (l *fakeLog) slowness() time.Duration {
	quickest := time.Duration(-1)
	for i, b := range l.members {
		if i != l.leader && l.votes(b) && (quickest < 0 || b.slowDisk < quickest) {
			quickest = b.slowDisk
		}
	}
	return l.members[l.leader].slowDisk + max(0, quickest)
}

func (l *fakeLog) apply(e *entry) *ledger.Result {
	result := &l.ledger.Apply(&e.Entry)[0]
	l.cold = l.cold && !e.Cold
	if l.applied != nil {
		l.applied(&e.Batches[0], result)
	}
	return result
}

func (l *fakeLog) commit(e *entry) {
	l.uncommitted = slices.Delete(l.uncommitted, 0, 1)
	result := l.apply(e)
	if p := e.proposal; p.from != nil {
		if p.from.gate.deaf > 0 {
			p.failAfter(giveUpAfter)
		}
		p.from.gate.hear(func() { p.answer(result) })
	}
	for _, b := range l.control.brokers {
		b.pumpEnds()
	}
}

func (l *fakeLog) votes(b *brokerProcess) bool {
	return b.reachable() && !b.gated && !b.suffers(DropsLarge, 0)
}

// voters returns the members that can take part, if they are a quorum.
func (l *fakeLog) voters() []int {
	var voters []int
	for i, b := range l.members {
		if l.votes(b) {
			voters = append(voters, i)
		}
	}
	if 2*len(voters) <= len(l.members) {
		return nil
	}
	return voters
}

// review follows any change in a broker's health. As in the real ledger, a member that has restarted takes no
// part until it has heard from all the others, or from three of five that vote.
func (l *fakeLog) review() {
	l.cold = l.cold || !slices.ContainsFunc(l.members, func(b *brokerProcess) bool { return !b.gated })
	if !slices.ContainsFunc(l.members, func(b *brokerProcess) bool { return !b.reachable() }) || len(l.voters()) >= 3 {
		for _, b := range l.members {
			b.gated = b.gated && !b.reachable()
		}
	}
	voters := l.voters()
	if l.led && !slices.Contains(voters, l.leader) {
		l.led = false
		for _, e := range l.uncommitted {
			e.proposal.failAfter(l.control.between(hop, giveUpAfter))
		}
	}
	if !l.led && !l.electing && voters != nil {
		l.electing = true
		l.control.agenda.after(l.control.between(leastElection, 2*leastElection), l.elect)
	}
}

func (l *fakeLog) elect() {
	l.electing = false
	voters, random := l.voters(), l.control.random
	if voters == nil {
		return
	}
	for _, e := range l.uncommitted[:random.IntN(len(l.uncommitted)+1)] { // Those that had reached the new leader.
		l.apply(e)
	}
	l.ledger = reloaded(l.ledger) // As if the new leader had caught up from a snapshot.
	l.term++
	l.leader, l.led, l.uncommitted = voters[random.IntN(len(voters))], true, nil
	l.stampedAt = l.members[l.leader].now()
	stray := l.stray
	l.stray = nil
	for _, p := range stray {
		if !p.answered || random.IntN(2) == 0 {
			l.submit(p)
		}
	}
}

// reloaded returns the ledger that a snapshot of old gives.
func reloaded(old *ledger.Ledger) *ledger.Ledger {
	snapshot := old.Snapshot()
	defer snapshot.Release()
	loader, err := ledger.Load(snapshot.Head)
	mustLoad(err)
	for n := range snapshot.Nodes() {
		mustLoad(loader.AddNode(n))
	}
	mustLoad(loader.Add(slices.Collect(snapshot.Records())))
	fresh, err := loader.Ledger()
	mustLoad(err)
	return fresh
}

func mustLoad(err error) {
	if err != nil {
		panic("replay: the ledger can't load its own snapshot: " + err.Error())
	}
}

package raftlog

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

// A starting member asks both others because each may know of something that it has forgotten. While one is down, the
// other two make pacts, so that either can still restart:
//
//  1. The holder asks. The keeper closes its streams to the absent member, opens no more, and says so.
//  2. The holder notes how far the keeper had come by then. That covers all that the keeper ever told the absent
//     member, so at the keeper's next start it stands in for that one's answer.
//  3. A starting keeper takes up every pact that an answer names. Only the holder ends one.
//
// Three of five do the same while two are down. Each holds a pact over the next by name.
//
// Safety never rests on the member really being down. But if it returns just as the holder is lost, the keeper can't
// use it, and the ledger stops. That costs nothing once its process has died, since it would then wait for the holder
// anyway. A member that is only silent may be cut off, so it gets goneAfter.

const (
	goneAfter = 30 * time.Second
	// A member looks at the others this often, and more often while one is missed.
	lookEvery, lookCloselyEvery = 500 * time.Millisecond, 200 * time.Millisecond
)

// Names is a sorted set of members' names, joined with commas.
type Names string

func (n Names) all() []string {
	return strings.FieldsFunc(string(n), func(r rune) bool { return r == ',' })
}
func (n Names) has(name string) bool { return slices.Contains(n.all(), name) }

// Pact is one member's undertaking to another, to have no dealings with those that are absent.
type Pact struct {
	ID             uint64 // So that a pledge to an earlier one is not taken for a pledge to this.
	Holder, Keeper string
	Absent         Names
}

// Voucher is how far a keeper had come when it gave its pledge.
type Voucher struct {
	Term uint64
	Last Position
}

// Pacts is a member's side of them, as its Standing tells it.
type Pacts struct {
	Misses  Names    `json:",omitzero"` // Those that it takes for down, if they are all that a quorum can spare.
	Holds   Pact     `json:",omitzero"`
	Voucher *Voucher `json:",omitzero"` // For the keeper of Holds.
	Keeps   []Pact   `json:",omitzero"`
	// Fences has the last term in which it refuses each member's requests: see fence.go.
	Fences map[string]uint64 `json:",omitzero"`
}

// Shuns reports whether the member has pledged to have no dealings with another.
func (p Pacts) Shuns(name string) bool {
	return slices.ContainsFunc(p.Keeps, func(k Pact) bool { return k.Absent.has(name) })
}

// pacts keeps them, and the streams that a pledge must close.
type pacts struct {
	self string

	mu       sync.Mutex
	now      Pacts // Keeps and Fences are never changed in place.
	fencedAt map[string]time.Time
	silent   map[string]time.Time // Since when.
	called   map[string]bool      // Since the last round of asking.
	streams  map[*stream]string   // Those that carry Raft's messages, with their peers.
}

func newPacts(self string) *pacts {
	return &pacts{self: self, fencedAt: map[string]time.Time{}, silent: map[string]time.Time{}, called: map[string]bool{}, streams: map[*stream]string{}}
}

func (p *pacts) standing() Pacts {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.now
}

// admit reports whether a stream may carry Raft's messages. If so, a later pledge closes it.
func (p *pacts) admit(s *stream, peer string) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	maps.DeleteFunc(p.streams, func(s *stream, _ string) bool { return s.closed() })
	if p.now.Shuns(peer) || p.now.Fences[peer] == termUnknown {
		return false
	}
	p.streams[s] = peer
	return true
}

func (p *pacts) closeStreamsLocked(peers ...string) {
	for s, peer := range p.streams {
		if slices.Contains(peers, peer) {
			s.close()
		}
	}
}

func (p *pacts) keepLocked(pact Pact) {
	p.closeStreamsLocked(pact.Absent.all()...)
	p.now.Keeps = append(slices.Clone(p.now.Keeps), pact)
}

// takeUp keeps the pacts that the answers to a starting member name, since an earlier process may have pledged to any.
func (p *pacts) takeUp(answers map[string]Standing) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, a := range answers {
		if a.Holds.Keeper == p.self {
			p.keepLocked(a.Holds)
			p.now.Misses = a.Holds.Absent
		}
	}
}

// heardFrom ends the pact that this member holds against one that is back.
func (p *pacts) heardFrom(name string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.called[name] = true; p.now.Misses.has(name) {
		p.now.Misses, p.now.Holds, p.now.Voucher = "", Pact{}, nil
	}
}

// release ends the pacts of a holder that is gone for good, and so will vouch for nobody.
func (p *pacts) release(holder string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.now.Keeps = slices.DeleteFunc(slices.Clone(p.now.Keeps), func(k Pact) bool { return k.Holder == holder })
}

// update takes one round of asking, which began at now. Rounds must not overlap, or an old answer could end a new pact.
func (p *pacts) update(now time.Time, own Standing, answers map[string]Standing, errs map[string]error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.now.Keeps = slices.DeleteFunc(slices.Clone(p.now.Keeps), func(k Pact) bool {
		holder, answered := answers[k.Holder]
		return answered && holder.Holds != k || slices.Contains(own.Removed, k.Holder)
	})
	p.learnTermsLocked(now, answers)
	p.missLocked(now, own.Spare(), errs)
	present := slices.DeleteFunc(namesOf(configurationOf(own.Voters())), p.now.Misses.has)
	slices.Sort(present)
	place := slices.Index(present, p.self)
	needed := place >= 0 && own.Spare() > 0 && len(present) == own.Quorum()
	if p.now.Holds.Absent != p.now.Misses || !needed {
		p.now.Holds, p.now.Voucher = Pact{}, nil
	}
	for name, a := range answers {
		if !needed || !own.Votes(name) || a.Cluster != own.Cluster || a.Phase == Starting {
			continue
		}
		if name == present[(place+1)%len(present)] {
			p.holdLocked(a)
		}
		if asked := a.Holds; asked.Keeper == p.self && asked.Absent == p.now.Misses && len(p.now.Keeps) == 0 {
			p.keepLocked(asked)
		}
	}
}

// missLocked goes on missing members while another is away too: that is when the pact is needed.
func (p *pacts) missLocked(now time.Time, spare int, errs map[string]error) {
	maps.DeleteFunc(errs, func(name string, _ error) bool { return p.called[name] })
	clear(p.called)
	maps.DeleteFunc(p.silent, func(name string, _ time.Time) bool { return errs[name] == nil })
	if slices.ContainsFunc(p.now.Misses.all(), func(name string) bool { return errs[name] == nil }) {
		p.now.Misses = ""
	}
	var gone []string
	for _, name := range slices.Sorted(maps.Keys(errs)) {
		if _, known := p.silent[name]; !known {
			p.silent[name] = now
		}
		if errors.Is(errs[name], syscall.ECONNREFUSED) || now.Sub(p.silent[name]) >= goneAfter {
			gone = append(gone, name)
		}
	}
	if p.now.Misses == "" && len(errs) == spare && len(gone) == spare {
		p.now.Misses = Names(strings.Join(gone, ","))
	}
}

func (p *pacts) holdLocked(keeper Standing) {
	n := &p.now
	if keeper.Misses != n.Misses {
		n.Holds, n.Voucher = Pact{}, nil
		return
	}
	if n.Holds.Keeper != keeper.Name {
		n.Holds, n.Voucher = Pact{ID: rand.Uint64(), Holder: p.self, Keeper: keeper.Name, Absent: n.Misses}, nil
	}
	if n.Voucher == nil && slices.Contains(keeper.Keeps, n.Holds) && keeper.settled() {
		n.Voucher = &Voucher{keeper.Term, keeper.Last}
	}
}

func (l *Log) keepPacts() {
	for wait := lookCloselyEvery; l.sleep(wait); {
		began := time.Now()
		answers, errs := l.ask(l.gate.others(l.Standing()))
		l.pacts.update(began, l.Standing(), answers, errs)
		if wait = lookEvery; len(errs) > 0 || len(l.pacts.standing().Keeps) > 0 {
			wait = lookCloselyEvery
		}
	}
}

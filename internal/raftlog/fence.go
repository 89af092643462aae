package raftlog

import (
	"maps"
	"math"
	"time"

	"github.com/hashicorp/raft"
)

// A starting member of five may go on without one answer, since each quorum that it was part of holds one of the other
// three. But the member that it skips may be a candidate or a leader that still counts a vote or an acknowledgement which
// the starting one has forgotten, and could make a quorum of it later. So first the four put up a fence:
//
//  1. Each closes its streams to the skipped member, until it has asked that one for its term.
//  2. From then on it refuses that member's requests of that term, and of earlier ones.
//  3. A starting member takes up every fence that an answer names.

// termUnknown is a fence that has yet to learn its term.
const termUnknown = math.MaxUint64

func (p *pacts) fence(name string, term uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.fenceLocked(name, max(term, p.now.Fences[name]))
}

func (p *pacts) fenceLocked(name string, term uint64) {
	fences := map[string]uint64{}
	maps.Copy(fences, p.now.Fences)
	fences[name] = term
	p.now.Fences = fences
	if term == termUnknown {
		p.fencedAt[name] = time.Now()
		p.closeStreamsLocked(name)
	}
}

func (p *pacts) takeUpFences(answers map[string]Standing) {
	for _, a := range answers {
		for name, term := range a.Fences {
			if name != p.self {
				p.fence(name, term)
			}
		}
	}
}

// learnTermsLocked takes the answers to questions that were asked at a given time.
func (p *pacts) learnTermsLocked(askedAt time.Time, answers map[string]Standing) {
	for name, a := range answers {
		if p.now.Fences[name] == termUnknown && askedAt.After(p.fencedAt[name]) {
			p.fenceLocked(name, a.Term)
		}
	}
}

// refuseIfFenced answers a request from behind a fence, and reports whether it was one.
func (t *transport) refuseIfFenced(rpc raft.RPC) bool {
	fences := t.log.pacts.standing().Fences
	switch c := rpc.Command.(type) {
	case *raft.AppendEntriesRequest:
		if last := fences[string(c.ID)]; c.Term <= last {
			rpc.Respond(&raft.AppendEntriesResponse{Term: last + 1}, nil) // A later term makes the leader step down.
			return true
		}
	case *raft.RequestVoteRequest:
		if c.Term <= fences[string(c.ID)] {
			rpc.Respond(&raft.RequestVoteResponse{Term: c.Term}, nil)
			return true
		}
	}
	return false // A snapshot holds only what is committed already.
}

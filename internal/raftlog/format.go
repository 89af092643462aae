package raftlog

import "slices"

// AllRead reports whether every member answers, and says that its Machine reads a format.
func (l *Log) AllRead(format uint32) bool {
	others := l.gate.others(l.Standing())
	answers, _ := l.ask(others)
	return l.options.Reads >= format && !slices.ContainsFunc(others, func(p Peer) bool { return answers[p.Name].Reads < format })
}

// Cold reports whether this member has applied no entry that was written after it started, or none that was written after
// all the others did. Only then can its log, as a leader's, lack a write that was acknowledged: every disk that had it may be old.
func (l *Log) Cold() bool {
	return l.gate.cold(l.applier.applied.Load(), func() []Seat { return l.Standing().Seats })
}

// OlderVoter returns a voter that was of 0.3.0 when it last answered this process, or "".
func (l *Log) OlderVoter() string { return l.links.older(l.Standing().Voters()) }

func (s *links) older(peers []Peer) string {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range peers {
		if k := s.to[p.Name]; k != nil && k.answer.Name != "" && k.answer.Process == 0 {
			return p.Name
		}
	}
	return ""
}

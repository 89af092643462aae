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

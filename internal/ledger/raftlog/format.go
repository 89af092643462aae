package raftlog

import "slices"

// AllRead reports whether every member answers, and says that its Machine reads a format.
func (l *Log) AllRead(format uint32) bool {
	others := l.gate.others(l.Standing())
	answers, _ := l.ask(others, greetTimeout)
	return l.options.Reads >= format && !slices.ContainsFunc(others, func(p Peer) bool { return answers[p.Name].Reads < format })
}

// QuorumReads reports whether most voters answer, and every member that does says that its Machine reads a format.
func (l *Log) QuorumReads(format uint32) bool {
	own := l.Standing()
	answers, _ := l.ask(l.gate.others(own), greetTimeout)
	answers[own.Name] = own
	return quorumReads(format, own.Voters(), answers)
}

func quorumReads(format uint32, voters []Peer, answers map[string]Standing) bool {
	for _, a := range answers {
		if a.Reads < format {
			return false
		}
	}
	silent := slices.DeleteFunc(slices.Clone(voters), func(p Peer) bool { return answers[p.Name].Reads >= format })
	return 2*len(silent) < len(voters)
}

// Cold reports whether this member has applied no entry that was written after it started, or none that was written after
// all the others did. Only then can its log, as a leader's, lack a write that was acknowledged: every disk that had it may be old.
func (l *Log) Cold() bool {
	return l.gate.cold(l.applier.applied.Load(), func() []Seat { return l.Standing().Seats })
}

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

// OlderVoter is VoterBelow for the newest format that this member reads.
func (l *Log) OlderVoter() string { return l.VoterBelow(l.options.Reads) }

// VoterBelow returns another voter that may not read a format, or "". One that has not answered this process
// counts as older, unless all are known to have been upgraded.
func (l *Log) VoterBelow(format uint32) string {
	own := l.Standing()
	for _, p := range own.Voters() {
		reads := own.AllRead
		if a := l.links.lastAnswer(p.Name); a.Name != "" {
			reads = a.Reads
		}
		if p.Name != own.Name && reads < format {
			return p.Name
		}
	}
	return ""
}

// awaitUpgrade reads the answers that keepPacts collects. That must not wait for a disk.
func (l *Log) awaitUpgrade() {
	for l.Standing().AllRead < l.options.Reads && l.sleep(lookEvery) {
		_ = l.noteUpgrade(l.links.answersWithin(2 * lookEvery)) // A failed write stops the member, and says why.
	}
}

// noteUpgrade saves the format that all members read, once a round of answers shows a newer one.
func (l *Log) noteUpgrade(answers map[string]Standing) error {
	own := l.Standing()
	seen, told := own.Reads, uint32(0)
	for _, p := range l.gate.others(own) {
		seen, told = min(seen, answers[p.Name].Reads), max(told, answers[p.Name].AllRead)
	}
	if max(seen, told) <= own.AllRead {
		return nil
	}
	return l.disk.relabel(func(next *label) { next.AllRead = max(seen, told) })
}

package raftlog

import (
	"fmt"
	"maps"
	"slices"

	"sublet.example/sublet/grant"
)

// passUnlessOld is the gate's pass, which also waits while a member is of a release that this one does not work with.
func (l *Log) passUnlessOld(own Standing) (grant.ClusterID, uint64, error) {
	answers := l.gate.heard()
	for _, name := range slices.Sorted(maps.Keys(answers)) {
		if a := answers[name]; a.Phase != vouchedFor && a.Reads < l.options.LeastReads {
			return 0, 0, fmt.Errorf("%s is of a release that this one does not work with: upgrade every member one release at a time", name)
		}
	}
	return l.gate.pass(own)
}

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

// OlderVoter returns another voter that may not read this member's newest format, or "". One that has not answered this process
// counts as older, unless all are known to have been upgraded.
func (l *Log) OlderVoter() string {
	own := l.Standing()
	for _, p := range own.Voters() {
		reads := own.AllRead
		if a := l.links.lastAnswer(p.Name); a.Name != "" {
			reads = a.Reads
		}
		if p.Name != own.Name && reads < l.options.Reads {
			return p.Name
		}
	}
	return ""
}

// VoterWithoutKey returns another voter that has not named this member's [Options.KeyID], or "". It also says whether that one has
// answered this process at all.
func (l *Log) VoterWithoutKey() (name string, answered bool) {
	for _, p := range l.Standing().Voters() {
		if a := l.links.lastAnswer(p.Name); p.Name != l.options.Name && a.KeyID != l.options.KeyID {
			return p.Name, a.Name != ""
		}
	}
	return "", false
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

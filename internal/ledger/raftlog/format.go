package raftlog

import "slices"

// AllRead reports whether every member answers, and says that its Machine reads a format.
func (l *Log) AllRead(format uint32) bool {
	others := l.gate.others(l.Standing())
	answers, _ := l.ask(others, greetTimeout)
	return l.options.Reads >= format && !slices.ContainsFunc(others, func(p Peer) bool { return answers[p.Name].Reads < format })
}

// Cold reports whether this member has applied no entry that was written after it started. That holds for the first
// leader after all members have restarted, when their disks may all be old.
func (l *Log) Cold() bool { return l.applier.applied.Load() <= l.gate.startIndex() }

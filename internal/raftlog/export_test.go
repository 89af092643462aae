package raftlog

// Compact takes a snapshot now, and drops the log behind it.
func (l *Log) Compact() error { return l.snapshot(l.engine.Load(), 0) }

// BreakDisk makes every later write fail.
func (l *Log) BreakDisk() error { return l.disk.bolt.Close() }

package raftlog

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/hashicorp/raft"
)

const (
	compactEvery = time.Second
	// A snapshot is due when the log since the last one is this long, or this large and larger than that snapshot.
	// So a restart replays little, and snapshots write no more than the log does.
	snapshotEntries = 1 << 16
	snapshotBytes   = 32 << 20
	// The log is kept for as long as a snapshot takes to install, taken as this many times what it took to write, and
	// a margin. With less, a member would finish one install only to need the next.
	installFactor = 10
	installMargin = 10 * time.Second
	leastTrailing = 4 * maxAppend
)

// trailing returns how many entries to keep behind a snapshot.
func trailing(entries uint64, over, wroteIn time.Duration) uint64 {
	install := installMargin + installFactor*wroteIn
	return max(leastTrailing, uint64(float64(entries)*install.Seconds()/max(over, compactEvery).Seconds()))
}

// compact takes snapshots, and drops the log behind them.
func (l *Log) compact(e *engine) {
	var size int64
	var wroteIn time.Duration
	index, at := l.disk.standing().Last.Index, time.Now()
	stretch := 1 + rand.Float64()/2 //nolint:gosec // So that the members take theirs at different times.
	for l.sleep(compactEvery) {
		entries, bytes := l.disk.sinceSnapshot()
		if float64(entries) < stretch*snapshotEntries && float64(bytes) < stretch*float64(max(snapshotBytes, size)) {
			continue
		}
		last, began := l.disk.standing().Last.Index, time.Now()
		if err := l.snapshot(e, trailing(max(last, index)-index, began.Sub(at), wroteIn)); err != nil {
			l.options.Logger.Debug("no snapshot this time", "error", err) // A failure of the disk has stopped the member.
			continue
		}
		index, at, wroteIn = last, began, time.Since(began)
		if all, err := l.disk.List(); err == nil && len(all) > 0 {
			size = all[0].Size
		}
		l.options.Logger.Info("took a snapshot of the ledger", "member", l.options.Name, "bytes", size, "took", wroteIn)
	}
}

func (l *Log) snapshot(e *engine, keep uint64) error {
	l.reload(e, func(c *raft.ReloadableConfig) { c.TrailingLogs = keep })
	return l.finish(context.Background(), func() raft.Future { return e.Snapshot() })
}

func (d *disk) sinceSnapshot() (entries uint64, bytes int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return max(d.last.Index, d.snapshot.Index) - d.snapshot.Index, d.logged
}

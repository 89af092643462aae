package raftlog

import (
	"context"
	"slices"
	"time"

	"github.com/hashicorp/raft"

	"sublet.example/sublet/mono"
)

// Purge removes from this member's files every entry that its log has now. It waits until every member has applied a later one, so
// that none will need a snapshot in their place.
func (l *Log) Purge(ctx context.Context) error {
	if l.engine.Load() == nil {
		return errBehind
	}
	through, err := l.disk.rotate()
	// It takes another round if a new leader has replaced the log's end, so that later entries share a file with those.
	for last := through; err == nil && l.disk.entries.Stores(through); {
		if err := l.dropOnceApplied(ctx, last); err != nil {
			return err
		}
		if l.disk.entries.Stores(through) {
			last, err = l.disk.rotate()
		}
	}
	return err
}

func (l *Log) dropOnceApplied(ctx context.Context, last uint64) error {
	for !l.allApplied(last + 1) {
		if err := mono.Sleep(ctx, askEvery); err != nil {
			return err
		}
	}
	if err := l.finish(ctx, func() raft.Future { return l.engine.Load().Snapshot() }); err != nil {
		return err
	}
	return l.disk.dropThrough(min(last, l.disk.snapshotIndex()-1))
}

func (l *Log) allApplied(index uint64) bool {
	own := l.Standing()
	return own.Applied >= index && !slices.ContainsFunc(own.Seats, func(s Seat) bool {
		return s.Peer.Name != own.Name && l.links.lastAnswer(s.Peer.Name).Applied < index
	})
}

func (d *disk) rotate() (last uint64, err error) {
	err = d.write("start a file of the log", func() (err error) {
		last, err = d.entries.Rotate()
		return err
	}, func(time.Duration) {})
	return last, err
}

func (d *disk) dropThrough(index uint64) error {
	d.dropping.Lock()
	defer d.dropping.Unlock()
	if err := d.entries.DropThrough(index); err != nil {
		return d.broken("purge the log", err)
	}
	return nil
}

package raftlog

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/hashicorp/raft"
)

func (d *disk) FirstIndex() (uint64, error) {
	first, _ := d.entries.Bounds()
	return first, nil
}

func (d *disk) LastIndex() (uint64, error) {
	_, last := d.entries.Bounds()
	return last, nil
}

func (d *disk) StoreLog(e *raft.Log) error { return d.StoreLogs([]*raft.Log{e}) }

// IsMonotonic makes the library drop the whole log when it installs a snapshot. Otherwise it keeps the tail, which
// may never have been committed, and could serve it to a lagging member later.
func (d *disk) IsMonotonic() bool { return true }

// GetLog leaves [raft.ErrLogNotFound] unwrapped, as the library compares with it.
func (d *disk) GetLog(index uint64, e *raft.Log) (err error) {
	*e, err = d.entries.Read(index)
	if err != nil && !errors.Is(err, raft.ErrLogNotFound) {
		err = damaged(d.dir, err)
		d.fail(err)
	}
	return err
}

// holds reports whether the log or the snapshot reaches a position that is committed.
func (d *disk) holds(committed Position) bool {
	// In this order, because a compaction moves entries from the log to the snapshot.
	e, err := d.entries.Read(committed.Index)
	return err == nil && e.Term == committed.Term || d.snapshotIndex() >= committed.Index
}

func (d *disk) StoreLogs(entries []*raft.Log) error {
	if err := d.append(entries); err != nil {
		return err
	}
	return d.sync()
}

func (d *disk) append(entries []*raft.Log) error {
	var size int64
	for _, e := range entries {
		size += int64(len(e.Data))
	}
	last := entries[len(entries)-1]
	return d.write("append to the log", func() error { return d.entries.Append(entries) }, func(time.Duration) {
		for _, e := range entries {
			d.noteReignLocked(e)
		}
		d.last = Position{last.Term, last.Index}
		d.logged, d.written, d.unsynced = d.logged+size, d.written+size, d.unsynced+size
	})
}

// sync times itself by each append's worth of bytes. A leader syncs more at once than its followers are sent, and its disk
// would otherwise look slower than theirs under the same load.
func (d *disk) sync() error {
	d.syncing.Lock()
	defer d.syncing.Unlock()
	d.mu.Lock()
	needed, appends := d.synced < d.last.Index, max(1, d.unsynced/installRate)
	d.unsynced = 0
	d.mu.Unlock()
	if !needed {
		return nil
	}
	defer d.didSync.Fire()
	var through uint64
	return d.write("sync the log", func() (err error) {
		through, err = d.entries.Sync()
		return err
	}, func(took time.Duration) {
		d.synced = through
		d.syncTimes.add(took / time.Duration(appends))
	})
}

// StoreLogs lets a leader that needs another's acknowledgement send its entries while it syncs them. The library counts the
// leader's own copy at once, so the transport holds each acknowledgement back until [disk.awaitSync] returns.
func (k keptLog) StoreLogs(entries []*raft.Log) error {
	e := k.log.engine.Load()
	leads := e != nil && e.State() == raft.Leader
	if leads {
		if entries[0].Type != raft.LogNoop && !k.log.established(entries[0].Term) { // Its call began in an earlier term.
			return ErrNotLeader // The library steps down.
		}
		markReign(entries[0])
	}
	if !leads || count(e.GetConfiguration().Configuration().Servers, isVoter) < 2 || k.unsyncedBytes() > installRate {
		return k.disk.StoreLogs(entries)
	}
	defer k.didAppend.Fire()
	return k.append(entries)
}

func isVoter(s raft.Server) bool { return s.Suffrage == raft.Voter }

func (d *disk) unsyncedBytes() int64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.unsynced
}

// keepSyncing syncs what a leader appends.
func (d *disk) keepSyncing(ctx context.Context) {
	for appended := d.didAppend.Next(); d.sync() == nil; appended = d.didAppend.Next() { // A failure has stopped the member.
		select {
		case <-appended:
		case <-ctx.Done():
			return
		}
	}
}

// awaitSync returns once this disk has synced the entries of a leader's request, or an error if that leader's term is over.
func (d *disk) awaitSync(ctx context.Context, request *raft.AppendEntriesRequest) error {
	for len(request.Entries) > 0 {
		next := d.didSync.Next()
		d.mu.Lock()
		term, synced := d.term, d.synced
		d.mu.Unlock()
		switch {
		case term != request.Term:
			return ErrNotLeader
		case synced >= request.Entries[len(request.Entries)-1].Index:
			return nil
		}
		select {
		case <-next:
		case <-ctx.Done():
			return ErrNotLeader
		}
	}
	return nil
}

func (d *disk) DeleteRange(from, through uint64) error {
	d.dropping.Lock()
	defer d.dropping.Unlock()
	if _, last := d.entries.Bounds(); through >= last {
		return d.truncate(from)
	}
	if err := d.entries.DropThrough(through); err != nil { // Nothing waits for it, so a slow one is no stall.
		return d.broken("compact the log", err)
	}
	return nil
}

func (d *disk) truncate(from uint64) error {
	var before raft.Log
	if from > 0 {
		if err := d.GetLog(from-1, &before); err != nil && !errors.Is(err, raft.ErrLogNotFound) {
			return err
		}
	}
	d.syncing.Lock()
	defer d.syncing.Unlock()
	return d.write("truncate the log", func() error { return d.entries.DropFrom(from) }, func(time.Duration) {
		d.last, d.synced = Position{before.Term, before.Index}, before.Index
		d.dropReignsLocked(from)
	})
}

func (d *disk) inspectLog(first, last uint64, read func(uint64) (raft.Log, error)) error {
	if first > d.snapshot.Index+1 {
		return fmt.Errorf("the log starts at entry %d, but the snapshot ends at %d", first, d.snapshot.Index)
	}
	for index := first; index != 0 && index <= max(first, last); index++ {
		e, err := read(index)
		if err != nil {
			return err
		}
		if e.Type == raft.LogConfiguration && index > d.snapshot.Index {
			d.seats = seatsOf(raft.DecodeConfiguration(e.Data))
		}
		d.noteReignLocked(&e)
		d.last, d.synced = Position{e.Term, e.Index}, e.Index
	}
	return nil
}

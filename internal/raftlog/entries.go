package raftlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"github.com/hashicorp/raft"
)

// compactionStep bounds the entries that one transaction drops. bbolt has one writer, so appends wait for each.
const compactionStep = 256

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// checksum is kept in an entry's Extensions, on disk only. bbolt checks none of its data pages.
func checksum(e *raft.Log) []byte {
	head := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{byte(e.Type)}, e.Index), e.Term)
	return binary.BigEndian.AppendUint32(nil, crc32.Update(crc32.Checksum(head, castagnoli), castagnoli, e.Data))
}

func (d *disk) FirstIndex() (uint64, error) { return d.bolt.FirstIndex() }
func (d *disk) LastIndex() (uint64, error)  { return d.bolt.LastIndex() }
func (d *disk) StoreLog(e *raft.Log) error  { return d.StoreLogs([]*raft.Log{e}) }

// IsMonotonic makes the library drop the whole log when it installs a snapshot. Otherwise it keeps the tail, which
// may never have been committed, and could serve it to a lagging member later.
func (d *disk) IsMonotonic() bool { return true }

func (d *disk) GetLog(index uint64, e *raft.Log) error {
	err := d.read(index, e)
	if err != nil && !errors.Is(err, raft.ErrLogNotFound) {
		err = damaged(d.dir, err)
		d.fail(err)
	}
	return err
}

func (d *disk) read(index uint64, e *raft.Log) error {
	*e = raft.Log{}
	if err := d.bolt.GetLog(index, e); err != nil {
		return err // Unwrapped: the library compares it with ErrLogNotFound.
	}
	if e.Index != index || !bytes.Equal(e.Extensions, checksum(e)) {
		return fmt.Errorf("entry %d does not match its checksum", index)
	}
	e.Extensions = nil
	return nil
}

// holds reports whether the log or the snapshot reaches a position that is committed.
func (d *disk) holds(committed Position) bool {
	var e raft.Log
	// In this order, because a compaction moves entries from the log to the snapshot.
	return d.read(committed.Index, &e) == nil && e.Term == committed.Term || d.snapshotIndex() >= committed.Index
}

func (d *disk) StoreLogs(entries []*raft.Log) error {
	sealed, size := make([]*raft.Log, len(entries)), 0
	for i, e := range entries {
		sealed[i] = &raft.Log{Index: e.Index, Term: e.Term, Type: e.Type, Data: e.Data, Extensions: checksum(e)}
		size += len(e.Data)
	}
	last := entries[len(entries)-1]
	return d.writeBytes("append to the log", size, func() error { return d.bolt.StoreLogs(sealed) }, func() {
		d.last = Position{last.Term, last.Index}
		d.logged, d.written = d.logged+int64(size), d.written+int64(size)
	})
}

func (d *disk) DeleteRange(from, through uint64) error {
	last, err := d.bolt.LastIndex()
	if err != nil {
		return err
	}
	if through >= last {
		return d.truncate(from, last)
	}
	for ; from <= through; from += compactionStep {
		step := func() error { return d.bolt.DeleteRange(from, min(from+compactionStep-1, through)) }
		if err := d.write("compact the log", step, func() {}); err != nil {
			return err
		}
	}
	return nil
}

// truncate drops the log's tail in one transaction, so that a crash leaves no gap.
func (d *disk) truncate(from, last uint64) error {
	var before raft.Log
	if from > 0 {
		if err := d.GetLog(from-1, &before); err != nil && !errors.Is(err, raft.ErrLogNotFound) {
			return err
		}
	}
	return d.write("truncate the log", func() error { return d.bolt.DeleteRange(from, last) }, func() {
		if d.last.Index <= last { // A compaction may race with an append.
			d.last = Position{before.Term, before.Index}
		}
	})
}

func (d *disk) inspectLog() error {
	first, err := d.bolt.FirstIndex()
	if err != nil || first == 0 {
		return err
	}
	if first > d.snapshot.Index+1 {
		return fmt.Errorf("the log starts at entry %d, but the snapshot ends at %d", first, d.snapshot.Index)
	}
	last, err := d.bolt.LastIndex()
	if err != nil {
		return err
	}
	var e raft.Log
	for index := first; index <= max(first, last); index++ {
		if err := d.read(index, &e); err != nil {
			return fmt.Errorf("entry %d: %w", index, err)
		}
		if e.Type == raft.LogConfiguration && index > d.snapshot.Index {
			d.seats = seatsOf(raft.DecodeConfiguration(e.Data))
		}
		d.last = Position{e.Term, e.Index}
	}
	return nil
}

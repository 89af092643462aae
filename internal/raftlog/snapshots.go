package raftlog

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"github.com/hashicorp/raft"

	"sublet.example/sublet/internal/raftlog/segments"
)

// The library's layout of its snapshots.
const (
	snapshotFolder   = "snapshots"
	unfinishedSuffix = ".tmp"
	snapshotFile     = "state.bin"
)

// syncEvery bounds a snapshot's unsynced bytes. On a journalling file system the log's sync waits for them too.
const syncEvery = 2 << 20

var errOvertaken = errors.New("a later snapshot was finished first")

func (d *disk) List() ([]*raft.SnapshotMeta, error) { return d.files.List() }

func (d *disk) Open(id string) (*raft.SnapshotMeta, io.ReadCloser, error) { return d.files.Open(id) }

func (d *disk) Create(version raft.SnapshotVersion, index, term uint64, c raft.Configuration, at uint64, t raft.Transport,
) (raft.SnapshotSink, error) {
	file, err := d.files.Create(version, index, term, c, at, t)
	if err != nil {
		return nil, d.broken("start a snapshot", err)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.logged = 0
	return &sink{SnapshotSink: file, disk: d, position: Position{term, index}}, nil
}

func (d *disk) snapshotIndex() uint64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.snapshot.Index
}

func (d *disk) inspectSnapshot() error {
	all, err := d.files.List()
	if err != nil || len(all) == 0 {
		return err
	}
	meta, content, err := d.files.Open(all[0].ID) // It checks the checksum.
	if err != nil {
		return fmt.Errorf("snapshot %s: %w", all[0].ID, err)
	}
	d.snapshot, d.seats = Position{meta.Term, meta.Index}, seatsOf(meta.Configuration)
	return content.Close()
}

// sink is a snapshot on its way to the disk.
type sink struct {
	raft.SnapshotSink
	disk     *disk
	position Position
	unsynced int
}

func (s *sink) Write(p []byte) (int, error) {
	n, err := s.SnapshotSink.Write(p)
	if s.unsynced += n; err == nil && s.unsynced >= syncEvery {
		s.unsynced = 0
		s.disk.beforeSync()
		err = segments.SyncPath(filepath.Join(s.disk.dir, snapshotFolder, s.ID()+unfinishedSuffix, snapshotFile))
	}
	if err != nil {
		return n, s.disk.broken("write a snapshot", err)
	}
	return n, nil
}

// Close refuses a snapshot that an install has overtaken. The library would take it for its newest, though the log
// behind it is gone. As a leader it would then find no entry to go on from, and send one snapshot for ever.
func (s *sink) Close() error {
	s.disk.beforeSync()
	s.disk.closing.Lock()
	defer s.disk.closing.Unlock()
	if s.position.Index < s.disk.snapshotIndex() {
		return errors.Join(errOvertaken, s.Cancel())
	}
	if err := s.SnapshotSink.Close(); err != nil {
		return s.disk.broken("finish a snapshot", err)
	}
	s.disk.mu.Lock()
	defer s.disk.mu.Unlock()
	s.disk.snapshot = s.disk.snapshot.later(s.position)
	return nil
}

package raftlog

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/hashicorp/raft"

	"sublet.example/sublet/internal/base/durable"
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

// Open stops the member if a snapshot has been damaged since the start. It could catch nobody up.
func (d *disk) Open(id string) (*raft.SnapshotMeta, io.ReadCloser, error) {
	meta, content, err := d.openSnapshot(id)
	if err == nil {
		return meta, content, nil
	}
	d.closing.Lock() // A later snapshot may be removing this one.
	defer d.closing.Unlock()
	if _, removed := os.Stat(d.snapshotPath(id, "")); removed == nil && Unusable(d.dir, err) == nil {
		err = damaged(d.dir, err)
		d.fail(err)
	}
	return nil, nil, err
}

func (d *disk) openSnapshot(id string) (*raft.SnapshotMeta, io.ReadCloser, error) {
	meta, content, err := d.files.Open(id) // It checks the state's checksum.
	if err != nil {
		return nil, nil, fmt.Errorf("snapshot %s: %w", id, err)
	}
	if err := d.checkMeta(id, meta); err != nil {
		return nil, nil, errors.Join(fmt.Errorf("snapshot %s: %w", id, err), content.Close())
	}
	return meta, content, nil
}

func (d *disk) Create(version raft.SnapshotVersion, index, term uint64, c raft.Configuration, at uint64, t raft.Transport,
) (raft.SnapshotSink, error) {
	file, err := d.files.Create(version, index, term, c, at, t)
	if err == nil {
		meta := &raft.SnapshotMeta{Version: version, ID: file.ID(), Index: index, Term: term, Configuration: c, ConfigurationIndex: at}
		err = durable.WriteFile(d.snapshotPath(file.ID()+unfinishedSuffix, sumFile), sumOf(meta), 0o600)
	}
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
	all, err := d.files.List() // It passes over one whose meta.json it can't read.
	if err != nil {
		return err
	}
	if len(all) > 0 {
		meta, content, err := d.openSnapshot(all[0].ID)
		if err != nil {
			return err
		}
		defer content.Close()
		r, _, _ := readRoll(content) // A newer format is no damage. Restoring it says what is wrong.
		d.setSnapshotLocked(Position{meta.Term, meta.Index}, r.Reigns)
		d.seats = seatsOf(meta.Configuration)
	}
	newest, err := d.newestByName()
	if err == nil && newest != d.snapshot {
		err = fmt.Errorf("the snapshot at entry %d: %w", newest.Index, errMeta)
	}
	return err
}

// sink is a snapshot on its way to the disk.
type sink struct {
	raft.SnapshotSink
	disk     *disk
	position Position
	unsynced int
	start    []byte // Enough to hold its roll.
}

func (s *sink) Write(p []byte) (int, error) {
	s.start = append(s.start, p[:min(len(p), maxGreeting-len(s.start))]...)
	n, err := s.SnapshotSink.Write(p)
	if s.unsynced += n; err == nil && s.unsynced >= syncEvery {
		s.unsynced = 0
		s.disk.beforeSync()
		err = durable.Sync(s.disk.snapshotPath(s.ID()+unfinishedSuffix, snapshotFile))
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
	r, _, _ := readRoll(bytes.NewReader(s.start)) // Restoring it says what is wrong.
	s.disk.mu.Lock()
	defer s.disk.mu.Unlock()
	s.disk.setSnapshotLocked(s.position, r.Reigns)
	return nil
}

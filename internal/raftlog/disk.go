package raftlog

import (
	"crypto/rand"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hashicorp/go-hclog"
	"github.com/hashicorp/raft"
	raftboltdb "github.com/hashicorp/raft-boltdb/v2"
	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/durable"
	"sublet.example/sublet/internal/raftlog/segments"
	"sublet.example/sublet/mono"
)

const (
	diskFormat = 2
	// logFile has the label, the term and the vote. Its lock keeps other processes out of the folder.
	logFile       = "log.db"
	entriesFolder = "entries"
	draftPrefix   = ".new-log-"
	// syncsPerWrite is how often bbolt syncs in one transaction: its pages, then its root.
	syncsPerWrite = 2
)

// The keys of the stable store. The first three are the library's, which has no call to set the term or bar a vote.
const (
	keyTerm     = "CurrentTerm"
	keyVote     = "LastVoteCand"
	keyVoteTerm = "LastVoteTerm"
	keyLabel    = "SubletLabel"
)

// ErrDamaged marks a data folder whose content is not what was written.
var ErrDamaged = errors.New("the data folder is damaged")

func damaged(dir string, cause error) error {
	if err := Unusable(dir, cause); err != nil {
		return err
	}
	return advisedError{fmt.Errorf("%w: %s: %w", ErrDamaged, dir, cause), ". Start it again: " +
		"a member of three or five then copies the ledger from the others. A lone member needs an empty folder and `sublet ledger restore`"}
}

// label says whose disk this is.
type label struct {
	Format    int
	Name      string
	Cluster   grant.ClusterID
	Removed   []string
	AllRead   uint32 `json:",omitzero"` // As in Standing.
	Committed uint64 `json:",omitzero"` // As in History.
	Callers   []Peer `json:",omitzero"` // See outgrown.go.
}

// disk is a member's data folder: the log, the term and vote, and the newest snapshot. It adds what the library's
// stores lack: a standing that can be read before Raft runs, and a stop at the first failed write, after
// which the kernel may have dropped pages that it will later report as clean.
type disk struct {
	dir         string
	bolt        *raftboltdb.BoltStore
	entries     *segments.Log
	relabelling sync.Mutex // Held from reading the label until its change is saved.
	files       *raft.FileSnapshotStore
	beforeSync  func()
	// fail silences the member before it returns, so that nothing which a failed write should have kept is ever said.
	fail func(error)

	dropping           sync.Mutex // Held while entries are dropped.
	syncing            sync.Mutex // Held to change synced. It is taken after dropping.
	didAppend, didSync Signal
	closing            sync.Mutex   // Held while a snapshot is finished.
	electing           atomic.Bool  // The library is saving a term or a vote.
	electedAt          atomic.Int64 // When it last did so, as a mono.Time.

	mu        sync.Mutex
	label     label
	term      uint64
	last      Position // Of the log alone; zero if that is empty.
	snapshot  Position
	seats     []Seat  // As found on opening.
	reigns    []Reign // Of the snapshot and the log. Never changed in place.
	logged    int64   // Bytes of entries since the last snapshot began.
	written   int64   // The same, since it was opened.
	failed    error
	synced    uint64      // The last entry that is safe.
	unsynced  int64       // Bytes of entries since the last sync began.
	writing   []time.Time // When each write in progress began, in order.
	syncTimes recent
}

// openDisk opens a data folder for writing, making it if need be.
func openDisk(dir string, beforeSync func(), fail func(error)) (*disk, error) {
	return inspectDisk(dir, fail, func(d *disk) error {
		defer func() { d.beforeSync = beforeSync }()
		return d.prepare()
	})
}

// inspectDisk checks all of a data folder, and then has open take the lock of its log.
func inspectDisk(dir string, fail func(error), open func(*disk) error) (_ *disk, err error) {
	d := &disk{dir: dir, beforeSync: func() {}, fail: fail}
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil { // bbolt panics, or faults, on a page that makes no sense.
			err = damaged(dir, fmt.Errorf("%s: %v", logFile, cause))
		}
		if err != nil {
			_ = d.close()
		}
	}()
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	folder, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	defer folder.Close()
	if err := syscall.Flock(int(folder.Fd()), syscall.LOCK_EX); err != nil { // Starts take turns, as each replaces the file that has the lock.
		return nil, fmt.Errorf("lock %s: %w", dir, err)
	}
	if d.files, err = raft.NewFileSnapshotStoreWithLogger(dir, 1, hclog.NewNullLogger()); err != nil {
		return nil, err
	}
	if err := d.inspect(); err != nil {
		return nil, err
	}
	return d, open(d)
}

func (d *disk) prepare() error {
	if err := d.makeLog(); err != nil {
		return fmt.Errorf("make the log in %s: %w", d.dir, err)
	}
	if err := d.openBolt(bbolt.Options{}); err != nil {
		return err
	}
	// A snapshot gets its name only once its files are synced. But the name must be safe before the log behind it goes.
	if err := errors.Join(d.prepareEntries(), durable.Sync(filepath.Join(d.dir, snapshotFolder))); err != nil {
		return fmt.Errorf("prepare the log in %s: %w", d.dir, err)
	}
	return errors.Join(d.dropLeftovers(), durable.Sync(d.dir), durable.Sync(filepath.Dir(d.dir)))
}

func (d *disk) prepareEntries() (err error) {
	if d.entries != nil {
		return d.entries.Recover()
	}
	d.entries, err = segments.Create(filepath.Join(d.dir, entriesFolder), func() { d.beforeSync() })
	if err == nil && d.label.Format == boltFormat {
		return d.convert()
	}
	return err
}

func (d *disk) close() (err error) {
	if d.entries != nil {
		err = d.entries.Close()
	}
	if d.bolt != nil {
		err = errors.Join(err, d.bolt.Close())
	}
	return err
}

// makeLog gives a new log its name only once it is whole, since a part of one would read as damage. It renews one that
// is there, whose last sync may have failed.
func (d *disk) makeLog() error {
	path := filepath.Join(d.dir, logFile)
	switch _, err := os.Stat(path); {
	case err == nil:
		return durable.Renew(path)
	case !errors.Is(err, fs.ErrNotExist):
		return err
	}
	draft := filepath.Join(d.dir, draftPrefix+rand.Text())
	defer os.Remove(draft)
	store, err := raftboltdb.NewBoltStore(draft)
	if err != nil {
		return err
	}
	if err := store.Close(); err != nil {
		return err
	}
	return os.Link(draft, path)
}

func (d *disk) openBolt(options bbolt.Options) (err error) {
	options.Timeout = time.Second
	d.bolt, err = raftboltdb.New(raftboltdb.Options{Path: filepath.Join(d.dir, logFile), BoltOptions: &options})
	switch {
	case errors.Is(err, bolterrors.ErrTimeout):
		return fmt.Errorf("%s is in use by a running member", d.dir)
	case err != nil && options.ReadOnly: // The library has no name for some kinds of damage.
		return damaged(d.dir, err)
	case err != nil:
		return fmt.Errorf("open the log in %s: %w", d.dir, err)
	}
	return nil
}

// inspect reads everything once, read-only, so that damage is found now and not in the middle of an election.
func (d *disk) inspect() error {
	if err := d.inspectSnapshot(); err != nil {
		return damaged(d.dir, err)
	}
	if info, err := os.Stat(filepath.Join(d.dir, logFile)); err == nil && info.Size() > 0 {
		if err := d.openBolt(bbolt.Options{ReadOnly: true}); err != nil {
			return err
		}
		if err := d.inspectLabel(); err != nil {
			return err
		}
		if err := d.inspectEntries(); err != nil {
			return damaged(d.dir, err)
		}
		if err := d.bolt.Close(); err != nil {
			return err
		}
	}
	if d.label.Cluster == 0 && d.last.later(d.snapshot) != (Position{}) {
		return damaged(d.dir, errors.New("it holds entries but no cluster id"))
	}
	return nil
}

func (d *disk) inspectEntries() (err error) {
	switch d.label.Format {
	case boltFormat:
		return d.inspectBoltEntries()
	case diskFormat:
		d.entries, err = segments.Open(filepath.Join(d.dir, entriesFolder), func() { d.beforeSync() })
		if err != nil {
			return err
		}
		first, last := d.entries.Bounds()
		return d.inspectLog(max(first, min(d.snapshot.Index, last)), last, d.entries.Read) // Opening has checked the earlier ones.
	}
	return nil
}

func (d *disk) inspectLabel() error {
	text, err := d.bolt.Get([]byte(keyLabel))
	if errors.Is(err, raftboltdb.ErrKeyNotFound) {
		return nil
	}
	if err == nil {
		err = json.Unmarshal(text, &d.label)
	}
	if err != nil {
		return damaged(d.dir, err)
	}
	if d.label.Format != diskFormat && d.label.Format != boltFormat {
		return fmt.Errorf("%s has format %d, and this version reads only up to %d", d.dir, d.label.Format, diskFormat)
	}
	if d.term, err = d.bolt.GetUint64([]byte(keyTerm)); err != nil {
		return damaged(d.dir, fmt.Errorf("the term: %w", err))
	}
	return nil
}

// dropLeftovers finishes what a crash interrupted: half-written snapshots and logs, and a log that a snapshot has replaced.
func (d *disk) dropLeftovers() error {
	unfinished, err := filepath.Glob(filepath.Join(d.dir, snapshotFolder, "*"+unfinishedSuffix))
	drafts, _ := filepath.Glob(filepath.Join(d.dir, draftPrefix+"*")) // It fails just as the first does.
	for _, path := range append(unfinished, drafts...) {
		err = errors.Join(err, os.RemoveAll(path))
	}
	if d.logIsReplaced() {
		err = errors.Join(err, d.DeleteRange(0, d.last.Index))
	}
	return err
}

func (d *disk) logIsReplaced() bool {
	return d.last.Index > 0 && (d.last.Term < d.snapshot.Term || d.last.Index < d.snapshot.Index)
}

// standing returns the part of a Standing that the disk knows.
func (d *disk) standing() Standing {
	d.mu.Lock()
	defer d.mu.Unlock()
	return Standing{
		Cluster: d.label.Cluster, Term: d.term, Last: d.last.later(d.snapshot), Seats: d.seats, Removed: d.label.Removed,
		AllRead: d.label.AllRead, SyncTime: d.syncTimeLocked(),
	}
}

// syncTimeLocked is the quickest of the last few writes, so that one hiccup doesn't count; or how long the disk has hung.
func (d *disk) syncTimeLocked() time.Duration {
	if d.stalledLocked() {
		return time.Since(d.writing[0])
	}
	return d.syncTimes.least()
}

// slowestWrite returns what a write to the bbolt file would take, by the longest of the last few syncs.
func (d *disk) slowestWrite() time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	return syncsPerWrite * d.syncTimes.most()
}

// stalled reports whether the write in progress has hung.
func (d *disk) stalled() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.stalledLocked()
}

func (d *disk) stalledLocked() bool {
	return len(d.writing) > 0 && time.Since(d.writing[0]) >= stallLimit
}

// write runs one write. If it succeeds, then runs under the lock, with how long it took.
func (d *disk) write(what string, do func() error, then func(took time.Duration)) error {
	d.mu.Lock()
	began, err := time.Now(), d.failed
	d.writing = append(d.writing, began)
	d.mu.Unlock()
	if err != nil {
		return err
	}
	if err := do(); err != nil {
		return d.broken(what, err)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	place := slices.Index(d.writing, began)
	d.writing = slices.Delete(d.writing, place, place+1)
	then(time.Since(began))
	return nil
}

// save sets one key in the bbolt file. If it succeeds, then runs under the lock.
func (d *disk) save(what string, key, value []byte, then func()) error {
	return d.write(what, func() error {
		for range syncsPerWrite {
			d.beforeSync()
		}
		return d.bolt.Set(key, value)
	}, func(took time.Duration) {
		d.syncTimes.add(took / syncsPerWrite)
		then()
	})
}

func (d *disk) broken(what string, cause error) error {
	err := fmt.Errorf("could not %s in %s, so this member has stopped; free or repair the disk, then start it again: %w",
		what, d.dir, cause)
	d.fail(err)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.failed = err
	return err
}

// claim writes the term and then the label, whose cluster id makes the folder a member's.
func (d *disk) claim(name string, cluster grant.ClusterID, term uint64) error {
	if err := d.setTerm(term); err != nil {
		return err
	}
	return d.relabel(func(l *label) { l.Format, l.Name, l.Cluster = diskFormat, name, cluster })
}

func (d *disk) relabel(change func(*label)) error {
	d.relabelling.Lock()
	defer d.relabelling.Unlock()
	d.mu.Lock()
	next := d.label
	d.mu.Unlock()
	change(&next)
	text, err := json.Marshal(next)
	if err != nil {
		return err
	}
	return d.save("save the label", []byte(keyLabel), text, func() { d.label = next })
}

// setTerm first syncs what this member appended as a leader. As a follower, it acknowledges whatever its log has.
func (d *disk) setTerm(term uint64) error {
	if err := d.sync(); err != nil {
		return err
	}
	return d.save("save the term", []byte(keyTerm), binary.BigEndian.AppendUint64(nil, term), func() { d.term = term })
}

// votes is the library's view of the term and the vote.
type votes struct {
	*disk
	mayVoteFor func(candidate string) bool
}

func (v votes) Get(key []byte) ([]byte, error)       { return v.bolt.Get(key) }
func (v votes) GetUint64(key []byte) (uint64, error) { return v.bolt.GetUint64(key) }

// Set is the only place where a member's vote for itself can be stopped: it needs no message, and is enough to win
// while an old log names this member as the only voter.
func (v votes) Set(key, value []byte) error {
	if string(key) == keyVote && !v.mayVoteFor(string(value)) {
		return errBehind
	}
	defer v.elect()()
	return v.save("save a vote", key, value, func() {})
}

// elect notes that a term or a vote is being saved.
func (v votes) elect() (done func()) {
	v.electing.Store(true)
	return func() {
		v.electedAt.Store(int64(mono.Now()))
		v.electing.Store(false)
	}
}

func (v votes) SetUint64(key []byte, value uint64) error {
	defer v.elect()()
	if string(key) != keyTerm {
		return v.save("save a vote", key, binary.BigEndian.AppendUint64(nil, value), func() {})
	}
	if value != v.standing().Term {
		_ = v.setTerm(value) // The library would panic on an error. The member is already silent, and has said why.
	}
	return nil
}

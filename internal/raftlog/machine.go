package raftlog

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hashicorp/raft"

	"sublet.example/sublet/mono"
)

// Machine is the state that the log replicates. Its methods are called one at a time, and Restore comes first.
type Machine interface {
	// Apply returns what [Log.Propose] gives to the entry's proposer. An error stops the member: an entry that it
	// can't read may mean something to the others.
	Apply(term uint64, entry []byte) (any, error)
	// Snapshot must be quick. What it returns runs beside later calls, and writes the state as it is now.
	Snapshot() (write func(io.Writer) error, release func())
	// Restore replaces the state with one that Snapshot wrote.
	Restore(io.Reader) error
}

const snapshotFormat = 1

// roll is the first line of a snapshot: who is a member as of its last entry, and who never may be again.
type roll struct {
	Format           int
	Members, Removed []string
	Reigns           []Reign `json:",omitzero"`
}

func (r roll) write(w io.Writer, state func(io.Writer) error) error {
	r.Format = snapshotFormat
	if err := json.NewEncoder(w).Encode(r); err != nil {
		return err
	}
	return state(w)
}

func readRoll(from io.Reader) (r roll, rest io.Reader, err error) {
	buffered := bufio.NewReaderSize(from, maxGreeting)
	line, err := buffered.ReadSlice('\n')
	if err == nil {
		err = json.Unmarshal(line, &r)
	}
	if err == nil && r.Format != snapshotFormat {
		err = fmt.Errorf("it has format %d, and this version reads only %d", r.Format, snapshotFormat)
	}
	return r, buffered, err
}

func namesOf(c raft.Configuration) (names []string) {
	for _, s := range c.Servers {
		names = append(names, string(s.ID))
	}
	return names
}

// applier runs a Machine for the library, and keeps the roll beside it.
type applier struct {
	machine Machine
	disk    *disk
	rest    func(time.Duration) // Paces a snapshot.
	changed Signal              // Of the roll, and of the lead.
	roll    roll
	broken  error         // Once set, the state is not to be trusted or saved.
	applied atomic.Uint64 // Zero from a restore until the next entry.
	began   atomic.Int64  // A mono.Time: when the Machine was given the entry that it is applying. Zero if there is none.
}

func (a *applier) busyFor() time.Duration {
	if began := a.began.Load(); began != 0 {
		return mono.Now().Sub(mono.Time(began))
	}
	return 0
}

func (a *applier) Apply(e *raft.Log) any {
	if a.broken != nil {
		return a.broken
	}
	a.began.Store(int64(mono.Now()))
	result, err := a.machine.Apply(e.Term, e.Data)
	a.began.Store(0)
	if err != nil {
		return a.stop(fmt.Errorf("apply entry %d: %w", e.Index, err))
	}
	a.applied.Store(e.Index)
	return result
}

func (a *applier) stop(err error) error {
	a.broken = err
	a.disk.fail(err)
	return err
}

// StoreConfiguration is called for committed configurations only.
func (a *applier) StoreConfiguration(index uint64, c raft.Configuration) {
	next := roll{Members: namesOf(c), Removed: slices.Clone(a.roll.Removed)}
	for _, name := range a.roll.Members {
		if !slices.Contains(next.Members, name) {
			next.Removed = append(next.Removed, name)
		}
	}
	a.setRoll(next, index)
	a.changed.Fire()
	a.applied.Store(index)
}

// setRoll also saves the removed names in the label, where a starting member can find them.
// The same write says that their removal is committed, or a history that was given up could pass for a tail, and leave its names behind.
func (a *applier) setRoll(r roll, committed uint64) {
	a.roll = r
	if len(r.Removed) > len(a.disk.standing().Removed) {
		_ = a.disk.relabel(func(l *label) { l.Removed, l.Committed = r.Removed, max(l.Committed, committed) }) // A failure has stopped the member.
	}
}

func (a *applier) Snapshot() (raft.FSMSnapshot, error) {
	if a.broken != nil {
		return nil, a.broken
	}
	write, release := a.machine.Snapshot()
	r := a.roll
	r.Reigns = a.disk.history().Reigns
	return snapshot{r, write, release, a.rest}, nil
}

func (a *applier) Restore(from io.ReadCloser) error {
	r, rest, err := readRoll(from)
	if err == nil {
		err = a.machine.Restore(rest)
	}
	if err != nil {
		return a.stop(fmt.Errorf("read the snapshot: %w", err))
	}
	a.setRoll(r, 0) // The snapshot itself shows what is committed.
	a.applied.Store(0)
	return nil
}

type snapshot struct {
	roll    roll
	state   func(io.Writer) error
	release func()
	rest    func(time.Duration)
}

func (s snapshot) Persist(to raft.SnapshotSink) error { return s.roll.write(pace(to, s.rest), s.state) }
func (s snapshot) Release()                           { s.release() }

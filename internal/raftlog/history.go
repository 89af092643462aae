package raftlog

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"github.com/hashicorp/raft"
)

// maxReigns bounds a [History], which must fit an answer and the first line of a snapshot.
const maxReigns = 256

// The ids of reigns that have no random one.
const (
	unknownReign  = 0 // It began somewhere within a snapshot that lists none.
	unmarkedReign = 1 // Its leader was of a release before 0.5.0.
)

// Reign is the entries that one leader wrote. After a restore a term is used again, but its id is not.
//
// Invariant: one with a random id has a second entry only if its first is committed. So each disk that holds an acknowledged
// write can tell its reign from a tail that Raft may drop, whenever it stopped.
type Reign struct {
	Position // Of its first entry.
	ID       uint64
}

// History is what tells a log from another that has the same cluster id and positions. See fork.go.
type History struct {
	Reigns    []Reign // The latest, oldest first. Never changed in place.
	Last      Position
	Committed uint64 // At least this much is.
	Origin    string `json:",omitzero"` // As in [Database].
}

// markReign puts a new id in the empty entry with which the library begins a leader's term.
func markReign(e *raft.Log) {
	if e.Type == raft.LogNoop {
		e.Data = binary.BigEndian.AppendUint64(nil, max(rand.Uint64(), unmarkedReign+1))
	}
}

// noteReignLocked takes each entry of the log in turn.
func (d *disk) noteReignLocked(e *raft.Log) {
	if e.Index <= d.snapshot.Index || len(d.reigns) > 0 && e.Term <= d.reigns[len(d.reigns)-1].Term {
		return
	}
	next := Reign{Position{e.Term, e.Index}, unmarkedReign}
	if e.Type == raft.LogNoop && len(e.Data) == 8 {
		next.ID = binary.BigEndian.Uint64(e.Data)
	}
	d.reigns = append(slices.Clip(d.reigns), next)
}

// dropReignsLocked follows a truncation of the log.
func (d *disk) dropReignsLocked(from uint64) {
	d.reigns = slices.DeleteFunc(slices.Clone(d.reigns), func(r Reign) bool { return r.Index >= from && r.Index > d.snapshot.Index })
}

// setSnapshotLocked takes the reigns up to a snapshot's end from its roll, which may list later ones too.
func (d *disk) setSnapshotLocked(end Position, listed []Reign) {
	within := slices.DeleteFunc(listed, func(r Reign) bool { return r.Index > end.Index })
	if len(within) == 0 {
		within = []Reign{{end, unknownReign}}
	}
	after := slices.DeleteFunc(slices.Clone(d.reigns), func(r Reign) bool { return r.Index <= end.Index || r.Term <= end.Term })
	d.snapshot, d.reigns = end, slices.Concat(within, after)
}

func (d *disk) history() *History {
	d.mu.Lock()
	defer d.mu.Unlock()
	committed := min(d.label.Committed, d.last.Index) // A backup may have a label that was copied after its log.
	return &History{Reigns: d.reigns[max(0, len(d.reigns)-maxReigns):], Last: d.last.later(d.snapshot), Committed: max(d.snapshot.Index, committed, d.provenLocked())}
}

// provenLocked returns the last entry that is committed by the invariant of [Reign], or zero.
func (d *disk) provenLocked() uint64 {
	end := d.last.Index
	for _, r := range slices.Backward(d.reigns) {
		if r.ID > unmarkedReign && r.Index < end {
			return r.Index
		}
		end = r.Index - 1
	}
	return 0
}

// established reports whether the first entry of a term in which this member leads is committed.
func (l *Log) established(term uint64) bool {
	committed, d := l.engine.Load().CommitIndex(), l.disk
	d.mu.Lock()
	defer d.mu.Unlock()
	last := d.reigns[len(d.reigns)-1] // A leader has a snapshot at least.
	return last.Term == term && last.Index <= committed
}

func (l *Log) history() *History {
	var committed uint64
	if e := l.engine.Load(); e != nil { // First, or it could cover entries that have been replaced since.
		committed = e.CommitIndex()
	}
	h := l.disk.history()
	if h.Committed = max(h.Committed, committed); l.options.Database != nil {
		h.Origin = l.options.Database.Origin()
	}
	return h
}

func (l *Log) standingWithHistory() Standing {
	own := l.Standing()
	own.History = l.history()
	return own
}

// saveCommitted notes in the label that a reign is committed, unless the log shows it. The library forgets that at a restart.
func (l *Log) saveCommitted(e *engine) {
	for l.sleep(askEvery) {
		committed := e.CommitIndex()
		saved := l.disk.history()
		if slices.ContainsFunc(saved.Reigns, func(r Reign) bool { return saved.Committed < r.Index && r.Index <= committed }) {
			_ = l.disk.relabel(func(next *label) { next.Committed = max(next.Committed, committed) }) // A failed write stops the member, and says why.
		}
	}
}

// from returns the reign of an entry and those after it, or none if that is not known.
func (h *History) from(index uint64) []Reign {
	for i, r := range slices.Backward(h.Reigns) {
		if r.Index <= index && index <= h.Last.Index {
			return h.Reigns[i:]
		}
	}
	return nil
}

// partsFrom returns the first entry that is known to differ between two logs, or zero.
func (h *History) partsFrom(o *History) (first uint64) {
	if h == nil || o == nil || len(h.Reigns) == 0 || len(o.Reigns) == 0 {
		return 0
	}
	if h.Last.Index > o.Last.Index {
		h, o = o, h
	}
	if oldest := o.Reigns[0]; h.Last.Index < oldest.Index && h.Last.Term > oldest.Term { // In one log, terms never fall.
		return h.Last.Index
	}
	for _, r := range slices.Concat(h.Reigns, o.Reigns) {
		a, b := h.from(r.Index), o.from(r.Index)
		if len(a) > 0 && len(b) > 0 && a[0].differs(b[0]) && (first == 0 || r.Index < first) {
			first = r.Index
		}
	}
	return first
}

func (r Reign) differs(o Reign) bool {
	return r.Term != o.Term || r.ID != o.ID && r.ID != unknownReign && o.ID != unknownReign
}

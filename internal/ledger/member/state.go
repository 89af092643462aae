package member

import (
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"sublet.example/sublet/internal/ledger"
	"sublet.example/sublet/internal/raftlog"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/ledger/v1"
)

var (
	errOldStamp = fmt.Errorf("%w: the entry was stamped in an earlier term", raftlog.ErrNotLeader)
	errNoState  = errors.New("this member has not received the ledger yet")
)

// clock is a leader's reading of its own monotonic clock. An entry carries the reading and not the time elapsed, so
// an entry that is stamped and then dropped takes no time with it.
type clock struct {
	term uint64
	at   mono.Time
}

func clockTo(c clock) *pb.Clock   { return &pb.Clock{Term: c.term, At: int64(c.at)} }
func clockFrom(m *pb.Clock) clock { return clock{m.GetTerm(), mono.Time(m.GetAt())} }

// state is the ledger as a [raftlog.Machine].
type state struct {
	ends    endsWaits
	revoked func(ledger.Revoked) // Hears of each change of the list, before the change is answered. Optional.

	appliedFormat atomic.Uint32 // A copy of the ledger's, so that a proposal waits for no Apply.

	mu       sync.RWMutex
	ledger   *ledger.Ledger // Nil until the first Restore.
	clock    clock          // The latest reading of the newest term.
	commands commands
}

// Apply returns a *ledger.Result, or errOldStamp.
func (s *state) Apply(term uint64, data []byte) (any, error) {
	var m pb.Entry
	if err := m.UnmarshalVT(data); err != nil {
		return nil, err
	}
	if m.GetFormat() < ledger.Format1 || m.GetFormat() > ledger.Format {
		return nil, fmt.Errorf("it has format %d, and this version reads only up to %d: upgrade this member", m.GetFormat(), ledger.Format)
	}
	stamp := clockFrom(m.GetClock())
	if stamp.term != term { // Its leader lost the lead and won it back. The time since then has been counted by another.
		return errOldStamp, nil
	}
	entry := ledger.Entry{Term: term, Format: m.GetFormat(), Wall: m.GetWall(), Batches: []ledger.Batch{batchFrom(m.GetBatch())}}
	dropNewerFields(&entry.Batches[0], entry.Format)
	if entry.Format >= ledger.Format2 {
		entry.Seed, entry.Cold = uint64(stamp.at), m.GetCold()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ledger == nil {
		return nil, errNoState
	}
	if s.clock.term == term {
		stamp.at = max(stamp.at, s.clock.at) // Proposals race from the clock to the log.
		entry.Elapsed = stamp.at.Sub(s.clock.at)
	}
	s.clock = stamp
	result := &s.ledger.Apply(&entry)[0]
	s.appliedFormat.Store(s.ledger.Format())
	s.ends.wake(s.ledger)
	if change := entry.Batches[0].SetPolicy; change != nil && (result.SetPolicy == ledger.Done || result.SetPolicy == ledger.Unchanged) {
		s.commands.note(change, result.Stamp)
	}
	if entry.Batches[0].Revoke != nil || entry.Batches[0].Registry != nil {
		s.tellRevokedLocked()
	}
	return result, nil
}

// format returns the cluster's, as far as this member has applied.
func (s *state) format() uint32 { return max(ledger.Format1, s.appliedFormat.Load()) }

func (s *state) tellRevokedLocked() {
	if s.revoked != nil {
		s.revoked(s.ledger.Revoked())
	}
}

func (s *state) Snapshot() (write func(io.Writer) error, release func()) {
	frozen, at := s.freeze()
	return func(w io.Writer) error { return writeSnapshot(w, frozen, at) }, frozen.Release
}

// freeze needs a member that has applied something. Release what it returns.
func (s *state) freeze() (*ledger.Snapshot, clock) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.ledger.Snapshot(), s.clock
}

func (s *state) Restore(r io.Reader) error {
	l, at, err := readSnapshot(r)
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.ledger, s.clock, s.commands = l, at, commands{since: l.Now()}
	s.appliedFormat.Store(l.Format())
	s.ends.wake(l)
	s.tellRevokedLocked()
	return nil
}

// read runs a query on what this member has applied, which may be behind the leader.
func (s *state) read(query func(*ledger.Ledger)) error {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.ledger == nil {
		return errNoState
	}
	query(s.ledger)
	return nil
}

package registry

import (
	"fmt"
	"iter"

	"github.com/google/btree"
	"google.golang.org/protobuf/proto"

	"sublet.example/sublet/grant"
)

const (
	// MaxRows bounds the holders and spent tokens of a ledger.
	MaxRows = 1_000_000
	// pageBytes is about the most that a request or a reply carries. Its last row may take it past that.
	pageBytes = 256 << 10
	// forgetAtOnce bounds the time that one request takes.
	forgetAtOnce = 1024
)

// Cursor is how much of one ledger's tables a copy has seen.
type Cursor struct {
	Cluster grant.ClusterID
	Version uint64
}

// Request gives the ledger some rows, and asks for those that have changed.
type Request struct {
	After Cursor
	Rows  []Row
	Now   Time
}

// Reply has the rows that have changed since a request's cursor, the request's own included.
type Reply struct {
	Rows []Row
	Next Cursor
	More bool // There are changes after Next.
	// Restarted says that the cursor was not of this ledger's history. Rows are from the beginning, and the ledger may lack any of the copy's.
	Restarted bool
	Full      bool // Some new rows did not fit.
}

// Page returns the first of some rows that fit in a request or a reply, and whether any are left.
func Page(rows iter.Seq[Row]) (page []Row, more bool) {
	size := 0
	for row := range rows {
		if size >= pageBytes {
			return page, true
		}
		page, size = append(page, row), size+proto.Size(RowTo(row))
	}
	return page, false
}

// Stored is a row, and the number of its last write.
type Stored struct {
	Row
	Version uint64
}

// Tables is the ledger's side. It is not safe for concurrent use.
type Tables struct {
	byKey     map[string]Stored
	byVersion *btree.BTreeG[Stored] // The newest is never forgotten, so versions never fall.
	byExpiry  *btree.BTreeG[expiry]
}

type expiry struct {
	at  Time
	key string
}

// NewTables returns empty ones.
func NewTables() *Tables {
	const degree = 16
	return &Tables{
		byKey:     map[string]Stored{},
		byVersion: btree.NewG(degree, func(a, b Stored) bool { return a.Version < b.Version }),
		byExpiry:  btree.NewG(degree, func(a, b expiry) bool { return a.at < b.at || a.at == b.at && a.key < b.key }),
	}
}

// ListChange is what a request does to the list of revoked certificates. Remove applies after Add.
type ListChange struct{ Add, Remove []string }

// Sync applies a request in a cluster whose list of revoked certificates has room for so many more entries.
// It forgets only rows that are over by both the request's clock and now, so that one wrong clock lifts no revocation.
func (t *Tables) Sync(cluster grant.ClusterID, r *Request, now Time, room int) (reply Reply, list ListChange) {
	reply.Next = r.After
	if r.After.Cluster != cluster || r.After.Version > t.version() {
		reply.Restarted, reply.Next = true, Cursor{Cluster: cluster}
	}
	list.Remove = t.forget(min(now, r.Now))
	room += len(list.Remove)
	for _, row := range r.Rows {
		old, known := t.byKey[row.Key()]
		switch {
		case row.Check() != nil: // Brokers pass on none.
			continue
		case !known && (row.Revocation == nil && len(t.byKey) >= MaxRows || row.Revocation != nil && room <= 0):
			reply.Full = true
			continue
		case !known && row.Revocation != nil:
			room--
		}
		merged := Stored{row.Merge(old.Row), t.version() + 1} // Even if it is unchanged: its return is the sender's receipt.
		if known {
			t.remove(old)
		}
		t.add(merged)
		if merged.Revocation != nil {
			list.Add = append(list.Add, merged.Revocation.Entry())
		}
		if old.Revocation != nil && old.Revocation.Before != merged.Revocation.Before {
			list.Remove = append(list.Remove, old.Revocation.Entry())
		}
	}
	reply.Rows, reply.More = Page(func(yield func(Row) bool) {
		t.byVersion.AscendGreaterOrEqual(Stored{Version: reply.Next.Version + 1}, func(s Stored) bool { return yield(s.Row) })
	})
	if n := len(reply.Rows); n > 0 {
		reply.Next.Version = t.byKey[reply.Rows[n-1].Key()].Version
	}
	return reply, list
}

func (t *Tables) version() uint64 {
	newest, _ := t.byVersion.Max()
	return newest.Version
}

// forget returns the entries of the revocations that it has dropped.
func (t *Tables) forget(now Time) (entries []string) {
	var over []Stored
	t.byExpiry.AscendLessThan(expiry{at: now}, func(e expiry) bool {
		if s := t.byKey[e.key]; s.Version != t.version() {
			over = append(over, s)
		}
		return len(over) < forgetAtOnce
	})
	for _, s := range over {
		t.remove(s)
		if s.Revocation != nil {
			entries = append(entries, s.Revocation.Entry())
		}
	}
	return entries
}

func (t *Tables) add(s Stored) {
	key := s.Key()
	t.byKey[key] = s
	t.byVersion.ReplaceOrInsert(s)
	t.byExpiry.ReplaceOrInsert(expiry{s.KeptUntil(), key})
}

func (t *Tables) remove(s Stored) {
	key := s.Key()
	delete(t.byKey, key)
	t.byVersion.Delete(s)
	t.byExpiry.Delete(expiry{s.KeptUntil(), key})
}

// Load adds a row of a snapshot. They must come in order.
func (t *Tables) Load(s Stored) error {
	if err := s.Check(); err != nil {
		return fmt.Errorf("the registry's row %q: %w", s.Key(), err)
	}
	if _, repeated := t.byKey[s.Key()]; repeated || s.Version <= t.version() {
		return fmt.Errorf("the registry's row %q is repeated, or out of order", s.Key())
	}
	t.add(s)
	return nil
}

// Frozen is the tables at one moment. Any goroutine may read it while they move on.
type Frozen struct{ byVersion *btree.BTreeG[Stored] }

// Freeze takes constant time: the tree is copied on write.
func (t *Tables) Freeze() Frozen { return Frozen{t.byVersion.Clone()} }

// All yields every row, in order of version.
func (f Frozen) All() iter.Seq[Stored] {
	return func(yield func(Stored) bool) { f.byVersion.Ascend(yield) }
}

package ledger

import (
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"time"
	"unique"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/pki/registry"
)

// Snapshot is the ledger at one moment. Any goroutine may read it while the ledger moves on.
type Snapshot struct {
	Head     Head
	Closures []Closure // It must not be changed.
	Registry registry.Frozen
	nodes    frozen[node]
	records  frozen[record]
}

// Stored is a record with what only the ledger needs.
type Stored struct {
	container.Record
	Digest Digest
	Place  uint64 // The intent's epoch while unfinished; once final, its number in the pool's stream.
}

// Snapshot copies one pointer for every 128 records. Release it when done.
func (l *Ledger) Snapshot() *Snapshot {
	return &Snapshot{l.head.clone(), l.closures, l.registry.Freeze(), l.nodes.freeze(), l.records.freeze()}
}

func (h Head) clone() Head {
	h.Pools, h.Policies = slices.Clone(h.Pools), slices.Clone(h.Policies)
	h.Brokers = each(h.Brokers, func(old *Broker) Broker {
		b := *old
		b.Applied, b.Mail = append([]uint64(nil), b.Applied...), append([]Mail(nil), b.Mail...)
		return b
	})
	return h
}

// Release lets the ledger write in place again. It needs no lock, and the snapshot is empty afterwards.
func (s *Snapshot) Release() {
	s.nodes.release()
	s.records.release()
}

// Nodes yields every node, in an order that differs between members.
func (s *Snapshot) Nodes() iter.Seq[Node] {
	return func(yield func(Node) bool) {
		for n := range s.nodes.all() {
			if n.Epoch != 0 && !yield(n.Node) {
				return
			}
		}
	}
}

// Records yields every record, in an order that differs between members.
func (s *Snapshot) Records() iter.Seq[Stored] {
	return func(yield func(Stored) bool) {
		for _, page := range s.records.pages {
			prefetchText(len(page.items), func(i int) *record { return &page.items[i] })
			for i := range page.items {
				if r := &page.items[i]; r.state != 0 && !yield(Stored{r.public(s.Head.Pools), r.digest, r.place}) {
					return
				}
			}
		}
	}
}

// Loader rebuilds a ledger from a snapshot's parts: the head, then every closure, node and record.
// It checks that they fit together, so a damaged snapshot gives an error and not a wrong ledger.
type Loader struct {
	l *Ledger
}

// Load starts a Loader.
func Load(h Head) (*Loader, error) {
	if len(h.Policies) == 0 {
		return nil, errors.New("the snapshot has no policy")
	}
	for i, p := range h.Pools {
		if p.Forgotten > p.Confirmed || p.Confirmed > p.Head || p.Head > math.MaxInt64 || int(h.findPool(p.Name)) != i {
			return nil, fmt.Errorf("pool %q is repeated, or its cursors are out of order", p.Name)
		}
	}
	l := withHead(h.clone())
	if _, zero := l.links[0]; zero || len(l.links) != len(h.Brokers) {
		return nil, errors.New("a broker's id is zero or repeated")
	}
	return &Loader{l}, nil
}

// AddClosure adds one closure. They must come in order.
func (ld *Loader) AddClosure(c Closure) error {
	l := ld.l
	if n := len(l.closures); n > 0 && l.closures[n-1].compare(c.ClosureKey) >= 0 {
		return fmt.Errorf("the closure of %q is repeated, or out of order", c.Name)
	}
	l.closures = append(l.closures, c)
	return nil
}

// AddNode adds one node.
func (ld *Loader) AddNode(n Node) error {
	l := ld.l
	_, named := l.byName[n.Name]
	_, linked := l.byEpoch[n.Epoch]
	_, lost := l.lost[n.Name]
	if named || linked || lost || n.Epoch == 0 || n.Broker != 0 && l.broker(n.Broker) == nil {
		return fmt.Errorf("node %q is repeated, or has an impossible link", n.Name)
	}
	switch s := l.addNode(n); {
	case n.Broker != 0:
		l.indexLink(s)
		l.awaitLoss(s)
	case n.Lost():
		l.markLost(s)
	default:
		l.awaitLoss(s)
	}
	return nil
}

// Packed is some records in the form in which the ledger keeps them.
type Packed struct {
	records []record
	nodes   []slot // Parallel to records. Only that of an unfinished one means anything.
}

// Pack does the part of adding records that changes nothing. Calls may run side by side, and beside AddRecords, but no other Add.
func (ld *Loader) Pack(stored []Stored) (Packed, error) {
	l, p := ld.l, Packed{make([]record, len(stored)), make([]slot, len(stored))}
	for i := range stored {
		in, r := &stored[i], &p.records[i]
		pool := l.head.findPool(in.Pool)
		n, onNode := l.byName[in.Node]
		if pool < 0 || in.State == 0 || in.State > container.Refused || !in.State.Final() && !onNode {
			return Packed{}, fmt.Errorf("container %q has an unknown pool, state or node", in.ID)
		}
		*r = record{
			id: in.ID, hash: l.byID.hash(in.ID), cpu: int32(in.Request.CPU), memory: in.Request.Memory, digest: in.Digest, place: in.Place,
			pool: pool, state: in.State, refusal: in.Refusal, flag: in.Stopping, endedAt: uint32(in.EndedAt),
		}
		r.setRemarks(remarks{stopReason: in.StopReason, disallowed: in.Disallowed})
		if r.setEnd(in.End); onNode {
			p.nodes[i] = n
		} else {
			r.node = unique.Make(in.Node)
		}
	}
	for i, n := range p.nodes { // In a loop of its own, so that the loads overlap.
		if r := &p.records[i]; r.node == (unique.Handle[string]{}) {
			r.node = l.nodes.at(n).name
		}
	}
	return p, nil
}

// AddRecords adds records, which come after every node.
func (ld *Loader) AddRecords(p Packed) error {
	l, nodes := ld.l, p.nodes
	for group := range slices.Chunk(p.records, groupLen) {
		l.prefetchLoad(group, nodes[:len(group)])
		for i := range group {
			r := &group[i]
			if _, repeated := l.byID.findHashed(r.id, r.hash); repeated {
				return fmt.Errorf("container %q is repeated", r.id)
			}
			if s := l.addRecord(*r); r.state.Final() {
				l.streams[r.pool].ends = append(l.streams[r.pool].ends, s)
			} else {
				l.indexLive(nodes[i], s)
			}
		}
		nodes = nodes[len(group):]
	}
	return nil
}

// Add is Pack and AddRecords.
func (ld *Loader) Add(stored []Stored) error {
	p, err := ld.Pack(stored)
	if err != nil {
		return err
	}
	return ld.AddRecords(p)
}

// Ledger finishes the load.
func (ld *Loader) Ledger() (*Ledger, error) {
	l := ld.l
	for i, p := range l.head.Pools {
		ends := l.streams[i].ends
		if uint64(len(ends)) != p.Head-p.Forgotten {
			return nil, fmt.Errorf("pool %q has %d ends, want %d", p.Name, len(ends), p.Head-p.Forgotten)
		}
		ordered, filled := make([]slot, len(ends)), make([]bool, len(ends))
		for _, s := range ends {
			at := l.records.at(s).place - p.Forgotten - 1
			if at >= uint64(len(ends)) || filled[at] {
				return nil, fmt.Errorf("container %q has an impossible place in pool %q", l.records.at(s).id, p.Name)
			}
			ordered[at], filled[at] = s, true
		}
		l.streams[i].ends = ordered
	}
	return l, nil
}

// skippedSessions is more than a cluster opens after a backup, so that a pool's sessions go on rising.
const skippedSessions = 1_000_000

// Restart turns a ledger from a backup, or from old disks, into the start of a new cluster. The old one may have gone
// on since, so every broker and link is fenced, and no intent may later be called refused: it may have run.
// It calls no node lost before a lease of maxLease is over, or one of its own policy's.
func (l *Ledger) Restart(cluster grant.ClusterID, maxLease time.Duration) {
	h := &l.head
	h.noteEarlier(h.Cluster)
	h.Cluster, h.Restored, h.Term, h.DoubtUntil, h.RolledBackAt = cluster, true, 0, 0, 0
	l.advance(0, -1)
	h.BeganAt, h.StraysUntil, h.StraysLimit = h.Now.At, l.leasesEnd(), l.goneAfter(RenewWindow+MaxLease+apipb.MaxNotice)
	if h.Format >= Format4 {
		h.noteColdStart()
	}
	h.StraysUntil = max(h.StraysUntil, h.ColdUntil)
	if maxLease > 0 {
		h.OldLeasesEnd = max(h.OldLeasesEnd, h.Now.At+RenewWindow+maxLease)
	}
	for _, s := range l.byName {
		n := l.nodes.edit(s)
		n.Since, n.Reconciled, n.LostAt, n.FencedAt = grant.Epoch(h.Counter+1), 0, 0, 0
		l.fence(s)
	}
	for i := range h.Pools {
		h.Pools[i].Session += skippedSessions
	}
	h.Brokers = nil
	clear(l.links)
}

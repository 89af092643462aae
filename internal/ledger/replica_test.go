package ledger

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/link"
)

var smallLimits = Limits{History: 40, Unread: 60}

// author writes random entries that mostly make sense, by looking at the ledger that it writes them for.
type author struct {
	*rand.Rand
	l    *Ledger
	term uint64
	seq  uint64
	ids  int
}

func newAuthor(seed uint64) *author {
	return &author{Rand: rand.New(rand.NewPCG(seed, 1)), l: New(7, smallLimits), term: 1}
}

func (a *author) entry() Entry {
	if a.IntN(200) == 0 {
		a.term++
	}
	e := Entry{Term: a.term, Elapsed: time.Duration(a.IntN(1010)) * time.Millisecond}
	for range 1 + a.IntN(3) {
		e.Batches = append(e.Batches, a.batch())
	}
	return e
}

func (a *author) id() container.ID { return container.ID(fmt.Sprint(a.ids - a.IntN(40))) }

func (a *author) batch() Batch {
	peers := a.l.Peers()
	if len(peers) == 0 || a.IntN(60) == 0 {
		return Batch{Join: &api.Broker{Name: fmt.Sprint(a.IntN(3))}}
	}
	a.seq++
	b := Batch{Cluster: 7, Broker: peers[a.IntN(len(peers))].ID, Seq: a.seq + 2, Floor: a.seq}
	name, session := fmt.Sprint("n", a.IntN(8)), api.Session{Cluster: 7, Pool: fmt.Sprint("p", a.IntN(2))}
	if i := a.l.head.findPool(session.Pool); i >= 0 {
		session.Number = a.l.head.Pools[i].Session
	}
	n, _ := a.l.Node(name)
	cursor, end := a.l.EndsHead(session.Pool), container.End{Reason: container.Exited, Detail: "d"}
	switch pick := a.IntN(100); {
	case pick < 2:
		b.Attaches = []Attach{{Node: name, Machine: "m", Incarnation: link.Incarnation(a.IntN(2)), Attempt: a.seq}}
	case pick < 3:
		b.Detaches = []grant.Epoch{n.Epoch}
	case pick < 8:
		b.Reconciles = []Reconcile{{Epoch: n.Epoch, Held: []container.ID{a.id(), a.id()}, Ends: []link.Ended{{ID: a.id(), End: end}}}}
	case pick < 10:
		b.Opens = []Open{{session.Pool, a.IntN(2) == 0, session.Number}}
	case pick < 15:
		b.Stops = []Stop{{ID: a.id(), Session: session, Cursor: cursor, Reason: container.StopReason(cursor.Seq % 4)}}
	case pick < 16:
		return Batch{SetPolicy: &SetPolicy{Policy: Policy{Version: a.l.Policy().Version + 1, LongestLease: time.Duration(a.IntN(30)) * time.Second}}}
	case pick < 50:
		a.ids++
		b.Allocates = []Allocate{{ID: a.id(), Session: session, Cursor: cursor, Node: name, Epoch: n.Epoch, Digest: 1}}
	case pick < 65:
		for range 8 {
			b.Changes = append(b.Changes, Change{n.Epoch, a.id(), container.State(2 + a.IntN(3)), end, container.NotAllowed, container.ItsMount})
		}
	default:
		beat := Heartbeat{Session: session, Echo: a.l.Now(), Confirm: cursor, Heard: a.l.Now()}
		b.Tick = &Tick{Heartbeats: []Heartbeat{beat}, MailRead: uint64(a.IntN(3))}
	}
	return b
}

// content is a snapshot in a form that two members can compare.
type content struct {
	Head    Head
	Nodes   []Node
	Records []Stored
}

func byID(a, b container.Record) int { return cmp.Compare(a.ID, b.ID) }

func read(s *Snapshot) content {
	defer s.Release()
	return content{
		s.Head,
		slices.SortedFunc(s.Nodes(), func(a, b Node) int { return cmp.Compare(a.Name, b.Name) }),
		slices.SortedFunc(s.Records(), func(a, b Stored) int { return byID(a.Record, b.Record) }),
	}
}

func (c content) load() (*Ledger, error) {
	loader, err := Load(c.Head)
	for i := 0; err == nil && i < len(c.Nodes); i++ {
		err = loader.AddNode(c.Nodes[i])
	}
	if err == nil {
		err = loader.Add(c.Records)
	}
	if err != nil {
		return nil, err
	}
	return loader.Ledger()
}

func TestSameEntriesGiveTheSameLedgerAcrossAnySnapshots(t *testing.T) {
	lost := 0
	for seed := range uint64(20) {
		a, replica := newAuthor(seed), New(7, smallLimits)
		for i := range 3000 {
			e := a.entry()
			if want, got := a.l.Apply(&e), replica.Apply(&e); !reflect.DeepEqual(got, want) {
				t.Fatalf("seed %d, entry %d: got %+v, want %+v", seed, i, got, want)
			}
			if a.IntN(20) != 0 {
				continue
			}
			c := read(replica.Snapshot())
			if !reflect.DeepEqual(c, read(a.l.Snapshot())) {
				t.Fatalf("seed %d: the ledgers differ after entry %d", seed, i)
			}
			for _, r := range c.Records {
				if r.End.Reason == container.NodeLost {
					lost++
				}
			}
			a.Shuffle(len(c.Nodes), reflect.Swapper(c.Nodes))
			a.Shuffle(len(c.Records), reflect.Swapper(c.Records))
			var err error
			if replica, err = c.load(); err != nil {
				t.Fatalf("seed %d, entry %d: %v", seed, i, err)
			}
		}
	}
	if lost == 0 {
		t.Error("no node was lost, so the order of those ends went untested")
	}
}

// The log may put an instant's batches in one entry or in many. Only the housekeeping between entries can tell,
// so the histories here are too short to be trimmed, and no time passes in which a node could be lost.
func TestBatchingDoesNotChangeTheLedger(t *testing.T) {
	for seed := range uint64(20) {
		a, whole := newAuthor(seed), Entry{Term: 1}
		a.l = New(7, DefaultLimits)
		var want []Result
		for range 3000 {
			b := a.batch()
			whole.Batches = append(whole.Batches, b)
			want = append(want, a.l.Apply(&Entry{Term: 1, Batches: []Batch{b}})...)
		}
		replica := New(7, DefaultLimits)
		if !reflect.DeepEqual(replica.Apply(&whole), want) || !reflect.DeepEqual(read(replica.Snapshot()), read(a.l.Snapshot())) {
			t.Fatalf("seed %d: the ledgers differ", seed)
		}
	}
}

func TestSnapshotHoldsStillWhileTheLedgerMovesOn(t *testing.T) {
	a, twin := newAuthor(1), New(7, smallLimits)
	var readers sync.WaitGroup
	for range 200 {
		for range 10 {
			e := a.entry()
			a.l.Apply(&e)
			twin.Apply(&e)
		}
		s, want, later := a.l.Snapshot(), read(twin.Snapshot()), make(chan struct{})
		readers.Go(func() {
			if <-later; !reflect.DeepEqual(read(s), want) {
				t.Error("a snapshot changed")
			}
		})
		for range 10 {
			e := a.entry()
			a.l.Apply(&e)
			twin.Apply(&e)
		}
		close(later)
	}
	readers.Wait()
}

func TestDamagedSnapshotIsRefused(t *testing.T) {
	for name, damage := range map[string]func(c *content){
		"an end is missing":    func(c *content) { c.Records = c.Records[:2] },
		"two ends, one place":  func(c *content) { c.Records[2].Place = c.Records[1].Place },
		"a repeated record":    func(c *content) { c.Records = append(c.Records, c.Records[0]) },
		"an unknown pool":      func(c *content) { c.Records[0].Pool = "other" },
		"a node is missing":    func(c *content) { c.Nodes = nil },
		"a broker is missing":  func(c *content) { c.Head.Brokers = nil },
		"cursors out of order": func(c *content) { c.Head.Pools[0].Confirmed = 9 },
		"no policy":            func(c *content) { c.Head.Policies = nil },
	} {
		r := newRig(DefaultLimits)
		r.allocate("a", r.attach("n"))
		r.allocate("b", 99)
		r.allocate("c", 99)
		c := read(r.Snapshot())
		if _, err := c.load(); err != nil {
			t.Fatal(err)
		}
		damage(&c)
		if _, err := c.load(); err == nil {
			t.Errorf("%s: it loaded", name)
		}
	}
}

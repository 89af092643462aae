package ledger

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"
	"unsafe"

	"sublet.example/sublet/api"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
)

// rig is a ledger with one broker and one session. The stories that need a broker's part are in package broker.
type rig struct {
	*Ledger
	broker  BrokerID
	seq     uint64
	session api.Session
}

func newRig(limits Limits) *rig {
	r := &rig{Ledger: New(7, limits), session: api.Session{Cluster: 7, Pool: "p", Number: 1}}
	r.broker = r.apply(0, Batch{Join: &api.Broker{Name: "b"}}).Joined
	r.do(Batch{Opens: []Open{{Pool: "p"}}})
	return r
}

func (r *rig) apply(elapsed time.Duration, b Batch) Result {
	return r.Apply(&Entry{Term: 1, Elapsed: elapsed, Batches: []Batch{b}})[0]
}

func (r *rig) sign(b Batch) Batch {
	r.seq++
	b.Cluster, b.Broker, b.Seq, b.Floor = 7, r.broker, r.seq, r.seq
	return b
}

func (r *rig) do(b Batch) Result { return r.apply(0, r.sign(b)) }

func (r *rig) attach(node string) grant.Epoch {
	return r.do(Batch{Attaches: []Attach{{Node: node, Attempt: r.seq}}}).Attaches[0].Epoch
}

func (r *rig) intent(id container.ID, epoch grant.Epoch) Allocate {
	return Allocate{ID: id, Session: r.session, Cursor: r.EndsHead(r.session.Pool), Epoch: epoch, Digest: 1}
}

func (r *rig) allocate(id container.ID, epoch grant.Epoch) Found {
	return r.do(Batch{Allocates: []Allocate{r.intent(id, epoch)}}).Allocates[0]
}

func (r *rig) end(id container.ID, epoch grant.Epoch, why container.Reason) {
	r.do(Batch{Changes: []Change{{Epoch: epoch, ID: id, State: container.Ended, End: container.End{Reason: why}}}})
}

func (r *rig) confirm(c grant.Cursor) *Tick {
	return &Tick{Heartbeats: []Heartbeat{{Session: r.session, Confirm: c}}}
}

func equal[T comparable](t testing.TB, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Fatalf("%s: got %v, want %v", what, got, want)
	}
}

func idsOf(records []container.Record) string {
	return fmt.Sprint(each(records, func(r *container.Record) container.ID { return r.ID }))
}

func TestRecordStaysSmall(t *testing.T) {
	equal(t, "bytes", unsafe.Sizeof(record{}), 112)
}

func TestEndIsFinalAndOnlyItsOwnNodeGivesIt(t *testing.T) {
	r := newRig(DefaultLimits)
	own, other := r.attach("own"), r.attach("other")
	r.allocate("a", own)
	r.end("a", other, container.NodeLost)
	r.end("a", own, container.Exited)
	r.end("a", own, container.Stopped)
	got, _ := r.Get("a")
	equal(t, "reason", got.End.Reason, container.Exited)
	equal(t, "ends", r.EndsHead("p").Seq, 1)
}

func TestOlderEpochIsRefusedAndItsBrokerIsTold(t *testing.T) {
	r := newRig(DefaultLimits)
	old := r.attach("n")
	r.attach("n")
	equal(t, "an intent", r.allocate("a", old).Refusal, container.NoLink)
	got := r.do(Batch{Changes: []Change{{Epoch: old}}, Detaches: []grant.Epoch{old}, Tick: &Tick{}})
	equal(t, "a change", got.Changes[0], Fenced)
	equal(t, "links", got.Tick.Peers[0].Links, 1)
	equal(t, "mail", got.Tick.Mail[0], Mail{Seq: 1, Epoch: old})
	equal(t, "mail once read", len(r.do(Batch{Tick: &Tick{MailRead: 1}}).Tick.Mail), 0)
}

func TestBatchAppliesAtMostOnceAndNeverBelowTheFloor(t *testing.T) {
	r := newRig(DefaultLimits)
	first, second, third := r.sign(Batch{}), r.sign(Batch{}), r.sign(Batch{})
	second.Floor, third.Floor = first.Seq, second.Seq
	for i, step := range []struct {
		batch Batch
		want  Verdict
	}{{third, Done}, {third, Repeated}, {second, Done}, {second, Repeated}, {first, Repeated}} {
		equal(t, fmt.Sprint("step ", i), r.apply(0, step.batch).Verdict, step.want)
	}
}

func TestTimeThatNoLeaderVouchesForExpiresNothing(t *testing.T) {
	r := newRig(DefaultLimits)
	epoch := r.attach("n")
	r.allocate("a", epoch)
	r.do(Batch{Detaches: []grant.Epoch{epoch}})
	before := r.Now()
	equal(t, "the broker after a stall", r.apply(time.Minute, r.sign(Batch{})).Verdict, Done)
	r.Apply(&Entry{Term: 2, Elapsed: MaxGap})
	got, _ := r.Get("a")
	equal(t, "state", got.State, container.Intent)
	equal(t, "clock", r.Now(), api.Stamp{Era: before.Era + 2, At: before.At})
}

func TestUnreadEndsStopNewWorkAndConfirmedOnesAgeOut(t *testing.T) {
	r := newRig(Limits{History: 1, Unread: 3})
	epoch := r.attach("n")
	for _, id := range []container.ID{"c", "a", "b"} {
		r.allocate(id, epoch)
		r.end(id, epoch, container.Exited)
	}
	equal(t, "a new id", r.allocate("d", epoch).Verdict, Full)
	equal(t, "a known id", r.allocate("a", epoch).State, container.Ended)

	page, _ := r.ReadEnds("p", grant.Cursor{}, 2)
	equal(t, "the first page", idsOf(page.Records), "[c a]")
	r.do(Batch{Tick: r.confirm(page.Cursor)})
	equal(t, "a new id after the confirmation", r.allocate("d", epoch).State, container.Intent)
	_, err := r.ReadEnds("p", grant.Cursor{}, 2)
	equal(t, "reading from the start", errors.Is(err, ErrExpired), true)
	page, _ = r.ReadEnds("p", page.Cursor, 2)
	equal(t, "the second page", idsOf(page.Records), "[b]")

	ahead := grant.Cursor{Cluster: 7, Seq: 100}
	page, _ = r.ReadEnds("p", ahead, 2)
	equal(t, "a cursor that this member has not reached", page.Cursor, ahead)
	equal(t, "confirming it", r.do(Batch{Tick: r.confirm(ahead)}).Pools[0].Confirmed, 2)
}

func TestIDHasOneMeaningAcrossPools(t *testing.T) {
	r := newRig(DefaultLimits)
	epoch := r.attach("n")
	r.allocate("a", epoch)
	r.do(Batch{Opens: []Open{{Pool: "q"}}})
	r.session.Pool = "q"
	equal(t, "allocate", r.allocate("a", epoch).Verdict, Conflict)
	equal(t, "stop", r.do(Batch{Stops: []Stop{{ID: "a", Session: r.session}}}).Stops[0].Verdict, Conflict)
}

func TestListPagesThroughEveryMatchOnce(t *testing.T) {
	r := newRig(DefaultLimits)
	epochs := []grant.Epoch{r.attach("even"), r.attach("odd")}
	var want []container.Record
	for i := range 1000 {
		id := container.ID(fmt.Sprintf("%03d", i*7%1000))
		if r.allocate(id, epochs[i%2]); i%3 == 0 {
			r.end(id, epochs[i%2], container.Exited)
		} else if i%2 == 1 {
			want = append(want, container.Record{ID: id})
		}
	}
	s := r.Snapshot()
	defer s.Release()
	var got []container.Record
	for f, more := (Filter{Pool: "p", Node: "odd", States: []container.State{container.Intent}}), true; more; {
		var page []container.Record
		page, more = s.List(f, 37)
		got, f.After = append(got, page...), page[len(page)-1].ID
	}
	slices.SortFunc(want, byID)
	equal(t, "ids", idsOf(got), idsOf(want))
	none, _ := s.List(Filter{Pool: "other"}, 10)
	equal(t, "another pool", len(none), 0)
}

func TestKillsAreCountedOnceAndListedLatestFirst(t *testing.T) {
	r := newRig(DefaultLimits)
	epoch := r.attach("n")
	reasons := []container.Reason{container.ReclaimedMemory, container.Exited, container.Drained, container.Stopped, 200}
	for i := range 100 {
		r.allocate(container.ID(fmt.Sprint(i)), epoch)
	}
	for i := 49; i >= 0; i-- {
		r.end(container.ID(fmt.Sprint(i)), epoch, reasons[i%len(reasons)])
		r.end(container.ID(fmt.Sprint(i)), epoch, container.NodeLost) // An end is final.
	}
	want := container.Tally{0: 10, container.Exited: 10, container.ReclaimedMemory: 10, container.Drained: 10, container.Stopped: 10}
	equal(t, "the tally", r.Pools()[0].Ended, want)
	s := r.Snapshot()
	defer s.Release()
	page, _ := s.List(Filter{Killed: true, Newest: true}, 7)
	equal(t, "the latest kills", idsOf(page), "[0 2 4 5 7 9 10]")
	page, _ = s.List(Filter{Newest: true}, 1000)
	equal(t, "the final records", len(page), 50)
}

func TestPolicyChangesAreOrderedRepeatableAndBounded(t *testing.T) {
	r := newRig(DefaultLimits)
	set := func(version uint64, source string) Verdict {
		return r.apply(0, Batch{SetPolicy: &SetPolicy{Policy: Policy{Version: version, Source: source}}}).SetPolicy
	}
	equal(t, "the first", set(1, "a"), Done)
	equal(t, "a rival", set(1, "b"), Raced)
	equal(t, "the second", set(2, "c"), Done)
	equal(t, "a late copy of the first", set(1, "a"), Done)
	equal(t, "in force", r.do(Batch{Tick: &Tick{}}).Tick.Policy.Source, "c")
	equal(t, "sent again", r.do(Batch{Tick: &Tick{PolicyVersion: 2}}).Tick.Policy, nil)
	for v := range uint64(100) {
		set(3+v, "d")
	}
	equal(t, "versions kept", len(r.Policies()), PolicyVersions)
}

func TestRevokedSerialsReachBrokers(t *testing.T) {
	r := newRig(DefaultLimits)
	r.apply(0, Batch{Revoke: &Revoke{Add: []string{"b", "a", "b"}}})
	r.apply(0, Batch{Revoke: &Revoke{Add: []string{"c"}, Remove: []string{"b"}}})
	r.apply(0, Batch{Revoke: &Revoke{Add: []string{"c"}}})
	equal(t, "serials", fmt.Sprint(*r.do(Batch{Tick: &Tick{}}).Tick.Revoked), "{2 [a c]}")
}

// full returns a ledger of 100,000 nodes and a million running containers.
func full() (*rig, []grant.Epoch) {
	r, epochs := newRig(DefaultLimits), make([]grant.Epoch, 100_000)
	for i := range epochs {
		epochs[i] = r.attach(fmt.Sprint("node-", i))
	}
	for i := range 1_000_000 {
		r.allocate(container.ID(fmt.Sprint("old-", i)), epochs[i%len(epochs)])
	}
	return r, epochs
}

func BenchmarkFullLedger(b *testing.B) {
	r, epochs := full()
	next := 0
	// One operation is a container's three commands, in batches of 100 containers.
	b.Run("container", func(b *testing.B) {
		for range (b.N + 99) / 100 {
			var start, finish Batch
			for range 100 {
				next++
				id, epoch := container.ID(fmt.Sprint("new-", next)), epochs[next*7919%len(epochs)]
				start.Allocates = append(start.Allocates, r.intent(id, epoch))
				finish.Changes = append(finish.Changes,
					Change{Epoch: epoch, ID: id, State: container.Running}, Change{Epoch: epoch, ID: id, State: container.Ended})
			}
			finish.Tick = r.confirm(r.EndsHead("p"))
			r.do(start)
			r.do(finish)
		}
	})
	// One operation is a surge's batch: the ends of 100 old containers, in no order.
	ids, rng := make([]container.ID, 1_000_000), rand.New(rand.NewPCG(1, 2))
	for i := range ids {
		ids[i] = container.ID(fmt.Sprint("old-", i))
	}
	b.Run("kills", func(b *testing.B) {
		for b.Loop() {
			b.StopTimer()
			var kills, refill Batch
			for range 100 {
				next++
				i := rng.IntN(len(ids))
				epoch := epochs[i%len(epochs)]
				kills.Changes = append(kills.Changes, Change{Epoch: epoch, ID: container.ID([]byte(ids[i])), State: container.Ended})
				ids[i] = container.ID(fmt.Sprint("new-", next))
				refill.Allocates = append(refill.Allocates, r.intent(ids[i], epoch))
			}
			kills.Tick = r.confirm(r.EndsHead("p"))
			r.do(refill)
			b.StartTimer()
			r.do(kills)
		}
	})
	b.Run("snapshot", func(b *testing.B) {
		for b.Loop() {
			r.Snapshot().Release()
		}
	})
	b.Run("list", func(b *testing.B) {
		s := r.Snapshot()
		defer s.Release()
		for b.Loop() {
			s.List(Filter{}, 100)
		}
	})
	b.Run("heap", func(b *testing.B) {
		var m runtime.MemStats
		for b.Loop() {
			runtime.GC()
		}
		runtime.ReadMemStats(&m)
		b.ReportMetric(float64(m.HeapAlloc>>20), "MiB")
	})
	runtime.KeepAlive(r)
}

func TestANodeIsMissingFromItsFenceUntilItIsBackOrADayHasPassed(t *testing.T) {
	r := newRig(DefaultLimits)
	expect := func(want string) {
		t.Helper()
		c := read(r.Snapshot())
		if r.Ledger, _ = c.load(); r.Ledger == nil {
			t.Fatal("the snapshot does not load")
		}
		var got []string
		for more, after := true, ""; more; {
			var page []Node
			page, more = r.Snapshot().Missing("n", after, 1)
			for _, n := range page {
				got, after = append(got, fmt.Sprint(n.Name, " ", r.Now().At-n.FencedAt, " ", n.Lost())), n.Name
			}
		}
		if strings.Join(got, ", ") != want || r.Missing() != len(got) {
			t.Fatalf("got %d: %q, want %q", r.Missing(), got, want)
		}
	}
	pass := func(d time.Duration) {
		for range d / MaxGap {
			r.apply(MaxGap, r.sign(Batch{Tick: &Tick{}}))
		}
	}
	r.attach("n0")
	r.do(Batch{Detaches: []grant.Epoch{r.attach("n1"), r.attach("n2")}})
	pass(time.Second)
	expect("n1 1s false, n2 1s false")
	pass(time.Minute)
	expect("n1 1m1s true, n2 1m1s true")
	if v := r.do(Batch{Attaches: []Attach{{Node: "n1", Machine: "another"}}}).Attaches[0].Verdict; v != Done {
		t.Errorf("a lost node's name is still taken: %v", v)
	}
	pass(KeepLost - 2*time.Minute)
	expect("n2 23h59m1s true")
	pass(forgetEvery + time.Minute)
	expect("")
}

func TestABrokersLastTickFencesItAndItsLinks(t *testing.T) {
	r := newRig(DefaultLimits)
	r.attach("n")
	r.do(Batch{Tick: &Tick{Last: true}})
	if n, _ := r.Node("n"); len(r.Peers()) != 0 || n.Broker != 0 || n.LostAt < RenewWindow+grant.DefaultLease.Expiry {
		t.Errorf("left are %+v and %+v", r.Peers(), n)
	}
	if v := r.do(Batch{Tick: &Tick{}}).Verdict; v != Fenced {
		t.Errorf("its next tick got %v", v)
	}
}

func TestAPoolsTotalHoldsAcrossNodesAndSnapshots(t *testing.T) {
	r := newRig(DefaultLimits)
	here, there := r.attach("n"), r.attach("m")
	totals := []PoolTotal{{"other", grant.Total{Memory: 1}}, {"p", grant.Total{CPU: 5}}}
	r.apply(0, Batch{SetPolicy: &SetPolicy{Policy: Policy{Version: 1, Totals: totals}}})
	ask := func(id container.ID, epoch grant.Epoch, cpu grant.MilliCPU, want container.Refusal) {
		t.Helper()
		a := Allocate{ID: id, Session: r.session, Epoch: epoch, Request: grant.Resources{CPU: cpu, Memory: grant.GiB}, Digest: 1}
		if got := r.do(Batch{Allocates: []Allocate{a}}).Allocates[0]; got.Verdict != Done || got.Refusal != want {
			t.Errorf("%s: got %+v, want %v", id, got, want)
		}
	}
	ask("a", here, 3, 0)
	ask("b", there, 3, container.PoolFull)
	ask("c", there, 2, 0)
	ask("a", here, 3, 0) // A retry takes no more.
	r.Ledger, _ = read(r.Snapshot()).load()
	ask("d", here, 1, container.PoolFull)
	r.end("a", here, container.Exited)
	ask("b", there, 3, container.PoolFull) // A refusal is final.
	ask("e", there, 3, 0)
}

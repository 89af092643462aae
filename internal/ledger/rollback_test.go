package ledger

import (
	"reflect"
	"testing"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/grant"
)

// lead begins a term, and lets its clock run.
func (r *rig) lead(term, seed uint64, cold bool, run time.Duration) {
	for range 1 + run/time.Second {
		r.Apply(&Entry{Term: term, Seed: seed, Cold: cold, Elapsed: time.Second, Batches: []Batch{r.sign(Batch{Tick: &Tick{}})}})
	}
}

func (r *rig) show(b Batch) Result {
	return r.Apply(&Entry{Term: r.head.Term, Seed: 9, Batches: []Batch{r.sign(b)}})[0]
}

// forked returns two histories of one snapshot. The second has run for longer, so its clock hides nothing.
func forked() (undone, rolledBack *rig) {
	undone, rolledBack = newRig(DefaultLimits), newRig(DefaultLimits)
	undone.lead(2, 111, true, 2*time.Second)
	undone.allocate("refused", 99)
	rolledBack.lead(2, 222, true, 4*time.Second)
	return undone, rolledBack
}

func TestAnyWitnessProvesARollback(t *testing.T) {
	undone, _ := forked()
	for who, b := range map[string]Batch{
		"a broker":                   {Seen: undone.Now()},
		"an agent, or a heartbeat":   {Overheard: undone.Now()},
		"a scheduler's saved cursor": {Tick: undone.confirm(undone.EndsHead("p"))},
	} {
		_, r := forked()
		got := r.show(b)
		equal(t, who+": the batch", got.Verdict, Fenced)
		equal(t, who+": the old cluster id", got.Cluster == 7, false)
		equal(t, who+": said so", r.head.sinceRollback() > 0, true)
	}
}

func TestNoStampOfItsOwnHistoryProvesARollback(t *testing.T) {
	r := newRig(DefaultLimits)
	var stamps []api.Stamp
	for term := range uint64(4) {
		r.lead(2+term, 100+term, term%2 == 0, time.Duration(term)*time.Second)
		stamps = append(stamps, r.Now())
		for _, s := range stamps {
			equal(t, "the batch", r.show(Batch{Seen: s, Overheard: s, Tick: r.confirm(r.EndsHead("p"))}).Verdict, Done)
		}
	}
}

func TestAgentsAndSchedulersAreBelievedOnlyAfterAColdStart(t *testing.T) {
	r := newRig(DefaultLimits)
	r.lead(2, 111, false, 0)
	forged := Batch{Overheard: api.Stamp{At: time.Hour}, Tick: r.confirm(grant.Cursor{Cluster: 7, Seq: 99})}
	equal(t, "after an election", r.show(forged).Verdict, Done)
}

func TestARollbackThatNobodyCanProveStillRepeatsNoSession(t *testing.T) {
	undone, rolledBack := forked()
	open := func(r *rig, pool string, replaces uint64) uint64 {
		return r.show(Batch{Opens: []Open{{Pool: pool, Replaces: replaces}}}).Opens[0].Session
	}
	equal(t, "the same session of an old pool", open(undone, "p", 1) == open(rolledBack, "p", 1), false)
	equal(t, "the same session of a new pool", open(undone, "q", 0) == open(rolledBack, "q", 0), false)
}

func TestTheLossOfASingleEntryIsProved(t *testing.T) {
	undone, r := newRig(DefaultLimits), newRig(DefaultLimits)
	undone.lead(2, 111, true, 0)
	r.lead(2, 222, true, 0)
	equal(t, "the batch", r.show(Batch{Seen: undone.Now()}).Verdict, Fenced)
}

func TestASecondColdStartClearsNoSessionOfDoubt(t *testing.T) {
	undone, r := forked()
	open := func(pool string) uint64 { return r.show(Batch{Opens: []Open{{Pool: pool}}}).Opens[0].Session }
	onOldDisks := open("q")
	r.lead(3, 333, true, time.Second)
	undone.lead(2, 111, false, time.Minute)
	r.show(Batch{Overheard: undone.Now()})
	equal(t, "noticed", r.head.sinceRollback() > 0, true)
	opened, _ := r.Snapshot().Opened(api.Session{Cluster: r.head.Cluster, Pool: "q", Number: r.head.Pools[len(r.head.Pools)-1].Session})
	equal(t, "doubted", opened.DoubtedAbove != 0 && onOldDisks > opened.DoubtedAbove, true)
}

func TestAWaitForAForgottenLeaseIsTheSameAfterASnapshot(t *testing.T) {
	for seed := range uint64(10) {
		a := newAuthor(seed)
		a.l.head.Limits.Lease = 2 * time.Minute
		for i := 0; i < 1000 || len(a.l.byName) == 0; i++ {
			a.l.Apply(new(a.entry()))
		}
		join := Batch{Join: &api.Broker{Name: "b"}}
		joined := a.l.Apply(&Entry{Term: a.term, Batches: []Batch{{Cluster: 7, Seen: api.Stamp{At: time.Hour}}, join}})[1]
		replica, err := read(a.l.Snapshot()).load()
		equal(t, "the load", err, nil)
		waiting := len(a.l.byName)
		for second := range uint64(130) {
			if second == 120 {
				equal(t, "the nodes that are not lost yet", len(a.l.byName), waiting)
			}
			tick := Batch{Cluster: joined.Cluster, Broker: joined.Joined, Seq: second + 1, Tick: &Tick{}}
			e := Entry{Term: a.term, Elapsed: time.Second, Batches: []Batch{tick}}
			a.l.Apply(&e)
			replica.Apply(&e)
		}
		equal(t, "all are lost, and there were some", len(a.l.byName) == 0 && waiting > 0, true)
		equal(t, "the same", reflect.DeepEqual(read(replica.Snapshot()), read(a.l.Snapshot())), true)
	}
}

// lostAfter ticks for a broker with the given setting, and returns how long it takes until a node is reported lost.
func (r *rig) lostAfter(node string, maxLease, limit time.Duration) (waited time.Duration) {
	for ; waited < limit; waited += time.Second {
		if _, known := r.Node(node); !known {
			break
		}
		r.Apply(&Entry{Term: r.head.Term, Seed: 9, Elapsed: time.Second, Batches: []Batch{r.sign(Batch{Tick: &Tick{}, MaxLease: maxLease})}})
	}
	return waited
}

// nearlyLost returns a ledger in which the wait for the node "n" is almost over.
func nearlyLost(bound time.Duration) *rig {
	limits := DefaultLimits
	limits.Lease = bound
	r := newRig(limits)
	r.do(Batch{Detaches: []grant.Epoch{r.attach("n")}})
	r.lostAfter("n", 0, 35*time.Second)
	return r
}

// older takes a ledger back to a format that had no bound.
func (r *rig) older(format uint32) *rig {
	r.head.Format, r.head.Limits.Lease = format, 0
	return r
}

func TestNoNodeIsLostUntilTheLongestLeaseAfterAColdStart(t *testing.T) {
	for name, story := range map[string]struct {
		cold        bool
		bound, want time.Duration
	}{
		"an election":            {false, 5 * time.Minute, time.Second},
		"a cold start":           {true, 30 * time.Second, 36 * time.Second},
		"one with longer leases": {true, 5 * time.Minute, 312 * time.Second},
	} {
		for _, brokersSay := range []time.Duration{DefaultMaxLease, MaxLease} {
			r := nearlyLost(story.bound)
			r.lead(2, 111, story.cold, 0)
			equal(t, "the wait after "+name, r.lostAfter("n", brokersSay, time.Hour), story.want)
		}
	}
}

func TestNoPolicyHasALongerLeaseThanTheLedgerWouldWaitOut(t *testing.T) {
	r := nearlyLost(time.Minute)
	set := func(lease time.Duration) Verdict {
		return r.apply(0, Batch{SetPolicy: &SetPolicy{Policy: Policy{Version: 1, LongestLease: lease}}}).SetPolicy
	}
	equal(t, "over the bound", set(time.Minute+1), Conflict)
	equal(t, "at the bound", set(time.Minute), Done)
}

func TestAnOlderLedgersBoundIsTheLeaseInForceAtItsUpgrade(t *testing.T) {
	for inForce, want := range map[time.Duration]time.Duration{15 * time.Second: DefaultMaxLease, 5 * time.Minute: 5 * time.Minute} {
		r := nearlyLost(MaxLease)
		r.apply(0, Batch{SetPolicy: &SetPolicy{Policy: Policy{Version: 1, LongestLease: inForce}}})
		r.older(Format5).Apply(&Entry{Format: Format5, Term: 1})
		equal(t, "the bound before", r.LeaseLimit(), 0)
		r.Apply(&Entry{Format: Format6, Term: 1})
		r.apply(0, Batch{SetPolicy: &SetPolicy{Policy: Policy{Version: 2, LongestLease: time.Second}}})
		equal(t, "the bound", r.LeaseLimit(), want)
		equal(t, "the wait of a node, as there was no cold start", r.lostAfter("n", MaxLease, time.Hour), time.Second)
	}
}

func TestDisksFromBeforeTheBoundWaitOutAnyLease(t *testing.T) {
	for _, first := range []uint32{Format5, Format6} {
		r := nearlyLost(MaxLease).older(Format5)
		r.Apply(&Entry{Format: first, Term: 2, Seed: 111, Cold: true})
		r.lead(3, 222, true, 0) // The bound is fixed by now, and must not shorten the wait.
		equal(t, "the wait", r.lostAfter("n", DefaultMaxLease, time.Hour), 618*time.Second)
	}
}

func TestWorkIsHeldForAnyLeaseAfterARestoreOrARollbackToBeforeTheBound(t *testing.T) {
	for name, goBack := range map[string]func(*rig){
		"a restore": func(r *rig) { r.Restart(8, 0) },
		"a rollback that is proved after the upgrade": func(r *rig) {
			r.Apply(&Entry{Format: Format5, Term: 2, Seed: 111, Cold: true})
			r.lead(2, 111, false, 10*time.Second)
			r.show(Batch{Seen: api.Stamp{At: time.Hour}})
		},
	} {
		r := nearlyLost(MaxLease).older(Format5)
		began := r.Now().At
		goBack(r)
		r.Apply(&Entry{Term: 3})
		equal(t, "the hold after "+name, (r.head.StraysUntil - began).Round(time.Second), 617*time.Second)
	}
}

func TestAnOlderFormatKeepsItsOwnRuleUntilTheNewestIsTakenUp(t *testing.T) {
	r := nearlyLost(MaxLease).older(Format2)
	r.head.Brokers[0].MaxLease = 0
	r.Apply(&Entry{Format: Format3, Term: 2, Seed: 111, Cold: true, Batches: []Batch{r.sign(Batch{Tick: &Tick{}, MaxLease: time.Minute})}})
	equal(t, "what a member of 0.3.0 would lack", r.head.ColdAt+r.head.Brokers[0].MaxLease, 0)
	equal(t, "the format", r.Format(), Format2)
	equal(t, "the wait once it is upgraded", r.lostAfter("n", time.Minute, time.Hour), 618*time.Second)
	r.Apply(&Entry{Format: Format3, Term: 2, Seed: 111})
	equal(t, "the format after an entry that was overtaken", r.Format(), Format)
}

func TestAWitnessProvesARollbackAfterLaterElectionsToo(t *testing.T) {
	for seed := range uint64(20) {
		for _, lostTerm := range []uint64{2, 3} {
			undone, r := newRig(DefaultLimits), newRig(DefaultLimits)
			undone.lead(2, 111, false, time.Second)
			r.lead(2, 111, false, time.Second)
			undone.lead(lostTerm, 1000+seed, false, 2*time.Second)
			r.lead(3, 2000+seed, true, 4*time.Second)
			r.lead(4, 3000+seed, seed%2 == 0, time.Second)
			replica, err := read(r.Snapshot()).load()
			equal(t, "the load", err, nil)
			r.Ledger = replica
			equal(t, "the batch", r.show(Batch{Overheard: undone.Now()}).Verdict, Fenced)
		}
	}
}

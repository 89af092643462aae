package broker

import (
	"fmt"
	"testing"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/broker/policy"
	"sublet.example/sublet/internal/ledger"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/mono"
)

const movesZoneA = "pools: [{name: other, match: {zone: a}}]"

// moved returns a node that has gone to the pool "other" with the default pool's container "guest".
func moved(t *testing.T) (*world, *node) {
	w, h := newWorld(t, 2), hello("n")
	h.Labels = map[string]string{"zone": "a"}
	n := w.connect(0, h)
	n.runs("guest")
	w.setPolicy(movesZoneA)
	n = n.relink(1, "guest")
	equal(t, "its pool", n.pool, "other")
	return w, n
}

// runsForOther starts the second pool's scheduler, and a container of its.
func (n *node) runsForOther(id container.ID) {
	w := n.w
	w.other = w.open("other")
	w.run(3 * time.Second)
	w.session, w.other = w.other, w.session
	n.runs(id)
	w.session, w.other = w.other, w.session
}

// due returns when the next Order says that a container must be gone, and why.
func (n *node) due(id container.ID) (mono.Time, container.Reason) {
	n.report(link.Report{Beat: true})
	for _, d := range n.lastOrder().Due {
		if d.ID == id {
			return n.w.now.Add(d.Within), d.Reason
		}
	}
	return 0, 0
}

func (n *node) wantDue(id container.ID, want container.Reason, from mono.Time, least, most time.Duration) {
	n.w.t.Helper()
	if at, why := n.due(id); why != want || want != 0 && (at.Sub(from) < least || at.Sub(from) > most) {
		n.w.t.Fatalf("%s is due after %v as %v, want after %v to %v as %v", id, at.Sub(from), why, least, most, want)
	}
}

func TestAMovedNodesContainersRunOnWhileTheirOwnSchedulerLives(t *testing.T) {
	w, n := moved(t)
	w.run(time.Minute)
	within(t, "since the last renewal", w.now.Sub(n.renewed), link.ReportEvery)
	n.wantDue("guest", 0, 0, 0, 0)
	equal(t, "the target of a pool without a scheduler", n.terms.Target, grant.Resources{})

	n.exits("guest")
	ended := w.now
	w.run(10 * time.Second)
	within(t, "the last renewal after the guest's end", n.renewed.Sub(ended), link.ReportEvery)
}

func TestEachContainerOfAMovedNodeExpiresWithItsOwnScheduler(t *testing.T) {
	for silent, alive := range map[container.ID]container.ID{"guest": "native", "native": "guest"} {
		w, n := moved(t)
		n.runsForOther("native")
		other, died := w.other, w.now
		if w.dead = silent == "guest"; !w.dead {
			w.other = api.Session{}
		}
		w.run(10 * time.Second)
		n.wantDue(silent, container.LeaseExpired, died, 30*time.Second, 38*time.Second)
		n = n.relink(0, "guest", "native")
		w.run(10 * time.Second)
		n.wantDue(silent, container.LeaseExpired, died, 30*time.Second, 38*time.Second)
		n.wantDue(alive, 0, 0, 0, 0)
		within(t, "since the last renewal", w.now.Sub(n.renewed), link.ReportEvery)

		w.dead, w.other = false, other
		w.run(time.Second)
		n.wantDue(silent, 0, 0, 0, 0)
	}
}

func TestAnOutageOfTheLedgerDoesNotLengthenAGuestsLease(t *testing.T) {
	var p pool
	beat := ledger.PoolStatus{LastBeat: time.Minute}
	tick := func(after, onLedger time.Duration) time.Duration {
		p.openWindows(storyStart.Add(after), storyStart.Add(after), api.Stamp{At: time.Minute + onLedger}, beat)
		return p.silentAt.Sub(storyStart)
	}
	equal(t, "silent after", tick(time.Second, time.Second), ledger.SessionLife)
	equal(t, "with an outage of 10 s", tick(12*time.Second, 2*time.Second), ledger.SessionLife)
	beat.LastBeat += 3 * time.Second
	equal(t, "with a new heartbeat", tick(13*time.Second, 3*time.Second), 13*time.Second+ledger.SessionLife)
}

func TestEveryBrokerNamesTheHeartbeatThatAGuestsDeadlineFollowsFrom(t *testing.T) {
	w, n := moved(t)
	n.runsForOther("native")
	w.dead = true
	w.run(10 * time.Second)
	lastBeat := func() time.Duration {
		n.report(link.Report{Beat: true})
		return n.lastOrder().Due[0].LastBeat
	}
	first := lastBeat()
	n = n.relink(0, "guest", "native")
	if second := lastBeat(); first == 0 || second != first {
		t.Errorf("one names %v, and the other %v", first, second)
	}
}

func TestAPoolThatHasLeftThePolicyKeepsItsLease(t *testing.T) {
	w, n := moved(t)
	n.runsForOther("other's")
	w.setPolicy("pools: [{name: other, match: {zone: a}, lease: {hold: 10s, expiry: 11s}}]")
	w.setPolicy("{}")
	n = n.relink(0, "guest", "other's")
	died := w.now
	w.other = api.Session{}
	w.run(10 * time.Second)
	n.wantDue("other's", container.LeaseExpired, died, 11*time.Second, 19*time.Second)
}

func TestAMovedNodeNamesThePoolsOfItsGuests(t *testing.T) {
	_, n := moved(t)
	n.runsForOther("native")
	equal(t, "its guests", fmt.Sprint(n.host.GuestsOn("n")), "map[guest:default]")
}

func TestAMovedNodesGrantSaysWhatItsGuestsHold(t *testing.T) {
	w, n := moved(t)
	n.runsForOther("native")
	equal(t, "its guests' room", n.grant().Guests, cores(1))
	n.exits("guest")
	w.run(time.Second)
	equal(t, "that after the end", n.grant().Guests, cores(0))
}

func TestABrokerThatRestartedKnowsTheLeaseOfAPoolThatHasLeftThePolicy(t *testing.T) {
	w, n := moved(t)
	n.runsForOther("other's")
	w.setPolicy("pools: [{name: other, match: {zone: a}, lease: {hold: 10s, expiry: 11s}}]")
	w.setPolicy("{}")
	died := w.now
	w.hosts, w.session, w.other = nil, api.Session{}, api.Session{}
	w.start(1)
	n = n.relink(0, "guest", "other's")
	w.run(10 * time.Second)
	n.wantDue("other's", container.LeaseExpired, died, 11*time.Second, 19*time.Second)
}

func TestAPoolsStopSwitchReachesItsContainersOnAMovedNode(t *testing.T) {
	w, n := moved(t)
	n.runsForOther("native")
	thrown := w.now
	w.setPolicy("pools: [{name: other, match: {zone: a}}, {name: default, stop: true}]")
	n.wantDue("guest", container.Drained, thrown, policy.StopWithin-time.Second, policy.StopWithin)
	n.wantDue("native", 0, 0, 0, 0)
}

func TestAPoolThatHasLeftThePolicyCanStillBeStopped(t *testing.T) {
	w, n := moved(t)
	n.runsForOther("other's")
	w.setPolicy("{}")
	n = n.relink(0, "guest", "other's")
	n.wantDue("other's", 0, 0, 0, 0)
	thrown, next := w.now, w.ledger.Policy()
	next.Version++
	stop := ledger.Closure{ClosureKey: ledger.ClosureKey{Kind: ledger.PoolStop, Name: "other"}, UnixTime: w.wall().Unix()}
	w.apply(&ledger.Batch{SetPolicy: &ledger.SetPolicy{Policy: next, Close: []ledger.Closure{stop}}})
	w.run(time.Second)
	n.wantDue("other's", container.Drained, thrown, policy.StopWithin-time.Second, policy.StopWithin)
	n.wantDue("guest", 0, 0, 0, 0)
}

func TestARestoredLedgerLendsNothingWhileWhatItForgotMayRun(t *testing.T) {
	w := newBoundedWorld(t)
	known := w.connect(0, hello("known"))
	known.runs("kept")
	w.ledger.Restart(8, 0)
	restored := w.now
	w.run(time.Second)
	w.session = w.open(policy.DefaultPool)
	w.run(time.Second)
	n := known.relink(0, "kept", "forgotten")
	ids(t, "stops", n.stops, "forgotten")
	n.wantDue("forgotten", container.Stopped, w.now, 0, 2*time.Second)
	n.wantDue("kept", 0, 0, 0, 0)
	n.exits("forgotten")

	// A node that the backup never knew may be cut off, with a lease from just before the restore.
	w.run(ledger.RenewWindow + grant.DefaultLease.Expiry + ledger.KillTime - w.now.Sub(restored))
	view, _ := n.host.Node("known")
	equal(t, "the target", view.Target, grant.Resources{})
	equal(t, "its bound", view.Bound, policy.BoundRestored)
	within(t, "since the last renewal", w.now.Sub(n.renewed), link.ReportEvery)
	w.run(3 * time.Second)
	equal(t, "the target afterwards", n.grant().Target, cores(16))
}

func TestEachContainerOfAMovedNodeHasItsOwnPoolsLease(t *testing.T) {
	const long = "lease: {hold: 5m, expiry: 10m}"
	for brief, source := range map[container.ID]string{
		"native": "pools: [{name: other, match: {zone: a}}, {name: default, " + long + "}]",
		"guest":  "pools: [{name: other, match: {zone: a}, " + long + "}]",
	} {
		w, n := moved(t)
		n.runsForOther("native")
		w.setPolicy(source)
		w.run(time.Minute)
		equal(t, "the node's lease", n.terms.Lease, grant.Lease{Hold: 5 * time.Minute, Expiry: 10 * time.Minute})
		for _, id := range []container.ID{"guest", "native"} {
			if id == brief { // It holds if the node is cut off now.
				n.wantDue(id, container.LeaseExpired, w.now, grant.DefaultLease.Expiry, grant.DefaultLease.Expiry)
			} else {
				n.wantDue(id, 0, 0, 0, 0)
			}
		}
	}
}

const longestLease = "pools: [{name: default, lease: {hold: 5m, expiry: 10m}}]"

// A node that joined after the backup is cut off, with a container and a lease that was lengthened since.
func TestALedgerWaitsOutALongLeaseThatItHasForgotten(t *testing.T) {
	for name, story := range map[string]struct {
		brokerStays, nodeRemembers, founded bool
		limits                              ledger.Limits
	}{
		"nobody knows of it":                 {limits: anyLease},
		"the broker ran all along":           {brokerStays: true, limits: anyLease},
		"the ledger is founded again":        {founded: true, limits: anyLease},
		"a node knows, and the ledger can't": {nodeRemembers: true, limits: ledger.DefaultLimits},
	} {
		w, backup := newWorld(t, 1), ledger.New(7, story.limits)
		w.setPolicy(longestLease)
		cutOff := w.connect(0, hello("cut off"))
		cutOff.runs("forgotten")
		if backup.Restart(8, 0); story.founded {
			backup = ledger.New(8, story.limits)
		}
		cutOff.silent, w.ledger = true, backup
		if !story.brokerStays {
			w.hosts, w.session = nil, api.Session{}
			w.start(1)
		}
		w.run(time.Second)
		w.session = w.open(policy.DefaultPool)
		_ = w.hosts[0].Heartbeat(w.now, api.Heartbeat{Session: w.session, Confirm: grant.Cursor{Cluster: 7}})
		h, whole := hello("n"), link.Report{Whole: true, Beat: true}
		if story.nodeRemembers {
			h.Cluster, whole.Lease = 7, cutOff.terms.Lease.Left(w.now.Sub(cutOff.renewed))
		}
		n := w.dial(0, h)
		n.report(whole)
		w.run(cutOff.terms.Lease.Expiry + ledger.KillTime - w.now.Sub(cutOff.renewed))
		equal(t, name+": the last rise of the target while a forgotten container may run", n.grew, 0)
		equal(t, name+": the answer while it may run", w.allocate(n.host, n.requestAnew("early")).Outcome, api.Refused)
		ids(t, name+": the starts while it may run", n.starts)
		w.run(30 * time.Second)
		equal(t, name+": the target afterwards", n.grant().Target, cores(16))
		w.allocate(n.host, n.requestAnew("next"))
		ids(t, name+": the starts afterwards", n.starts, "next")
	}
}

func TestABrokerGivesNoLongerLeaseThanARestoreWaitsOut(t *testing.T) {
	w := newBoundedWorld(t)
	w.setPolicy(longestLease)
	equal(t, "the lease", w.connect(0, hello("n")).terms.Lease, grant.DefaultLease)
}

// lostEarly takes a ledger back to a moment after which the lease of a node that is now cut off may have been lengthened.
func lostEarly(t *testing.T, goBack func(*world)) error {
	w := newWorld(t, 1)
	cutOff := w.connect(0, hello("cut off"))
	cutOff.runs("a")
	w.run(time.Second)
	cutOff.silent = true
	goBack(w)
	w.run(ledger.MaxLease)
	then := w.record("a")
	w.run(time.Minute)
	if equal(t, "its end at last", w.record("a").End.Reason, container.NodeLost); then.State.Final() {
		return fmt.Errorf("it is reported %v while it may run", then.End.Reason)
	}
	return nil
}

func TestARestoredLedgerReportsNoContainerLostWhileALongerLeaseMayLast(t *testing.T) {
	equal(t, "the error", lostEarly(t, func(w *world) { w.ledger.Restart(8, ledger.MaxLease) }), nil)
}

// putBack puts a ledger's disks back. The first node that can show that links after a while.
func putBack(unseenFor time.Duration) func(*world) {
	return func(w *world) {
		w.coldStart(w.ledger)
		w.run(unseenFor)
		witness := hello("witness")
		witness.Cluster, witness.Seen = 7, api.Stamp{Era: 1, At: time.Hour}
		w.dial(0, witness)
	}
}

func TestALedgerThatWasPutBackReportsNoContainerLostWhileALongerLeaseMayLast(t *testing.T) {
	for _, unseenFor := range []time.Duration{0, 20 * time.Second} {
		equal(t, "the error", lostEarly(t, putBack(unseenFor)), nil)
	}
}

func TestALedgerThatWasPutBackReportsNoContainerLostBeforeAnyWitnessComes(t *testing.T) {
	equal(t, "the error", lostEarly(t, putBack(time.Minute)), nil)
}

func TestANodesWordOnALeaseHoldsUpNoLedgerThatHasRunForLong(t *testing.T) {
	w, h := newWorld(t, 1), hello("faulty")
	w.run(11 * time.Minute)
	h.Cluster = 99
	w.dial(0, h).report(link.Report{Whole: true, Beat: true, Lease: grant.Lease{Hold: time.Hour, Expiry: time.Hour}})
	w.run(time.Second)
	equal(t, "another's target", w.connect(0, hello("n")).grant().Target, cores(16))
}

func TestALedgerThatTakesALostOnesPlaceWaitsOutItsLeases(t *testing.T) {
	for witness, show := range map[string]func(*world){
		"a broker": func(w *world) {
			w.ledger = ledger.New(9, ledger.DefaultLimits)
			w.run(time.Second)
			w.session = w.open(policy.DefaultPool)
		},
		"a scheduler": func(w *world) {
			_ = w.hosts[0].Heartbeat(w.now, api.Heartbeat{Session: w.session, Confirm: grant.Cursor{Cluster: 5}})
		},
		"a node": func(w *world) {
			h := hello("old")
			h.Cluster = 5
			w.dial(0, h)
		},
	} {
		w := newBoundedWorld(t)
		show(w)
		n := w.connect(0, hello("new"))
		w.run(ledger.RenewWindow + grant.DefaultLease.Expiry + ledger.KillTime - w.ledger.Now().At)
		equal(t, "the last rise of the target, though "+witness+" knows", n.grew, 0)
		w.run(3 * time.Second)
		equal(t, "the target afterwards", n.grant().Target, cores(16))
	}
}

func TestARestoredLedgerLendsNothingWhileAStrayOutstaysItsDeadline(t *testing.T) {
	w := newBoundedWorld(t)
	w.ledger.Restart(8, 0)
	w.run(time.Second)
	w.session = w.open(policy.DefaultPool)
	old, n := w.connect(0, hello("old"), "forgotten"), w.connect(0, hello("n"))
	w.run(2 * time.Minute)
	equal(t, "the last rise of another's target", n.grew, 0)
	old.exits("forgotten")
	w.run(40 * time.Second)
	equal(t, "the target afterwards", n.grant().Target, cores(16))
}

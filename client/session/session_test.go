package session

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
)

func TestAnUnknownOutcomeIsRetriedUnderTheSameID(t *testing.T) {
	r := openRig(t)
	r.allocate("x")
	for _, outcome := range []api.Outcome{api.Unknown, api.Unavailable, api.Expired} {
		r.answer("x", outcome, 0)
		r.pass(time.Second)
		r.wantFree(7)
	}
	r.pass(answerWithin + time.Second) // This answer is simply lost.
	if len(r.sent) != 5 || slices.ContainsFunc(r.sent, func(s sent) bool { return s.ID != "x" }) {
		t.Fatalf("sent %v", r.sent)
	}
	r.wantTold()
	r.answer("x", api.Acknowledged, 0)
	r.answer("x", api.Acknowledged, 0)
	r.wantTold("x yes")
	if err := r.Allocate(r.now, "x", r.Node("n"), oneCore); !errors.Is(err, ErrInUse) {
		t.Fatalf("a second use of the id: %v", err)
	}
}

func TestARequestWithNoVersionIsNeverSent(t *testing.T) {
	r := openRig(t)
	err := r.AllocateAt(r.now, "x", r.Node("n"), grant.Version{}, oneCore)
	if !errors.Is(err, ErrNoGrant) || r.Unanswered() != 0 {
		t.Fatalf("got %v, and %d requests wait", err, r.Unanswered())
	}
}

func TestADeafSchedulerEchoesNothingNew(t *testing.T) {
	r := openRig(t)
	r.pass(time.Second)
	heard := r.ledgerStamp()
	r.quiet = map[string]bool{"a": true, "b": true, "c": true}
	r.heartbeats = nil
	r.pass(30 * time.Second)
	if len(r.heartbeats) < 100 {
		t.Fatalf("%d heartbeats: they must not wait for replies", len(r.heartbeats))
	}
	for _, h := range r.heartbeats {
		if h.Echo != heard {
			t.Fatalf("echoed %v, but last heard %v", h.Echo, heard)
		}
	}
	r.wantFree(0)
}

func TestANewEraIsEchoedAtOnce(t *testing.T) {
	r := openRig(t)
	stamp := api.Stamp{Era: 2, At: r.ledgerStamp().At}
	r.feed("b", api.Feed{Stamp: stamp})
	r.feed("a", api.Feed{Stamp: api.Stamp{Era: 1, At: time.Second}})
	r.Step(r.now)
	if got := r.heartbeats[len(r.heartbeats)-1].Echo; got != stamp {
		t.Fatalf("echoed %v", got)
	}
}

func TestNothingIsPlacedUntilEveryEarlierRequestIsAccountedFor(t *testing.T) {
	r := newRig(t)
	r.accept(api.Opened{
		Unfinished: []container.Record{{ID: "old", Node: "n", Request: cores(3), State: container.Intent}},
		Confirmed:  cursor(10), Head: cursor(12),
	})
	r.feed("a", api.Feed{Grants: []grant.Grant{grantOf("n", 1, 1, 8)}})
	r.wantFree(5)
	r.ended(11, "earlier")
	r.pass(time.Second)
	if err := r.Allocate(r.now, "new", r.Node("n"), oneCore); r.readies > 0 || !errors.Is(err, ErrNotReady) {
		t.Fatalf("ready %d times with an end unread; Allocate: %v", r.readies, err)
	}
	r.ended(13, "later", "old")
	r.allocate("new")
	r.wantFree(7)
}

func TestEndsComeBeforeTheAmountFalls(t *testing.T) {
	r := openRig(t)
	for i := range 8 {
		id := container.ID(fmt.Sprint(i))
		r.allocate(id)
		r.answer(id, api.Acknowledged, 0)
	}
	shrunk := grantOf("n", 1, 2, 6)
	shrunk.Cursor = cursor(2)
	r.feed("a", api.Feed{Grants: []grant.Grant{shrunk}})
	if got := r.Node("n").Grant.Target; got != cores(6) {
		t.Fatalf("the target waited for the ends: %v", got)
	}
	r.wantAmount(8)
	r.ended(1, "0")
	r.wantAmount(8)
	r.ended(2, "1")
	r.wantAmount(6)
	r.wantFree(0) // The broker's count of allocations, which here says none, frees nothing.
	r.ended(3, "2")
	r.wantFree(1)
}

func TestAFirstGrantCannotFallBelowWhatTheSessionOpenedWith(t *testing.T) {
	r := newRig(t)
	r.accept(api.Opened{Unfinished: []container.Record{{ID: "old", Node: "n", Request: cores(3), State: container.Running}}})
	g := grantOf("n", 1, 1, 1)
	g.Cursor = cursor(1)
	r.feed("a", api.Feed{Grants: []grant.Grant{g}})
	r.wantAmount(3)
	r.ended(1, "old")
	r.wantAmount(1)
}

func TestNoGrantIsShownBeforeTheEndsThatCameBetweenTwoSessions(t *testing.T) {
	r := newRig(t)
	r.accept(api.Opened{Head: cursor(1)})
	g := grantOf("n", 1, 1, 1)
	g.Cursor = cursor(1)
	r.feed("a", api.Feed{Grants: []grant.Grant{g}})
	if r.pass(time.Second); r.changes != 0 {
		t.Fatal("an amount was shown before the end that explains it")
	}
	r.ended(1, "large")
	if r.pass(Tick); r.changes != 1 {
		t.Fatalf("%d changes", r.changes)
	}
}

func TestFeedsMergeByVersion(t *testing.T) {
	r := openRig(t)
	r.feed("b", api.Feed{Grants: []grant.Grant{grantOf("n", 2, 1, 4)}})
	r.feed("a", api.Feed{Grants: []grant.Grant{grantOf("n", 1, 9, 8)}, Gone: []api.Gone{{Node: "n", Epoch: 1}}})
	r.Failed(r.now, r.tagOf("a"))
	r.wantFree(4)
	r.allocate("x")
	if got := r.last(); got.address != "b" || got.Version.Epoch != 2 {
		t.Fatalf("sent %+v", got)
	}
	r.feed("b", api.Feed{Gone: []api.Gone{{Node: "n", Epoch: 2}}})
	r.feed("b", api.Feed{Grants: []grant.Grant{grantOf("n", 2, 2, 4)}})
	r.wantFree(0)
	r.wantAmount(4)
}

func TestASilentFeedClosesButASuddenDelayDoesNot(t *testing.T) {
	r := openRig(t)
	r.quiet = map[string]bool{"a": true, "b": true, "c": true}
	r.pass(4500 * time.Millisecond)
	r.wantFree(8)
	r.pass(time.Second)
	r.wantFree(0)
	r.wantAmount(8)
	r.pass(10 * time.Second) // A slow handshake.
	r.feed("a", api.Feed{Grants: []grant.Grant{grantOf("n", 1, 1, 8)}})
	r.wantFree(8)
}

func TestWorkLeavesADeadBrokerAtOnce(t *testing.T) {
	r := openRig(t)
	r.allocate("x")
	r.ended(5)
	_, before := r.endsStream()
	if before.address != "a" {
		t.Fatalf("the story needs the ends on a, not %s", before.address)
	}
	r.quiet["a"] = true
	r.Failed(r.now, r.tagOf("a"))
	r.wantFree(0)
	r.pass(200 * time.Millisecond)
	_, after := r.endsStream()
	if got := r.last(); got.ID != "x" || got.address == "a" || got.Cursor != cursor(5) || after.address == "a" || after.from != cursor(5) {
		t.Fatalf("request %+v, ends %+v", got, after)
	}
}

func TestWorkLeavesABrokerThatIsCutOffFromTheLedger(t *testing.T) {
	r := openRig(t)
	r.stuck["a"] = true
	r.pass(3 * time.Second)
	r.allocate("x")
	r.answer("x", api.Unavailable, 0)
	r.pass(200 * time.Millisecond)
	if _, ends := r.endsStream(); ends.address == "a" || r.last().address == "a" {
		t.Fatalf("ends from %s, retry to %s", ends.address, r.last().address)
	}
}

func TestAnEndThatOutrunsItsAnswerSettlesTheRequest(t *testing.T) {
	r := openRig(t)
	r.allocate("x")
	r.ended(1, "x")
	r.answer("x", api.Acknowledged, 0)
	r.pass(2 * answerWithin)
	r.wantTold("x yes", "x ended")
	r.wantFree(8)
	if len(r.sent) != 1 {
		t.Fatalf("sent %v", r.sent)
	}
}

func TestANodeRestsAfterARefusalThatTheViewCannotExplain(t *testing.T) {
	r := openRig(t)
	r.allocate("x")
	r.answer("x", api.Refused, container.NoRoom)
	r.wantFree(0)
	r.pass(rest + Tick)
	r.wantFree(8)

	r.allocate("y")
	r.allocate("z")
	r.answer("y", api.Refused, container.StaleVersion)
	r.feed("a", api.Feed{Grants: []grant.Grant{grantOf("n", 1, 2, 6)}})
	r.answer("z", api.Refused, container.StaleVersion)
	r.wantFree(6)
}

func TestAFencedSchedulerBecomesAStandby(t *testing.T) {
	for name, fence := range map[string]func(*rig){
		"feed":      func(r *rig) { r.feed("b", api.Feed{Session: 2}) },
		"refusal":   func(r *rig) { r.answer("x", api.Refused, container.StaleSession) },
		"heartbeat": func(r *rig) { r.Fenced(r.now, r.heartbeats[0].Session) },
	} {
		t.Run(name, func(t *testing.T) {
			r := openRig(t)
			r.allocate("x")
			fence(r)
			r.heartbeats = nil
			r.pass(time.Second)
			r.wantTold("lost")
			r.wantFree(0)
			if len(r.heartbeats)+len(r.feeds)+len(r.follows) > 0 || r.openCalls[0].Standby || !r.openCalls[1].Standby {
				t.Fatalf("heartbeats %v, feeds %v, opens %v", r.heartbeats, r.feeds, r.openCalls)
			}
			r.accept(api.Opened{})
			r.Fenced(r.now, api.Session{Cluster: cluster, Pool: "p", Number: 1}) // Old news.
			r.feed("a", api.Feed{Grants: []grant.Grant{grantOf("n", 1, 1, 8)}})
			r.wantFree(8)
		})
	}
}

func TestOnlyWhatTheSchedulerConfirmsIsConfirmed(t *testing.T) {
	r := openRig(t)
	r.ended(9)
	for _, step := range []struct{ confirm, want uint64 }{{0, 0}, {10, 0}, {4, 4}, {3, 4}} {
		r.Confirm(cursor(step.confirm))
		r.pass(time.Second)
		if got := r.heartbeats[len(r.heartbeats)-1].Confirm; got != cursor(step.want) {
			t.Fatalf("after Confirm(%d): %v", step.confirm, got)
		}
	}
}

func TestWhereEndsResume(t *testing.T) {
	for from, want := range map[grant.Cursor]uint64{{}: 10, cursor(15): 15, cursor(4): 4, cursor(99): 10, {Cluster: 8, Seq: 15}: 10} {
		r := newRig(t)
		r.from = from
		r.accept(api.Opened{Confirmed: cursor(10), Head: cursor(20)})
		tag, s := r.endsStream()
		if s.from != cursor(want) {
			t.Fatalf("from %v: %v, want %d", from, s.from, want)
		}
		r.Forgotten(r.now, tag)
		r.pass(Tick)
		if _, s = r.endsStream(); s.from != cursor(max(want, 10)) {
			t.Fatalf("from %v, once forgotten: %v", from, s.from)
		}
	}
}

func TestAStopIsRetriedButNotPastTheEnd(t *testing.T) {
	r := openRig(t)
	r.allocate("x")
	r.allocate("y")
	if !r.Stop("x") || !r.Stop("y") || r.Stop("unknown") {
		t.Fatal("Stop misjudged an id")
	}
	r.pass(Tick)
	r.Failed(r.now, r.stopTag)
	r.ended(1, "x")
	r.pass(time.Second)
	r.Stopped(r.stopTag)
	r.pass(2 * silence)
	if got := fmt.Sprint(r.stopCalls); got != "[[x y] [y]]" {
		t.Fatal(got)
	}
}

func TestStopsShareACallOnlyIfTheyShareAReason(t *testing.T) {
	r := openRig(t)
	r.allocate("x")
	r.allocate("y")
	r.allocate("z")
	r.StopFor("x", container.StopTask)
	r.StopFor("y", container.StopTask)
	r.StopFor("z", container.StopAttempt)
	for range 3 {
		r.pass(Tick)
		r.Stopped(r.stopTag)
	}
	if got := fmt.Sprint(r.stopCalls); got != "[[x y] [z]]" {
		t.Fatal(got)
	}
}

func TestSlowAnswersDoNotCloseTheWindow(t *testing.T) {
	r := openRig(t)
	for i := 0; r.Window() > 0; i++ {
		r.allocate(container.ID(fmt.Sprint(i)))
	}
	r.answer("0", api.Acknowledged, 0)
	if len(r.sent) != minWindow || r.Window() != 1 {
		t.Fatalf("sent %d, window %d", len(r.sent), r.Window())
	}
	r.pass(windowSpan)
	if r.Window() != minWindow || r.Unanswered() != minWindow-1 {
		t.Fatalf("window %d, unanswered %d", r.Window(), r.Unanswered())
	}
}

func TestBrokersJoinAndLeave(t *testing.T) {
	r := openRig(t)
	r.feed("a", api.Feed{Brokers: []api.Broker{{Address: "a"}, {Address: "b"}, {Address: "d"}}})
	r.feed("c", api.Feed{Stamp: api.Stamp{Era: 1, At: time.Second}, Brokers: brokers[2:]}) // An old list.
	r.pass(Tick)
	r.Failed(r.now, r.tagOf("b"))
	r.Failed(r.now, r.tagOf("c"))
	r.pass(time.Second)
	if r.tagOf("b") == 0 || r.tagOf("c") != 0 || r.tagOf("d") == 0 {
		t.Fatalf("connections: %v", r.feeds)
	}
}

func TestARequestFollowsItsNodeOffADeafBroker(t *testing.T) {
	r := openRig(t)
	r.allocate("x")
	r.pass(time.Second)
	r.feed("b", api.Feed{Grants: []grant.Grant{grantOf("n", 2, 1, 8)}})
	r.pass(time.Second)
	if got := r.last(); len(r.sent) != 2 || got.ID != "x" || got.address != "b" {
		t.Fatalf("sent %+v, want x once to a and once to b", r.sent)
	}
}

func TestNewRequestsThatIgnoreTheWindowDoNotStarveARetry(t *testing.T) {
	r := openRig(t)
	r.allocate("x")
	r.answer("x", api.Unavailable, 0)
	for i := range 4 * minWindow {
		if r.allocate(container.ID(fmt.Sprint(i))); i%minWindow == minWindow-1 {
			r.pass(Tick)
		}
	}
	if !slices.ContainsFunc(r.sent[1:], func(s sent) bool { return s.ID == "x" }) {
		t.Fatal("x was not sent again")
	}
}

func TestAFloodIsRefusedAtOnceButNeverInsideTheWindow(t *testing.T) {
	r := openRig(t)
	for i := range mostWindows * minWindow {
		r.allocate(container.ID(fmt.Sprint(i)))
	}
	r.pass(2 * windowSpan)
	if err := r.Allocate(r.now, "x", r.Node("n"), oneCore); !errors.Is(err, ErrBusy) || r.Window() != 0 {
		t.Fatalf("at the bound: %v, and a window of %d", err, r.Window())
	}
	r.answer("0", api.Acknowledged, 0)
	if window, err := r.Window(), r.Allocate(r.now, "x", r.Node("n"), oneCore); window != 1 || err != nil {
		t.Fatalf("after an answer: a window of %d, and %v", window, err)
	}
}

package broker

import (
	"fmt"
	"reflect"
	"testing"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/ledger"
	"sublet.example/sublet/internal/link"
)

func TestContainerIsAcknowledgedOnlyOnTheNodesYes(t *testing.T) {
	w := newWorld(t, 1)
	n := w.connect(0, hello("n"))
	version := n.terms.Version
	answer := w.allocate(n.host, n.request("a"))
	equal(t, "before the yes", answer.Outcome, 0)
	n.answers("a", 0)
	equal(t, "after it", answer.Outcome, api.Acknowledged)
	n.exits("a")
	w.run(link.ReportEvery)
	ids(t, "settled", n.settled, "a")
	equal(t, "version", n.terms.Version, version)
	equal(t, "allocated", n.grant().Allocated, cores(0))
}

func TestNodesNoIsCommittedBeforeItIsAnswered(t *testing.T) {
	w := newWorld(t, 1)
	n := w.connect(0, hello("n"))
	answer := w.allocate(n.host, n.request("a"))
	n.host.cut = true
	n.report(link.Report{Answers: []link.Answer{{ID: "a", Refusal: container.NotAllowed, Disallowed: container.ItsUser}}})
	equal(t, "before the commit", answer.Outcome, 0)
	n.host.cut = false
	w.settle()
	refused(t, answer, container.NotAllowed)
	equal(t, "the part in its record", w.record("a").Disallowed, container.ItsUser)
	equal(t, "the grant that comes with it", *answer.Grant, n.grant())
}

func TestSlowNodeGivesUnknownAndTheRetryGetsItsWord(t *testing.T) {
	w := newWorld(t, 1)
	n := w.connect(0, hello("n"))
	answer := w.allocate(n.host, n.request("a"))
	w.run(AnswerWithin)
	equal(t, "outcome", answer.Outcome, api.Unknown)
	answer = w.allocate(n.host, n.request("a"))
	n.answers("a", 0)
	equal(t, "outcome", answer.Outcome, api.Acknowledged)
	ids(t, "starts", n.starts, "a")
}

func TestGrowthAndRenewalStopInTimeAndResume(t *testing.T) {
	for name, c := range map[string]struct {
		cut     func(w *world, on bool)
		renewal time.Duration
	}{
		"ledger":    {func(w *world, on bool) { w.hosts[0].cut = on }, 3 * time.Second},
		"scheduler": {func(w *world, on bool) { w.dead = on }, 8 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1)
			n := w.connect(0, hello("n"))
			grew, renewed := lastRise(n, 3*time.Second)
			within(t, "the gap in growth while all is well", 3*time.Second-grew, StepEvery)
			within(t, "the gap in renewal", 3*time.Second-renewed, StepEvery)
			c.cut(w, true)
			grew, renewed = lastRise(n, c.renewal+time.Second)
			within(t, "growth", grew, 2*time.Second)
			within(t, "renewal", renewed, c.renewal)
			c.cut(w, false)
			w.run(time.Second)
			equal(t, "target", n.terms.Target, n.offer)
		})
	}
}

func TestBrokerWithoutTheLedgerSendsItsAgentsAway(t *testing.T) {
	w := newWorld(t, 1)
	n := w.connect(0, hello("n"))
	n.host.cut = true
	w.run(hangUpAfter + 2*StepEvery)
	equal(t, "hung up", n.hungUp, true)
}

func TestShortPauseOfTheBrokerCostsNoLink(t *testing.T) {
	w := newWorld(t, 1)
	n := w.connect(0, hello("n"))
	w.run(1400 * time.Millisecond)
	n.host.paused = true
	w.run(4 * time.Second)
	n.host.paused = false
	w.run(10 * time.Second)
	equal(t, "hung up", n.hungUp, false)
	within(t, "the lease's age", w.now.Sub(n.terms.Renews), link.ReportEvery)
}

func TestAmountFallsLastAndNamesTheEnds(t *testing.T) {
	w := newWorld(t, 1)
	n := w.connect(0, hello("n"))
	n.runs("a")
	n.runs("b")
	n.host.cut = true
	n.offers(cores(0))
	n.exits("a")
	equal(t, "target", n.grant().Target, cores(0))
	equal(t, "amount before the end commits", n.grant().Amount, cores(2))
	n.host.cut = false
	w.settle()
	equal(t, "amount", n.grant().Amount, cores(1))
	equal(t, "cursor", n.grant().Cursor, w.ledger.EndsHead("default"))
}

func TestRoomIsFreeAsSoonAsTheNodeSaysSo(t *testing.T) {
	w := newWorld(t, 1)
	n := w.connect(0, hello("n"))
	n.offers(cores(1))
	n.runs("a")
	n.send(link.Report{Ends: []link.Ended{{ID: "a", End: container.End{Reason: container.Exited}}}})
	n.runs("b")
}

func TestStopReachesTheNodeFromAnyBrokerAndOnEveryLink(t *testing.T) {
	w := newWorld(t, 2)
	n := w.connect(0, hello("n"))
	n.runs("a")
	n.runs("b")
	w.stop(w.hosts[1], "a")
	w.run(2 * StepEvery)
	ids(t, "stops", n.stops, "a")
	ids(t, "stops on the next link", n.relink(1, "a", "b", "stray").stops, "a", "stray")
}

func TestStoppedIDNeverStarts(t *testing.T) {
	w := newWorld(t, 2)
	n := w.connect(0, hello("n"))
	equal(t, "an unknown id", w.stop(n.host, "early").State, container.Refused)
	refused(t, w.allocate(n.host, n.request("early")), container.Withdrawn)

	n.host.cut = true
	answer := w.ask(n.host, n.request("a"))
	w.commitUnseen(n.host)
	equal(t, "an intent", w.stop(w.hosts[1], "a").State, container.Intent)
	n.host.cut = false
	w.run(2 * StepEvery)
	refused(t, answer, container.Withdrawn)
	ids(t, "starts", n.starts)
}

func TestStandbyTakesOverOnlyFromADeadScheduler(t *testing.T) {
	w := newWorld(t, 2)
	standby := func() (err error) {
		w.hosts[1].Open(w.now, api.Open{Pool: "default", Standby: true}, func(_ api.Session, e error) { err = e })
		w.settle()
		return err
	}
	w.run(10 * time.Second)
	equal(t, "beside a live one", standby(), ErrSchedulerLives)
	w.term++
	equal(t, "just after an election", standby(), ErrSchedulerLives)
	w.dead = true
	w.run(ledger.SessionLife + StepEvery)
	equal(t, "after its silence", standby(), nil)
	equal(t, "a second standby", standby(), ErrSchedulerLives)
	equal(t, "the old one's heartbeat", w.hosts[1].Heartbeat(w.now, api.Heartbeat{Session: w.session}), ErrStaleSession)
}

func TestLateOpenDoesNotFenceALaterSession(t *testing.T) {
	w := newWorld(t, 2)
	slow := w.hosts[1]
	slow.cut = true
	slow.Open(w.now, api.Open{Pool: "default"}, func(api.Session, error) {})
	w.run(openWithin)
	w.session, slow.cut = w.open("default"), false
	w.run(time.Second)
	w.connect(0, hello("n")).runs("a")
}

func TestFloodIsTurnedAwayEarlyAndEndsGoFirst(t *testing.T) {
	w := newWorld(t, 1)
	n := w.connect(0, hello("n"))
	n.runs("a")
	h, requests := n.host, make([]api.Request, 2*maxQueued)
	for i := range requests {
		requests[i] = n.request(container.ID(fmt.Sprint(i)))
	}
	h.cut = true
	turnedAway := 0
	h.Allocate(w.now, w.session, requests, func(_ int, a api.Answer) {
		if a.Outcome == api.Unavailable {
			turnedAway++
		}
	})
	equal(t, "turned away at once", turnedAway, maxQueued)
	n.exits("a")
	ahead := h.take()
	n.exits("unknown")
	equal(t, "batches in flight", len(ahead), maxFlights)
	equal(t, "the end is in the first", ahead[0].Changes[len(ahead[0].Changes)-1].State, container.Ended)

	w.run(time.Second)
	equal(t, "turned away within a second", turnedAway, len(requests))
	equal(t, "still queued", h.Status(w.now).Queued, 0)
}

func TestRestoredClusterTakesItsBrokersAndContainersBack(t *testing.T) {
	w := newWorld(t, 1)
	n := w.connect(0, hello("n"))
	n.runs("kept")
	old := n.request("maybe")
	w.allocate(n.host, old)
	w.ledger.Restart(8, 0)
	w.run(time.Second)
	w.session = w.open("default")
	w.run(time.Second)

	n = n.relink(0, "kept")
	equal(t, "cluster", n.terms.Version.Cluster, 8)
	equal(t, "the running container", w.record("kept").State, container.Running)
	equal(t, "an intent that may have run since the backup", w.record("maybe").State, container.Ended)
	equal(t, "an id that may have run since", w.allocate(n.host, n.request("later")).Outcome, api.Expired)
}

// Every field must reach the digest, or a changed spec would pass for a retry.
func TestDigestCoversEveryFieldAndIsStable(t *testing.T) {
	full := container.Spec{
		Image: "x", Command: []string{"x"}, Args: []string{"x"}, Env: map[string]string{"x": "y", "z": ""}, Dir: "x",
		User: "x", Files: []container.File{{Path: "x", Content: []byte("x"), Mode: 1}}, Login: &container.Login{User: "x"},
		Request: grant.Resources{CPU: 1, Memory: 2}, Priority: 1, Notice: 1, Deadline: 1, Labels: map[string]string{"x": "y", "z": ""},
	}
	var d digester
	equal(t, "the stored digest", d.of(&full), 10211005827385525369)
	full.Mounts = []container.Mount{{Source: "/x", Target: "/x"}}
	full.PackOutputs = true
	full.Secrets = []container.SecretRef{{Name: "x", Env: "x"}}
	full.Stdin, full.SplitStderr, full.Outputs, full.Checkpoint, full.CheckpointKey = []byte("x"), true, []string{"x"}, "x", "x"
	full.Team, full.StreamStdin, full.CheckpointAfter, full.PodUID = "x", true, "x", "x"
	full.Ports = []string{"x"}
	full.Patience, full.NodeSelector, full.SpreadZones = time.Hour, map[string]string{"disk": "ssd"}, true
	full.Place = container.Place{Job: 1, Count: 1}
	seen := map[ledger.Digest]string{d.of(&container.Spec{}): "nothing"}
	for i := range reflect.TypeOf(full).NumField() {
		var one container.Spec
		reflect.ValueOf(&one).Elem().Field(i).Set(reflect.ValueOf(full).Field(i))
		name := reflect.TypeOf(full).Field(i).Name
		if name == "HugePages" { // A broker of 0.3.0 drops it, and a retry may come through another.
			equal(t, "the digest with a hint", d.of(&container.Spec{HugePages: true}), d.of(&container.Spec{}))
			continue
		}
		if other, ok := seen[d.of(&one)]; ok {
			t.Errorf("%s hashes like %s", name, other)
		}
		seen[d.of(&one)] = name
	}
}

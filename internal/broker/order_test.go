package broker

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/ledger"
	"sublet.example/sublet/internal/link"
)

func (n *node) lastOrder() link.Order { return n.orders[len(n.orders)-1] }

func TestALinkedNodeIsToldOnceOfANewBroker(t *testing.T) {
	w := newWorld(t, 1)
	n := w.connect(0, hello("n"))
	w.apply(&ledger.Batch{Join: &api.Broker{Name: "new", Address: "new:7400"}})
	w.run(4 * time.Second)
	var lists [][]string
	for _, o := range n.orders {
		if o.Brokers != nil {
			lists = append(lists, o.Brokers)
		}
	}
	equal(t, "the lists", fmt.Sprint(lists), "[[b0:7400 new:7400]]")
}

// large asks for so many containers, with 900 KiB of input each.
func (n *node) large(count int) (answers []*api.Answer) {
	for i := range count {
		r := n.request(container.ID(fmt.Sprint("c", i)))
		r.Spec.Request, r.Spec.Stdin = cores(0.1), make([]byte, 900<<10)
		answers = append(answers, n.w.ask(n.host, r))
	}
	n.w.settle()
	return answers
}

func TestLargeStartsGoOutAFewAtATime(t *testing.T) {
	w := newWorld(t, 1)
	n := w.connect(0, hello("n"))
	answers := n.large(60)
	for i := range answers {
		if onTheirWay := len(n.starts) - i; onTheirWay > 3 {
			t.Fatalf("%d starts of 900 KiB are on their way", onTheirWay)
		}
		n.answers(n.starts[i], 0)
	}
	for _, a := range answers {
		equal(t, "an answer", a.Outcome, api.Acknowledged)
	}
}

func TestAStartThatIsStoppedWhileItWaitsItsTurnNeverGoesOut(t *testing.T) {
	w := newWorld(t, 1)
	n := w.connect(0, hello("n"))
	answers := n.large(5)
	w.stop(n.host, "c3")
	n.answers("c0", container.NotAllowed)
	refused(t, answers[3], container.Withdrawn)
	ids(t, "starts", n.starts, "c0", "c1", "c2", "c4")
}

func TestNewWorkIsRefusedOnceTheSchedulersSilenceHasStoppedRenewal(t *testing.T) {
	for name, limit := range map[string]time.Duration{"dead": 8 * time.Second, "deaf": 18 * time.Second} {
		w := newWorld(t, 1)
		n := w.connect(0, hello("n"))
		waiting := n.large(4)[3]
		w.dead, w.deaf = name == "dead", name == "deaf"
		w.run(limit)
		refused(t, w.allocate(n.host, n.request("late")), container.GrantClosed)
		w.run(link.ReportEvery)
		equal(t, name+": the feed's target", n.grant().Target, grant.Resources{})
		n.answers("c0", 0)
		equal(t, name+": one that had waited its turn", w.record(waiting.ID).Refusal, container.GrantClosed)

		w.dead, w.deaf = false, false
		w.run(3 * time.Second)
		n.runs("again")
	}
}

func TestANodeThatOffersNothingIsToldWhenNoStartIsLeftUnsettled(t *testing.T) {
	w := newWorld(t, 1)
	n := w.connect(0, hello("n"))
	n.runs("running")
	n.host.cut = true
	w.allocate(n.host, n.request("crossing"))
	n.offers(grant.Resources{})
	pending := func(when string, want bool) {
		t.Helper()
		n.report(link.Report{Beat: true})
		equal(t, when, n.lastOrder().Pending, want)
	}
	pending("while its intent is on its way", true)
	n.host.cut = false
	pending("while its start is", true)
	n.host.cut = true
	n.answers("crossing", container.StaleVersion)
	pending("while its refusal is", true)
	n.host.cut = false
	w.settle()
	pending("once that is committed", false)
}

func TestAQuietNodeIsGivenTheLedgersStamps(t *testing.T) {
	w := newWorld(t, 1)
	n := w.connect(0, hello("n"))
	w.run(2 * time.Second)
	snapshot := w.ledger.Now()
	w.run(2 * time.Second)
	equal(t, "it could prove a rollback", slices.ContainsFunc(n.orders, func(o link.Order) bool { return o.Stamp.After(snapshot) }), true)
}

func TestAStampOfAHigherEraDoesNotHideTheProofOfARollback(t *testing.T) {
	proof := api.Stamp{Era: 5, At: 90}
	l := lineage{cluster: 7, seen: api.Stamp{Era: 9, At: 30}}
	l.overhear(7, api.Stamp{Era: 8, At: 20}, 0)
	l.overhear(7, proof, 0)
	l.overhear(7, api.Stamp{Era: 8, At: 21}, 0)
	equal(t, "what the ledger is shown", l.overheard, proof)
}

func TestABrokerWhoseTicksComeTooLateToRenewSendsItsNodesAway(t *testing.T) {
	w := newWorld(t, 2)
	n, slow := w.connect(0, hello("n")), w.hosts[0]
	slow.cut = true
	var late []func()
	for began := w.now; !n.hungUp; w.run(StepEvery) {
		within(t, "it kept a node that it can't renew", w.now.Sub(began), 6*time.Second)
		batches := slow.take()
		var results []*ledger.Result
		for _, b := range batches {
			results = append(results, w.apply(b))
		}
		late = append(late, func() {
			for i, b := range batches {
				slow.Committed(w.now, b, results[i])
			}
		})
		if len(late) > int(3*time.Second/StepEvery) {
			late[0]()
			late = late[1:]
		}
	}
	equal(t, "what it says to the next node", slow.Ready(w.now), ErrUnavailable)
}

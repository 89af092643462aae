package broker

import (
	"fmt"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/link"
)

func TestAnEndWaitsForCompanyAndNoLonger(t *testing.T) {
	for name, c := range map[string]struct {
		why  container.Reason
		ends int
		wait time.Duration
		lull time.Duration // Since the end before.
	}{
		"an exit":     {container.Exited, 1, DefaultPace.Exit, DefaultPace.Exit - 1},
		"a lone exit": {container.Exited, 1, 0, DefaultPace.Exit},
		"a kill":      {container.ReclaimedMemory, 1, DefaultPace.Kill, time.Second},
		"a surge":     {container.ReclaimedMemory, manyKills, 0, 0},
	} {
		w := newWorld(t, 1)
		var nodes []*node
		for i := range c.ends {
			n := w.connect(0, hello(fmt.Sprint("n", i)))
			w.allocate(n.host, n.request(container.ID(fmt.Sprint("c", i))))
			n.answers(container.ID(fmt.Sprint("c", i)), 0)
			nodes = append(nodes, n)
		}
		h := w.hosts[0]
		h.cfg.Pace, h.ticks.nextAt = DefaultPace, w.now.Add(time.Second)
		h.log.endedAt = w.now.Add(-c.lull)
		for i, n := range nodes {
			ends := []link.Ended{{ID: container.ID(fmt.Sprint("c", i)), End: container.End{Reason: c.why}}}
			h.Report(w.now, n.link, &link.Report{Epoch: n.link.epoch(), Offer: n.link.offer, Ends: ends})
		}
		if h.Flush(w.now); c.wait > 0 {
			equal(t, name+": the wait", h.FlushAt().Sub(w.now), c.wait)
			h.Flush(h.FlushAt() - 1)
			equal(t, name+": batches just before", len(h.outbox), 0)
			h.Flush(h.FlushAt())
		}
		equal(t, name+": batches", len(h.outbox), 1)
		equal(t, name+": the next flush", h.FlushAt(), 0)
	}
}

func TestATickThatIsNearlyDueGoesWithABatch(t *testing.T) {
	for left, batches := range map[time.Duration]int{DefaultPace.Tick: 2, DefaultPace.Tick + 1: 1} {
		w := newWorld(t, 1)
		h := w.hosts[0]
		h.cfg.Pace, h.ticks.sentAt, h.ticks.nextAt = DefaultPace, w.now.Add(left-TickEvery), w.now.Add(left)
		h.Flush(w.now)
		equal(t, "batches while there is nothing else", len(h.outbox), 0)
		h.detach(1)
		h.Flush(w.now)
		equal(t, fmt.Sprint("batches ", left, " before a tick"), len(h.outbox), batches)
	}
}

func TestANodeIsToldAtOnceOnlyOfWhatItsOwnOfferDoesNotSay(t *testing.T) {
	w := newWorld(t, 1)
	n := w.connect(0, hello("n"))
	told := n.terms
	n.offers(cores(8))
	equal(t, "the scheduler's target after a fall", n.grant().Target, cores(8))
	equal(t, "the node's terms", n.terms, told)
	n.report(link.Report{Beat: true})
	equal(t, "the version that comes with a renewal", n.terms.Version, n.grant().Version)

	n.offers(cores(4))
	n.offers(cores(6))
	equal(t, "the node's target after a rise", n.terms.Target, cores(6))

	n.offers(cores(2))
	w.hosts[0].pools[0].growUntil = 0
	n.offer = cores(5)
	n.send(link.Report{})
	n.host.Flush(w.now)
	equal(t, "the node's target after a rise that may not be granted", n.terms.Target, cores(2))
}

package broker

import (
	"fmt"
	"testing"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/link"
)

func TestALinkIsNotSilentWhileItsReportsMayBeUnread(t *testing.T) {
	w := newWorld(t, 1)
	n := w.connect(0, hello("n"))
	n.silent = true
	for behind := time.Second; behind <= 3*link.Silence; behind += time.Second {
		n.host.Behind(behind, true)
		w.run(time.Second)
	}
	equal(t, "hung up while behind", n.hungUp, false)
	n.host.Behind(0, false)
	w.run(StepEvery)
	equal(t, "hung up once all was read", n.hungUp, true)
}

func TestABusyBrokerTellsItsAgentsAndInvitesNoOthers(t *testing.T) {
	w := newWorld(t, 2)
	h, n := w.hosts[1], w.connect(1, hello("n"))
	h.Behind(time.Second, true)
	w.hosts[0].paused = true
	w.run(2 * time.Second)
	equal(t, "warnings", len(h.warnings), 0)
	equal(t, "what its agent is told", n.lastOrder().Behind, time.Second)
	h.Behind(0, false)
	w.warnedWithin(h, 800*time.Millisecond)
}

func TestOnePoolsFloodLeavesTheQueueShortForAnother(t *testing.T) {
	w := newWorld(t, 1)
	w.setPolicy("pools: [{name: other, match: {team: nobody}}, {name: default}]")
	w.other = w.open("other")
	h, n := w.hosts[0], w.connect(0, hello("n"))
	w.run(3 * time.Second)
	flood, turnedAway := make([]api.Request, 2*maxQueued), 0
	for i := range flood {
		flood[i] = n.request(container.ID(fmt.Sprint("flood-", i)))
	}
	h.Allocate(w.now, w.other, flood, func(_ int, a api.Answer) {
		if a.Outcome == api.Unavailable {
			turnedAway++
		}
	})
	equal(t, "turned away", turnedAway, len(flood)-besideOthers)
	equal(t, "the flood must wait", h.MustWait(w.now, "other", 1), true)
	equal(t, "the other pool must wait", h.MustWait(w.now, "default", besideOthers), false)
	n.runs("first")
	equal(t, "the flood must wait after a commit", h.MustWait(w.now, "other", besideOthers), false)

	stops := make([]container.ID, 2*besideOthers)
	for i := range stops {
		stops[i] = container.ID(fmt.Sprint("stop-", i))
	}
	h.Stop(w.now, w.session, grant.Cursor{}, stops, 0, func(_ int, s Stopped) { equal(t, "a stop's error", s.Err, nil) })
	w.settle()

	h.cut = true
	w.run(adriftAfter)
	h.Allocate(w.now, w.other, flood[:besideOthers], func(int, api.Answer) {})
	w.run(TickEvery)
	equal(t, "it must wait, and not be answered, without the ledger", h.MustWait(w.now, "other", 1), false)
}

package broker

import (
	"fmt"
	"testing"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/grant"
)

func watch(w *world, h *host) (watcher *Watcher, wakes *int) {
	wakes = new(int)
	watcher, err := h.Watch("default", func() { *wakes++ })
	if err != nil {
		w.t.Fatal(err)
	}
	return watcher, wakes
}

func next(h *host, w *Watcher, limit int) api.Feed {
	feed, _, _ := h.Next(w, limit)
	return feed
}

func TestFeedStartsWholeThenCoalescesWithShrinksFirst(t *testing.T) {
	w := newWorld(t, 1)
	grower, shrinker := w.connect(0, hello("grower")), w.connect(0, hello("shrinker"))
	h := grower.host
	watcher, wakes := watch(w, h)
	first := next(h, watcher, 10)
	equal(t, "grants", len(first.Grants), 2)
	equal(t, "brokers", len(first.Brokers), 1)

	for i := range 5 {
		grower.offers(cores(20 + float64(i)))
		shrinker.offers(cores(10 - float64(i)))
	}
	equal(t, "wakes", *wakes, 2)
	equal(t, "the first", next(h, watcher, 1).Grants[0], shrinker.grant())
	rest := next(h, watcher, 10)
	equal(t, "the rest", len(rest.Grants)+len(rest.Brokers), 1)
	equal(t, "target", rest.Grants[0].Target, cores(24))
}

func TestFeedBeatsButCarriesNoRenewals(t *testing.T) {
	w := newWorld(t, 1)
	h := w.connect(0, hello("n")).host
	watcher, wakes := watch(w, h)
	last := next(h, watcher, 10)
	for second := range 5 {
		w.run(time.Second)
		feed := next(h, watcher, 10)
		equal(t, "wakes", *wakes, second+2)
		equal(t, "grants", len(feed.Grants), 0)
		equal(t, "a newer stamp", feed.Stamp.At > last.Stamp.At, true)
		last = feed
	}
}

func TestFeedClosesALapsedGrantAndAnEndedLink(t *testing.T) {
	w := newWorld(t, 1)
	n := w.connect(0, hello("n"))
	watcher, _ := watch(w, n.host)
	next(n.host, watcher, 10)
	w.dead = true
	w.run(25 * time.Second)
	equal(t, "lapsed", next(n.host, watcher, 10).Grants[0].Target, cores(0))
	lent := func() grant.Resources {
		totals := n.host.Status(w.now).Pools[0].Totals
		return totals.Target.Max(totals.Amount)
	}
	equal(t, "lent while lapsed", lent(), cores(0))
	w.dead = false
	w.run(3 * time.Second)
	equal(t, "renewed", next(n.host, watcher, 10).Grants[0].Target, cores(16))
	equal(t, "lent again", lent(), cores(16))
	n.host.Closed(w.now, n.link)
	equal(t, "gone", next(n.host, watcher, 10).Gone[0], api.Gone{Node: "n", Epoch: n.epoch})
}

func TestStuckWatcherIsBoundedAndDelaysNobody(t *testing.T) {
	w := newWorld(t, 1)
	h := w.hosts[0]
	stuck, _ := watch(w, h)
	live, _ := watch(w, h)
	for i := range maxGone + 2 {
		n := w.connect(0, hello(fmt.Sprint(i)))
		h.Closed(w.now, n.link)
		if len(next(h, live, 10).Gone) == 0 {
			t.Fatalf("the live watcher missed link %d", i)
		}
	}
	_, _, err := h.Next(stuck, 10)
	equal(t, "the stuck one", err, ErrTooSlow)
	for range MaxWatchers - 1 {
		watch(w, h)
	}
	_, err = h.Watch("default", func() {})
	equal(t, "one too many", err, ErrTooManyWatchers)
}

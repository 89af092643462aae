package broker

import (
	"testing"
	"time"

	"sublet.example/sublet/api/apipb"
)

func TestAFeedAnnouncesWindowsAtFirstAndWhenTheyChange(t *testing.T) {
	w := newWorld(t, 1)
	n := w.connect(0, hello("n"))
	watcher, _ := watch(w, n.host)
	first, err := apipb.FeedFrom(apipb.FeedTo(next(n.host, watcher, 10)))
	equal(t, "the first message has a calendar", err == nil && first.Calendar != nil, true)
	equal(t, "the capacity", first.Grants[0].Capacity, n.hello.Capacity)

	w.setPolicy(`pools: [{name: default, calendar: [{from: "07:05", until: "07:06", zone: UTC, cap: {cpu: 25%, memory: 4Gi}}]}]`)
	coming := next(n.host, watcher, 10).Calendar.Windows[0]
	equal(t, "its start", coming.From, monday.Add(5*time.Minute).Unix())
	equal(t, "over the wire", apipb.WindowFrom(apipb.WindowTo(coming)), coming)
	w.run(time.Minute)
	equal(t, "it is repeated", next(n.host, watcher, 10).Calendar != nil, false)
	w.run(4 * time.Minute)
	equal(t, "once it has begun", next(n.host, watcher, 10).Calendar.Windows[0].From, 0)
	equal(t, "its cap", coming.Cap.On(n.hello.Capacity), n.terms.Target)
	w.setPolicy("")
	equal(t, "once it is lifted", len(next(n.host, watcher, 10).Calendar.Windows), 0)
}

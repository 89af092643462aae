package broker

import (
	"slices"
	"testing"
	"time"

	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/service"
)

func (n *node) sees(name string, record service.Record) service.Record {
	r := listOf(name)
	r.Services[0].Record = record
	n.report(r)
	for _, o := range slices.Backward(n.orders) {
		if o.Briefed && len(o.Briefs) > 0 {
			return o.Briefs[0].Record
		} else if o.Briefed {
			break
		}
	}
	return service.Record{}
}

func TestOneReplicasSurgeReachesTheOthersOnlyWhereSurgesAreLearned(t *testing.T) {
	w := newWorld(t, 2)
	a, b, far := w.serving(0, hello("a"), "shop"), w.serving(0, hello("b"), "shop"), w.serving(1, hello("c"), "shop")
	surge := service.Record{Growth: 1e9, Watched: time.Hour}
	a.sees("shop", surge)
	equal(t, "by default", b.sees("shop", service.Record{}), service.Record{})
	equal(t, "it has records", w.hosts[0].Learns(), false)

	w.setPolicy("pools: [{name: default, worst_surge: learned}]")
	a.sees("shop", surge)
	equal(t, "with the same broker", b.sees("shop", service.Record{Growth: 5}), surge)
	equal(t, "the pool learns", slices.ContainsFunc(b.orders, func(o link.Order) bool { return o.PoolLearns }), true)
	w.hosts[1].Learn(w.now, w.hosts[0].Records(w.now))
	equal(t, "with another", far.sees("shop", service.Record{}), surge)

	w.setPolicy("pools: [{name: default, worst_surge: learned}]\nservices: [{name: shop, worst_surge: any}]")
	equal(t, "once it opts out", b.sees("shop", service.Record{}), service.Record{})
}

func TestTheRecordOfAShortJobIsForgotten(t *testing.T) {
	w := newWorld(t, 1)
	h := w.hosts[0]
	h.Learn(w.now, map[string]service.Record{"job": {Watched: time.Minute}, "shop": {Watched: time.Hour}})
	w.run(4 * time.Minute)
	h.Learn(w.now, map[string]service.Record{"job": {Watched: time.Minute, Away: 4 * time.Minute}}) // From a broker that has yet to forget it.
	_, kept := h.Records(w.now)["shop"]
	equal(t, "only the service is left", kept && len(h.Records(w.now)) == 1, true)
}

package broker

import (
	"fmt"
	"strings"
	"testing"

	"sublet.example/sublet/api"
	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/link"
)

func fleet(t testing.TB, nodes int) *world {
	w := newWorld(t, 1)
	for i := range nodes {
		w.connect(0, hello(fmt.Sprint("node-", i)))
	}
	return w
}

func beat(n *node) {
	n.send(link.Report{Beat: true})
	n.host.Flush(n.w.now)
}

func TestRenewalAllocatesNothing(t *testing.T) {
	n := fleet(t, 1).nodes[0]
	equal(t, "allocations", testing.AllocsPerRun(100, func() { beat(n) }), 0)
}

func BenchmarkRenewal(b *testing.B) {
	nodes := fleet(b, 7000).nodes
	for i := 0; b.Loop(); i++ {
		beat(nodes[i*31%len(nodes)])
	}
}

func BenchmarkShrinkToFeed(b *testing.B) {
	w := fleet(b, 7000)
	watcher, _ := watch(w, w.hosts[0])
	for i := 0; b.Loop(); i++ {
		n := w.nodes[i*31%len(w.nodes)]
		n.falls++
		beat(n)
		if i%100 == 0 {
			next(n.host, watcher, 1000)
		}
	}
}

// One operation is a container's whole life in broker and ledger, with a spec of 1 KiB, in calls of 100.
func BenchmarkContainer(b *testing.B) {
	w := fleet(b, 7000)
	h, requests, nodes := w.hosts[0], make([]api.Request, 100), make([]*node, 100)
	spec := &container.Spec{Command: []string{strings.Repeat("x", 1000)}, Request: cores(1)}
	b.ResetTimer()
	for done := 0; done < b.N; done += len(requests) {
		cursor := w.ledger.EndsHead("default")
		for i := range requests {
			n := w.nodes[(done+i)*31%len(w.nodes)]
			id := container.ID(fmt.Sprint("task-", done+i))
			nodes[i], requests[i] = n, api.Request{ID: id, Node: n.hello.Node, Version: n.terms.Version, Spec: spec, Cursor: cursor}
		}
		h.Allocate(w.now, w.session, requests, func(_ int, a api.Answer) { equal(b, "outcome", a.Outcome, api.Acknowledged) })
		w.settle()
		for i, n := range nodes {
			id := requests[i].ID
			n.starts, n.settled = n.starts[:0], n.settled[:0]
			n.send(link.Report{Answers: []link.Answer{{ID: id}}, Ends: []link.Ended{{ID: id}}})
		}
		_ = h.Heartbeat(w.now, api.Heartbeat{Session: w.session, Echo: w.ledger.Now(), Confirm: cursor})
		h.tick(w.now)
		h.expireCalls(w.now)
		w.settle()
	}
}

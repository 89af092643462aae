package queue

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/client/session"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/batch/queue/queuetest"
	"sublet.example/sublet/mono"
)

// eager is a session's Net whose one broker acknowledges every request.
type eager struct {
	session.Net
	opening, line, follow session.Tag
	answers               []api.Answer
	running               map[string][]container.ID
}

func (e *eager) Open(tag session.Tag, _ string, _ api.Open)       { e.opening = tag }
func (e *eager) Connect(tag session.Tag, _ string, _ api.Session) { e.line = tag }
func (e *eager) Follow(tag session.Tag, _ string, _ grant.Cursor) { e.follow = tag }
func (e *eager) Heartbeat(string, api.Heartbeat)                  {}

func (e *eager) Allocate(_ session.Tag, requests []api.Request) {
	for _, r := range requests {
		e.answers = append(e.answers, api.Answer{ID: r.ID, Node: r.Node, Outcome: api.Acknowledged})
		e.running[r.Node] = append(e.running[r.Node], r.ID)
	}
}

// BenchmarkSurge times what a scheduler does under its lock while 30,000 of 100,000 full nodes shrink seven times, and
// kill a container each time.
func BenchmarkSurge(b *testing.B) {
	const nodes, surging, each, falls, message = 100_000, 30_000, 11, 7, 500
	var inFeeds, inEnds time.Duration
	for b.Loop() {
		net, core, now := &eager{running: map[string][]container.ID{}}, NewCore("q", nil), mono.Time(time.Hour)
		link, spec := session.New(session.Config{Pool: "p", Seeds: []string{"a"}}, net, core), queuetest.JobSpec()
		core.Attach(link)
		for i := range nodes * (each + 2) {
			core.Submit(now, "", Submission{Spec: spec(i)})
		}
		core.Saved(now, core.Unsaved(Changes{}))
		link.Step(now)
		link.Opened(now, net.opening, &api.Opened{Session: api.Session{Cluster: cluster, Pool: "p", Number: 1}, Brokers: []api.Broker{{Address: "a"}}})
		link.Step(now)
		grantAfter := func(node, fall int) grant.Grant {
			version := grant.Version{Cluster: cluster, Epoch: 1, Counter: uint64(1 + fall)}
			return grant.Grant{Node: fmt.Sprint("node-", node), Version: version, Target: queuetest.Cores(each - fall), Amount: queuetest.Cores(each - fall)}
		}
		for node := range nodes {
			link.Feed(now, net.line, &api.Feed{Grants: []grant.Grant{grantAfter(node, 0)}})
		}
		now = now.Add(session.Tick)
		for link.Step(now); len(net.answers)+len(core.wanted) > 0; link.Step(now) {
			for _, wanted := range core.Wanted() {
				core.Loaded(wanted.Task, spec(0))
			}
			link.Answers(now, net.line, net.answers)
			net.answers = nil
			core.Saved(now, core.Unsaved(Changes{})) // Placement stops at a full change.
		}
		saved := core.Unsaved(Changes{})
		runtime.GC()
		rng, read := rand.New(rand.NewPCG(1, 2)), grant.Cursor{Cluster: cluster}
		for fall := 1; fall <= falls; fall++ {
			for some := range slices.Chunk(rng.Perm(surging), message) {
				var feed api.Feed
				var ends api.Ends
				for _, node := range some {
					g := grantAfter(node, fall)
					id := container.ID(strings.Clone(string(net.running[g.Node][fall])))
					feed.Grants = append(feed.Grants, g)
					ends.Records = append(ends.Records, container.Record{ID: id, Node: g.Node, State: container.Ended, End: container.End{Reason: container.ReclaimedMemory}})
				}
				read.Seq += message
				ends.Cursor = read
				began := time.Now()
				link.Feed(now, net.line, &feed)
				fed := time.Now()
				link.Ends(now, net.follow, &ends)
				inFeeds, inEnds = inFeeds+fed.Sub(began), inEnds+time.Since(fed)
			}
			saved = core.Unsaved(saved)
		}
		if kills := core.Counts().Kills; kills != surging*falls {
			b.Fatalf("%d kills were seen", kills)
		}
	}
	b.ReportMetric(float64(inFeeds)/float64(b.N*surging*falls), "ns/grant")
	b.ReportMetric(float64(inEnds)/float64(b.N*surging*falls), "ns/end")
	b.ReportMetric(0, "ns/op")
}

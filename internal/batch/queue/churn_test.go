package queue

import (
	"fmt"
	"testing"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/client/session"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/batch/queue/queuetest"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

// BenchmarkMillionTaskJob times all that a scheduler does under its lock to start and end each task of the largest job, on 2,000 nodes.
func BenchmarkMillionTaskJob(b *testing.B) {
	b.Run("plain", func(b *testing.B) { runMillion(b, func(*pb.SubmitJobRequest) {}) })
	b.Run("capped", func(b *testing.B) { runMillion(b, func(m *pb.SubmitJobRequest) { m.MaxRunning = 10_000 }) })
	b.Run("due", func(b *testing.B) { runMillion(b, dueIn(time.Hour)) })
	b.Run("window", func(b *testing.B) { runMillion(b, limited(time.Minute), grant.Window{From: 1 << 32, Until: 1<<32 + 1}) })
}

func runMillion(b *testing.B, change func(*pb.SubmitJobRequest), windows ...grant.Window) {
	const nodes, each = 2000, 10
	var took time.Duration
	for b.Loop() {
		net, core, now := &eager{running: map[string][]container.ID{}}, NewCore("q", nil), mono.Time(time.Hour)
		link, m := session.New(session.Config{Pool: "p", Seeds: []string{"a"}}, net, core), queuetest.ArrayOf(MaxJobTasks)
		core.Attach(link)
		change(m)
		checked, saved := must(CheckJob(m)), Changes{}
		save := func() {
			core.Advance(now)
			saved = core.Unsaved(saved)
			core.Saved(now, saved)
		}
		for job := must(core.AdmitJob(now, checked, must(checked.Row("")), nil)); core.Busy(job); {
			save()
		}
		link.Step(now)
		link.Opened(now, net.opening, &api.Opened{Session: api.Session{Cluster: cluster, Pool: "p", Number: 1}, Brokers: []api.Broker{{Address: "a"}}})
		link.Step(now)
		link.Feed(now, net.line, &api.Feed{Calendar: &api.Calendar{Windows: windows}})
		for node := range nodes {
			version := grant.Version{Cluster: cluster, Epoch: 1, Counter: 1}
			link.Feed(now, net.line, &api.Feed{Grants: []grant.Grant{{Node: fmt.Sprint("node-", node), Level: grant.CurrentLevel, Version: version, Target: queuetest.Cores(each), Amount: queuetest.Cores(each)}}})
		}
		now = now.Add(session.Tick)
		ends, began := api.Ends{Cursor: grant.Cursor{Cluster: cluster}}, time.Now()
		for core.Unfinished() > 0 {
			link.Step(now)
			if len(net.answers) == 0 { // The pool, or the job, is full.
				ends.Cursor.Seq += uint64(len(ends.Records))
				link.Ends(now, net.follow, &ends)
				ends.Records = ends.Records[:0]
				clear(net.running)
			}
			for _, a := range net.answers {
				ends.Records = append(ends.Records, container.Record{ID: a.ID, Node: a.Node, State: container.Ended, End: container.End{Reason: container.Exited}})
			}
			link.Answers(now, net.line, net.answers)
			net.answers = net.answers[:0]
			save()
		}
		took += time.Since(began)
		if done := core.Counts().ByState[Succeeded]; done != MaxJobTasks {
			b.Fatalf("%d succeeded", done)
		}
	}
	b.ReportMetric(float64(took)/float64(b.N*MaxJobTasks), "ns/task")
	b.ReportMetric(0, "ns/op")
}

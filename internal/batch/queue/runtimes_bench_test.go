package queue

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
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

// BenchmarkRunTimes plays 8 hours of a backlog on 40 steady nodes of 16 cores, whose tasks' times vary, with and without each use
// of run times. In the sale, the pool lends nothing for the sixth hour. See journal/designs/known-run-times.md.
func BenchmarkRunTimes(b *testing.B) {
	for _, declared := range []bool{false, true} {
		for _, use := range []string{"plain", "backfill", "unseen-sale", "sale"} {
			b.Run(fmt.Sprintf("declared=%v/%s", declared, use), func(b *testing.B) {
				var sum played
				var seeds float64
				for b.Loop() { // Each turn has another seed.
					sum.play(use, declared, rand.New(rand.NewPCG(uint64(seeds), 6)))
					seeds++
				}
				slices.Sort(sum.waits)
				b.ReportMetric(sum.finished/seeds/(playedNodes*playedCores*playedFor.Seconds()), "finished")
				b.ReportMetric(sum.lost/seeds/3600, "lost-core-hours")
				b.ReportMetric(sum.kills/seeds, "kills")
				b.ReportMetric(sum.delay/float64(len(sum.waits)), "large-delay-mean-s")
				b.ReportMetric(sum.waits[len(sum.waits)/2], "large-wait-p50-s")
				b.ReportMetric(sum.waits[len(sum.waits)*95/100], "large-wait-p95-s")
				b.ReportMetric(0, "ns/op")
			})
		}
	}
}

const playedNodes, playedCores, largeCores, playedFor = 40, 16, 12, 8 * time.Hour

type played struct {
	finished, lost, kills float64
	delay                 float64 // Seconds for which only backfilled tasks kept a large one from its node.
	waits                 []float64
}

// playedKind is jobs of one name. Their tasks' times are log-normal, and a declared deadline is three times the median.
type playedKind struct {
	name         string
	cores, tasks int
	median       time.Duration
	every        time.Duration
	priority     int32
}

var playedKinds = []playedKind{
	{"long", 2, 40, 40 * time.Minute, 10 * time.Minute, 0},
	{"short", 1, 1500, 30 * time.Second, 2 * time.Minute, 0},
	{"large", largeCores, 4, 5 * time.Minute, 10 * time.Minute, 1},
}

type playedRun struct {
	container.Record
	from, until mono.Time
}

func (p *played) play(use string, declared bool, rng *rand.Rand) {
	net, core, began := &eager{running: map[string][]container.ID{}}, NewCore("q", nil), mono.Time(time.Hour)
	link := session.New(session.Config{Pool: "p", Seeds: []string{"a"}}, net, core)
	if core.Attach(link); use == "plain" {
		core.placer.Backfill = nil
	}
	link.Step(began)
	link.Opened(began, net.opening, &api.Opened{Session: api.Session{Cluster: cluster, Pool: "p", Number: 1}, Brokers: []api.Broker{{Address: "a"}}})
	link.Step(began)
	var runs []playedRun
	kinds, ends := map[TaskID]*playedKind{}, api.Ends{Cursor: grant.Cursor{Cluster: cluster}}
	for at := time.Duration(0); at < playedFor; at += time.Second {
		now := began.Add(at)
		feed, closed := playedFeed(use, at)
		link.Feed(now, net.line, feed)
		for i := range playedKinds {
			if k := &playedKinds[i]; at%k.every == 0 {
				kinds[k.submit(now, core, declared)] = k
			}
		}
		ends.Records = nil
		runs = slices.DeleteFunc(runs, func(r playedRun) bool {
			switch work := now.Sub(r.from).Seconds() * r.Request.CPU.Cores(); {
			case now >= r.until:
				p.finished, r.End.Reason = p.finished+work, container.Exited
			case closed:
				p.lost, p.kills, r.End.Reason = p.lost+work, p.kills+1, container.Drained
			default:
				return false
			}
			ends.Records = append(ends.Records, r.Record)
			return true
		})
		ends.Cursor.Seq += uint64(len(ends.Records))
		link.Ends(now, net.follow, &ends)
		core.Advance(now)
		core.Saved(now, core.Unsaved(Changes{}))
		link.Step(now)
		for _, a := range net.answers {
			t := core.taskOf(a.ID)
			k := kinds[t.job.ID]
			took := time.Duration(float64(k.median) * min(2.9, math.Exp(0.3*rng.NormFloat64())))
			runs = append(runs, playedRun{container.Record{ID: a.ID, Node: a.Node, Request: t.shape.Request, State: container.Ended}, now, now.Add(took)})
			if k.priority > 0 && t.Kills == 0 {
				p.waits = append(p.waits, core.wall(now).sub(t.job.Submitted).Seconds())
			}
		}
		link.Answers(now, net.line, net.answers)
		net.answers = nil
		for _, n := range link.Nodes() {
			p.delay += float64(oneIf(core.placer.Claimed(n.Index) && onlyBackfillIsInTheWay(*core.homeOn(n))))
		}
	}
}

func onlyBackfillIsInTheWay(tasks residents) bool {
	free := queuetest.Cores(playedCores)
	for _, t := range tasks {
		if !t.passed {
			free = free.Sub(t.shape.Request)
		}
	}
	return queuetest.Cores(largeCores).Fits(free)
}

func (k *playedKind) submit(now mono.Time, core *Core, declared bool) TaskID {
	m := queuetest.ArrayOf(uint32(k.tasks))
	all(wide(k.cores), func(m *pb.SubmitJobRequest) {
		m.Name, m.Spec.Priority, m.Spec.Labels[container.KindLabel] = k.name, k.priority, k.name
	})(m)
	if declared {
		limited(3 * k.median)(m)
	}
	checked := must(CheckJob(m))
	return must(core.AdmitJob(now, checked, must(checked.Row("")), nil))
}

// playedFeed returns the brokers' message at some time, and whether the pool is closed then.
func playedFeed(use string, at time.Duration) (*api.Feed, bool) {
	const from, until = 5 * time.Hour, 6 * time.Hour
	feed, sale := &api.Feed{Stamp: api.Stamp{At: at}, Calendar: new(api.Calendar)}, use == "sale" || use == "unseen-sale"
	closed := sale && at >= from && at < until
	if use == "sale" && at < from {
		feed.Calendar.Windows = []grant.Window{{From: int64((time.Hour + from).Seconds()), Until: int64((time.Hour + until).Seconds())}}
	}
	for node := 0; node < playedNodes && (at == 0 || sale && (at == from || at == until)); node++ {
		lent, version := queuetest.Cores(playedCores*oneIf(!closed)), grant.Version{Cluster: cluster, Epoch: 1, Counter: 1 + uint64(at)}
		feed.Grants = append(feed.Grants, grant.Grant{Node: fmt.Sprint(node), Level: grant.CurrentLevel, Version: version, Target: lent, Amount: queuetest.Cores(playedCores)})
	}
	return feed, closed
}

package bench

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/internal/batch/queue"
	"sublet.example/sublet/internal/batch/queue/server"
	"sublet.example/sublet/internal/lab/scenario"
	"sublet.example/sublet/internal/pki"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

const (
	maxTeams = 1000
	// teamSkew is the exponent of Zipf's law. Of 40 teams, the three busiest then submit about two thirds of the work.
	teamSkew = 1.5
	// jobShare of the calls submit a job. The rest submit single tasks, each with a whole spec.
	jobShare = 0.75
	// A call has up to largestCall tasks, and each order of magnitude is as likely.
	largestCall = 4096
	callsAtOnce = 64
)

// submitAsTeams is submit for many teams that call at once. Each has its own environment.
func (a *assignment) submitAsTeams(ctx context.Context, s *scenario.Scenario, batch *server.Scheduler, tap *schedulerTap) error {
	if !a.reach(ctx, 0) {
		return nil
	}
	source, random := scenario.NewSource(s), rand.New(rand.NewPCG(s.Seed, 0))
	teams := rand.NewZipf(random, teamSkew, 1, uint64(a.Teams-1))
	var submitting atomic.Int64
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(callsAtOnce)
	for sleep(ctx, 5*submitEvery) == nil {
		due := source.Due(a.now(), batch.Counts().ByState[queue.Queued]+int(submitting.Load()))
		submitting.Add(int64(len(due)))
		slices.SortStableFunc(due, func(a, b scenario.Task) int { return cmp.Compare(a.Line, b.Line) })
		for len(due) > 0 {
			tasks := due[:min(len(due), int(math.Pow(largestCall, random.Float64())))]
			if other := slices.IndexFunc(tasks, func(t scenario.Task) bool { return t.Line != tasks[0].Line }); other >= 0 {
				tasks = tasks[:other]
			}
			due = due[len(tasks):]
			who, call := pki.Identity{Role: pki.Submitter, Name: fmt.Sprint("team-", teams.Uint64())}, submitSingly
			if random.Float64() < jobShare {
				call = submitJob
			}
			calls.Go(func() error {
				defer submitting.Add(-int64(len(tasks)))
				env := maps.Clone(tasks[0].Spec.Env)
				env["ACCESS_TOKEN"] += who.Name
				for _, t := range tasks {
					t.Spec.Env = env
				}
				first, err := call(ctx, batch, who, tasks)
				if ctx.Err() != nil {
					return nil // The run is over, or another call has failed.
				}
				for i := 0; i < len(tasks) && err == nil; i++ {
					tasks[i].Number = uint64(first) - 1 + uint64(i)
					tap.Due(&tasks[i])
				}
				return err
			})
		}
	}
	return calls.Wait()
}

func submitSingly(ctx context.Context, batch *server.Scheduler, who pki.Identity, tasks []scenario.Task) (queue.TaskID, error) {
	ids, err := batch.Submit(ctx, who, apipb.Each(tasks, func(t scenario.Task) queue.Submission {
		return queue.Submission{Spec: t.Spec, DiscardOutput: true}
	}))
	if err != nil {
		return 0, err
	}
	return ids[0], nil
}

func submitJob(ctx context.Context, batch *server.Scheduler, who pki.Identity, tasks []scenario.Task) (queue.TaskID, error) {
	shared := *tasks[0].Spec
	shared.Args = nil
	job, err := batch.SubmitJob(ctx, who, &pb.SubmitJobRequest{
		Spec: apipb.SpecTo(&shared), Tasks: apipb.Each(tasks, func(t scenario.Task) *pb.JobTask { return &pb.JobTask{Args: t.Spec.Args} }),
	})
	return queue.TaskID(job.GetId()), err
}

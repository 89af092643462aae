package bench

import (
	"context"
	"errors"
	"net"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"sublet.example/sublet/api"
	"sublet.example/sublet/client"
	"sublet.example/sublet/client/session"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/history"
	"sublet.example/sublet/internal/policy"
	"sublet.example/sublet/internal/scenario"
	"sublet.example/sublet/internal/scheduler"
	"sublet.example/sublet/mono"
)

const (
	pool = policy.DefaultPool
	// submitEvery is how often arrivals are queued, and a backlog is topped up.
	submitEvery = 10 * time.Millisecond
	submitBatch = 5000
)

// runScheduler is one life of the batch scheduler, with the scenario's tasks, the probes and the taps round it.
func (a *assignment) runScheduler(ctx context.Context) (err error) {
	s, err := a.Source.load()
	if err != nil {
		return err
	}
	record, err := a.openRecord()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, record.Close()) }()
	tap := &schedulerTap{origin: a.origin, tap: history.NewSchedulerTap(record, a.Run), record: record}
	options := scheduler.Options{
		Dir: a.Dir, Observer: tap, Logger: a.log,
		Client: client.Options{Pool: pool, Brokers: a.Plan.Brokers(), TLS: a.credentials.ClientTLS(), Dial: a.gate.Dial},
	}
	if a.Serve {
		options.ServerTLS = a.credentials.ServerTLS()
		if options.Listener, err = net.Listen("tcp", a.Plan.address(centre, 0)); err != nil {
			return err
		}
	}
	batch, err := scheduler.New(options)
	if err != nil {
		return err
	}
	batch.SetPaused(a.now() >= s.Duration)
	defer time.AfterFunc(s.Duration-a.now(), func() { batch.SetPaused(true) }).Stop()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return batch.Run(ctx) })
	group.Go(func() error { return a.submit(ctx, s, batch, tap.tap) })
	group.Go(func() error { return a.probe(ctx, s, batch) })
	group.Go(func() error { return a.show(ctx, record, func() glance { return glanceAt(batch) }) })
	return group.Wait()
}

// submit queues the scenario's tasks as they arrive. After a restart it passes over those that the queue has stored.
func (a *assignment) submit(ctx context.Context, s *scenario.Scenario, batch *scheduler.Scheduler, tap *history.SchedulerTap) error {
	if !a.reach(ctx, 0) {
		return nil
	}
	source, stored := scenario.NewSource(s), batch.Counts().Submitted
	return every(ctx, submitEvery, func() error {
		due := slices.DeleteFunc(source.Due(a.now(), batch.Counts().ByState[scheduler.Queued]), func(t scenario.Task) bool { return t.Number < stored })
		for tasks := range slices.Chunk(due, submitBatch) {
			submissions := make([]scheduler.Submission, len(tasks))
			for i, t := range tasks {
				if submissions[i].Spec = t.Spec; a.Real != nil {
					submissions[i].Spec = a.Real.Task(t.Spec)
				}
				tap.Arrived(t.Arrived, taskName(scheduler.TaskID(t.Number+1)), t.Spec.Request)
			}
			if _, err := batch.Submit(ctx, submissions); err != nil && ctx.Err() == nil {
				return err
			}
		}
		return nil
	})
}

func taskName(id scheduler.TaskID) string { return strconv.FormatUint(uint64(id), 10) }

func glanceAt(batch *scheduler.Scheduler) glance {
	states := batch.Counts().ByState
	g := glance{Queued: states[scheduler.Queued], Unfinished: states[scheduler.Starting] + states[scheduler.Running]}
	batch.Do(func(_ mono.Time, core *session.Core) {
		if !core.CaughtUp() {
			g.Unfinished++ // It can't know yet.
		}
		for _, node := range core.Nodes() {
			g.Lent = g.Lent.Add(node.Grant.Target)
		}
	})
	return g
}

// schedulerTap records what the scheduler sends and receives.
type schedulerTap struct {
	scheduler.Unobserved
	origin mono.Time
	tap    *history.SchedulerTap
	record record
}

func (t *schedulerTap) Opened(now mono.Time, opened *api.Opened) {
	t.tap.Forgot(now.Sub(t.origin))
	for i := range opened.Unfinished {
		t.Record(now, &opened.Unfinished[i])
	}
}

func (t *schedulerTap) Requested(now mono.Time, r *api.Request) {
	if _, task := scheduler.TaskOf(r.ID); task != 0 {
		t.tap.Requested(now.Sub(t.origin), taskName(task), r)
	} else {
		t.tap.Probed(now.Sub(t.origin), r)
	}
}

func (t *schedulerTap) Answered(now mono.Time, a *api.Answer)     { t.tap.Answered(now.Sub(t.origin), a) }
func (t *schedulerTap) Record(now mono.Time, r *container.Record) { t.tap.Record(now.Sub(t.origin), r) }
func (t *schedulerTap) Held(now mono.Time, g *grant.Grant)        { t.tap.Held(now.Sub(t.origin), g) }

// Flush makes the record survive a SIGKILL. An error stays, and the next flush by the clock returns it.
func (t *schedulerTap) Flush() { _ = t.record.Flush() }

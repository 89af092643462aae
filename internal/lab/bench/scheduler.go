package bench

import (
	"context"
	"encoding/hex"
	"errors"
	"net"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"sublet.example/sublet/client"
	"sublet.example/sublet/client/session"
	"sublet.example/sublet/internal/base/gctune"
	"sublet.example/sublet/internal/batch/queue"
	"sublet.example/sublet/internal/batch/queue/server"
	"sublet.example/sublet/internal/batch/queue/store"
	"sublet.example/sublet/internal/broker/policy"
	"sublet.example/sublet/internal/lab/judge/history"
	"sublet.example/sublet/internal/lab/judge/history/schedtap"
	"sublet.example/sublet/internal/lab/scenario"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/mono"
)

const (
	pool = policy.DefaultPool
	// submitEvery is how often arrivals are queued, and a backlog is topped up.
	submitEvery = 10 * time.Millisecond
	// submitBatch is what one call may hold. Calls go one at a time, to keep the tasks' numbers, and each waits for a save.
	submitBatch = 25_000
)

// runScheduler is one life of the batch scheduler, with the scenario's tasks, the probes and the taps around it.
func (a *assignment) runScheduler(ctx context.Context) (err error) {
	gctune.CollectSeldom()
	s, err := a.Source.load()
	if err != nil {
		return err
	}
	record, err := a.openRecord()
	if err != nil {
		return err
	}
	mayBeKilled := a.Serve || slices.ContainsFunc(s.Faults, func(f scenario.Fault) bool { return f.Target == scenario.Scheduler })
	if !mayBeKilled {
		record = &deferredRecord{record: record}
	}
	defer func() { err = errors.Join(err, record.Close()) }()
	// The core's reading is from the start of what may be a long batch. Go's own clock costs no system call.
	origin := time.Now().Add(-a.now())
	at := func(mono.Time) time.Duration { return time.Since(origin) }
	source := scenario.NewSource(s)
	tap := &schedulerTap{schedtap.Observer{Tap: history.NewSchedulerTap(record, a.Run), At: at, Waiting: source.Waiting()}, record, mayBeKilled}
	options := server.Options{
		Dir: a.Dir, Observer: tap, Logger: a.log, CountFromOne: true, CommitDelay: a.ZoneRoundTrip,
		Client: client.Options{Pool: pool, Brokers: a.Plan.Brokers(), TLS: a.credentials.ClientTLS(), Dial: a.dialAcrossZones()},
	}
	if a.Serve {
		key, err := store.ParseKey(hex.AppendEncode(nil, a.SecretsKey[:]))
		if err != nil {
			return err
		}
		options.Credentials, options.SecretsKeys.Keys = a.credentials, []store.Key{key}
		if options.Listener, err = net.Listen("tcp", a.Plan.address(centre, 0)); err != nil {
			return err
		}
	}
	batch, err := server.New(options)
	if err != nil {
		return err
	}
	batch.SetPaused(a.now() >= s.Duration)
	defer time.AfterFunc(s.Duration-a.now(), func() { batch.SetPaused(true) }).Stop()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return batch.Run(ctx) })
	group.Go(func() error {
		if a.Teams > 0 {
			return a.submitAsTeams(ctx, s, batch, tap)
		}
		return a.submit(ctx, source, batch, tap)
	})
	group.Go(func() error { return a.probe(ctx, s, batch) })
	group.Go(func() error { return a.show(ctx, record, func() glance { return glanceAt(batch) }) })
	return group.Wait()
}

// submit queues the scenario's tasks as they arrive. After a restart it passes over those that the queue has stored.
func (a *assignment) submit(ctx context.Context, source *scenario.Source, batch *server.Scheduler, tap *schedulerTap) error {
	if !a.reach(ctx, 0) {
		return nil
	}
	stored := batch.Counts().Submitted
	return every(ctx, submitEvery, func() error {
		due := slices.DeleteFunc(source.Due(a.now(), batch.Counts().ByState[queue.Queued]), func(t scenario.Task) bool { return t.Number < stored })
		for tasks := range slices.Chunk(due, submitBatch) {
			submissions := make([]queue.Submission, len(tasks))
			for i, t := range tasks {
				if submissions[i].Spec = t.Spec; a.Tasks != nil {
					submissions[i].Spec = a.Tasks.Task(t.Spec)
				}
				submissions[i].DiscardOutput = true
				tap.Due(&tasks[i])
			}
			if _, err := batch.Submit(ctx, pki.Identity{}, submissions); err != nil && ctx.Err() == nil {
				return err
			}
		}
		return nil
	})
}

func glanceAt(batch *server.Scheduler) glance {
	states := batch.Counts().ByState
	g := glance{Queued: states[queue.Queued], Unfinished: states[queue.Starting] + states[queue.Running]}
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
	schedtap.Observer
	record      record
	mayBeKilled bool
}

// Flush makes the record survive a SIGKILL. An error stays, and the next flush by the clock returns it.
func (t *schedulerTap) Flush() {
	if t.mayBeKilled {
		_ = t.record.Flush()
	}
}

//go:build linux

package driver

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"connectrpc.com/connect"

	"sublet.example/sublet/api/ticket"
	"sublet.example/sublet/internal/lab/audit/record"
	"sublet.example/sublet/internal/pki"
	queuev1 "sublet.example/sublet/proto/sublet/scheduler/v1"
	"sublet.example/sublet/proto/sublet/scheduler/v1/schedulerv1connect"
	v1 "sublet.example/sublet/proto/sublet/v1"
)

type queue struct {
	schedulerv1connect.QueueServiceClient
	name string
}

// Submitter is a user of Sublet's own scheduler. It sends every call to the scheduler and its standby alike, so that one
// which has lost its pool has the chance to acknowledge something.
type Submitter struct {
	settings Settings
	brokers  brokers
	queues   []queue
	log      *record.Log
	listed   map[uint64]record.Queued
}

// NewSubmitter returns a user of the schedulers, whose addresses are given by name.
func NewSubmitter(s Settings, schedulers map[string]string) (*Submitter, error) {
	all, err := dial(s.Certs, s.Brokers)
	if err != nil {
		return nil, err
	}
	client, err := newClient(s.Certs, pki.Scheduler)
	if err != nil {
		return nil, err
	}
	u := &Submitter{settings: s, brokers: all, listed: map[uint64]record.Queued{}}
	for name, address := range schedulers {
		u.queues = append(u.queues, queue{schedulerv1connect.NewQueueServiceClient(client, "https://"+address, connect.WithGRPC(), ticket.Option()), name})
	}
	u.log, err = record.Open(s.Records, "submitter")
	return u, err
}

// Run submits tasks until finish is closed. It then waits for them to end, cancels those that are left, and lists them all.
func (u *Submitter) Run(ctx context.Context, finish <-chan struct{}) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go u.brokers.recordEnds(ctx, u.log)

	load, stopLoad := context.WithCancel(ctx)
	var submitting, loops sync.WaitGroup
	tasks := deck{image: u.settings.Image, random: rand.New(rand.NewPCG(u.settings.Seed, 0)), prefix: idPrefix(u.log.Now()), longest: u.settings.Longest}
	loops.Go(func() {
		every(load, time.Second/time.Duration(u.settings.Rate), func() {
			task := tasks.draw()
			submitting.Go(func() { u.submit(ctx, task) })
		})
	})
	loops.Go(func() { every(load, time.Second, func() { u.list(load) }) })
	select {
	case <-finish:
	case <-ctx.Done():
	}
	stopLoad()
	loops.Wait()
	submitting.Wait()

	u.await(ctx, func(uint64) {})
	u.log.Add(record.Event{Phase: new(record.Settled)})
	u.await(ctx, func(number uint64) { u.cancel(ctx, number) })
	clear(u.listed)
	u.await(ctx, func(uint64) {})
	time.Sleep(2 * time.Second) // For the last ends.
	u.log.Add(record.Event{Phase: new(record.Finished)})
}

// recordEnds follows the pool's stream of ends, and confirms none.
func (all brokers) recordEnds(ctx context.Context, log *record.Log) {
	var cursor string
	every(ctx, tick, func() {
		all.readEnds(ctx, cursor, func(page *v1.ReadEndsResponse) { cursor = addEnds(log, cursor, page) })
	})
}

// submit sends a task until it is acknowledged, for up to a minute. It sends some again later, and cancels some.
func (u *Submitter) submit(ctx context.Context, task record.Task) {
	ctx, done := context.WithTimeout(ctx, time.Minute)
	defer done()
	every(ctx, 500*time.Millisecond, func() {
		submit := record.Submit{Task: task, Sent: u.log.Now()}
		u.log.Add(record.Event{Submit: &submit})
		q, wait := u.queues[rand.IntN(len(u.queues))], time.Second
		if rand.IntN(10) == 0 {
			wait = rand.N(2 * time.Millisecond)
		}
		call, cancel := context.WithTimeout(ctx, wait)
		defer cancel()
		reply, err := q.Submit(call, &queuev1.SubmitRequest{Tasks: []*queuev1.Submission{{Key: task.ID, Spec: specOf(task, u.settings.Records)}}})
		if err != nil {
			return
		}
		submit.Number, submit.By = reply.GetIds()[0], q.name
		u.log.Add(record.Event{Submit: &submit})
		switch roll := rand.IntN(20); {
		case roll == 0:
			time.Sleep(rand.N(time.Second))
			u.cancel(ctx, submit.Number)
		case roll < 4:
			time.Sleep(rand.N(10 * time.Second))
			return
		}
		done()
	})
}

func (u *Submitter) cancel(ctx context.Context, number uint64) {
	u.log.Add(record.Event{Cancel: &record.Cancel{Number: number}})
	for _, q := range u.queues {
		call, cancel := context.WithTimeout(ctx, time.Second)
		_, _ = q.Cancel(call, &queuev1.CancelRequest{Id: number}) // The lists show what came of it.
		cancel()
	}
}

// await lists the tasks until all are final, or until none has become so for a minute more than the longest takes.
func (u *Submitter) await(ctx context.Context, unfinished func(number uint64)) {
	ctx, done := context.WithCancel(ctx)
	defer done()
	fewest, since := math.MaxInt, time.Now()
	every(ctx, time.Second, func() {
		whole, left := u.list(ctx), 0
		for number, task := range u.listed {
			if !task.Final() {
				left++
				unfinished(number)
			}
		}
		if left < fewest {
			fewest, since = left, time.Now()
		}
		if whole && left == 0 || time.Since(since) > u.settings.Longest+time.Minute {
			done()
		}
	})
}

// list records each task that has changed, and reports whether a scheduler gave its whole list.
func (u *Submitter) list(ctx context.Context) (whole bool) {
	for _, q := range u.queues {
		whole = u.listOf(ctx, q) || whole
	}
	return whole
}

func (u *Submitter) listOf(ctx context.Context, q queue) bool {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	shown := map[uint64]record.Queued{}
	for request := (&queuev1.ListRequest{PageSize: 10000}); ; {
		reply, err := q.List(ctx, request)
		if err != nil {
			return false
		}
		for _, t := range reply.GetTasks() {
			task := record.Queued{Number: t.GetId(), Key: t.GetKey(), State: t.GetState().String(), Code: int(t.GetEnd().GetExitCode())}
			if shown[task.Number] = task; u.listed[task.Number] != task {
				u.listed[task.Number] = task
				u.log.Add(record.Event{Queued: &task})
			}
		}
		if request.From = reply.GetNext(); request.GetFrom() == 0 {
			u.listed = shown // A restored queue has forgotten some.
			return true
		}
	}
}

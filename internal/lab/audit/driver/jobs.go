//go:build linux

package driver

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	"sublet.example/sublet/api/ticket"
	"sublet.example/sublet/internal/lab/audit/record"
	"sublet.example/sublet/internal/pki"
	queuev1 "sublet.example/sublet/proto/sublet/scheduler/v1"
	"sublet.example/sublet/proto/sublet/scheduler/v1/schedulerv1connect"
	v1 "sublet.example/sublet/proto/sublet/v1"
	"sublet.example/sublet/proto/sublet/v1/subletv1connect"
)

const (
	// tasksAJob is about the mean.
	tasksAJob = 5
	// bulkTasks are enough for a scheduler to add and cancel them in several steps, between which it may fail.
	bulkTasks = 30_000
)

// desk is one scheduler, as a submitter calls it.
type desk struct {
	jobs  schedulerv1connect.JobServiceClient
	tasks schedulerv1connect.QueueServiceClient
	logs  subletv1connect.SchedulerServiceClient
}

type desks []desk

func dialDesks(certs string, schedulers map[string]string) (desks, error) {
	client, err := newClient(certs, pki.Scheduler)
	if err != nil {
		return nil, err
	}
	var all desks
	for _, address := range schedulers {
		url, grpc := "https://"+address, connect.WithGRPC()
		all = append(all, desk{schedulerv1connect.NewJobServiceClient(client, url, grpc, ticket.Option()),
			schedulerv1connect.NewQueueServiceClient(client, url, grpc, ticket.Option()), subletv1connect.NewSchedulerServiceClient(client, url, grpc)})
	}
	return all, nil
}

// insist tries a call on any scheduler until one gives a definite answer, for up to two minutes. It hangs up on some.
func (all desks) insist(ctx context.Context, call func(context.Context, desk) error) (err error) {
	ctx, done := context.WithTimeout(ctx, 2*time.Minute)
	defer done()
	err = ctx.Err()
	every(ctx, 100*time.Millisecond, func() {
		wait := patience
		if rand.IntN(10) == 0 {
			wait = rand.N(20 * time.Millisecond)
		}
		try, cancel := context.WithTimeout(ctx, wait)
		defer cancel()
		err = call(try, all[rand.IntN(len(all))])
		if err == nil || connect.IsWireError(err) &&
			!slices.Contains([]connect.Code{connect.CodeUnavailable, connect.CodeDeadlineExceeded, connect.CodeCanceled}, connect.CodeOf(err)) {
			done()
		}
	})
	return err
}

// JobUser submits jobs with a submitter's certificate, cancels some, and reads the results of all: once as each ends, and again
// when the faults are over.
type JobUser struct {
	settings         Settings
	brokers          brokers
	desks, strangers desks
	log              *record.Log

	mu           sync.Mutex
	acknowledged []record.Plan
}

// NewJobUser returns a user of the schedulers. The owner's and the stranger's are folders with two submitters' certificates.
func NewJobUser(s Settings, schedulers map[string]string, owner, stranger string) (u *JobUser, err error) {
	u = &JobUser{settings: s}
	if u.brokers, err = dial(s.Certs, s.Brokers); err != nil {
		return nil, err
	}
	if u.desks, err = dialDesks(owner, schedulers); err != nil {
		return nil, err
	}
	if u.strangers, err = dialDesks(stranger, schedulers); err != nil {
		return nil, err
	}
	u.log, err = record.Open(s.Records, "jobs")
	return u, err
}

// Run submits jobs until finish is closed. It then gives them time to end, cancels those that are left, and reads them all again.
func (u *JobUser) Run(ctx context.Context, finish <-chan struct{}) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go u.brokers.recordEnds(ctx, u.log)

	following, stop := context.WithCancel(ctx)
	defer stop()
	var jobs sync.WaitGroup
	tasks := deck{random: rand.New(rand.NewPCG(u.settings.Seed, 0)), prefix: idPrefix(u.log.Now()), longest: u.settings.Longest / 4}
	for tick := time.Tick(tasksAJob * time.Second / time.Duration(u.settings.Rate)); finish != nil; {
		select {
		case <-finish:
			finish = nil
		case <-tick:
			plan, task := u.draw(&tasks)
			jobs.Go(func() { u.follow(following, plan, task) })
		}
	}
	defer time.AfterFunc(u.settings.Longest+3*time.Minute, stop).Stop()
	jobs.Wait()
	u.log.Add(record.Event{Phase: new(record.Settled)})

	last, done := context.WithTimeout(ctx, 3*time.Minute)
	defer done()
	queue := make(chan record.Plan)
	for range 16 {
		jobs.Go(func() {
			for plan := range queue {
				if job, _, err := u.look(last, plan, map[uint64]record.Queued{}); err == nil && !job.Final() {
					u.cancel(last, plan)
				}
				u.collect(last, plan)
			}
		})
	}
	for _, plan := range u.acknowledged {
		queue <- plan
	}
	close(queue)
	jobs.Wait()
	time.Sleep(2 * time.Second) // For the last ends.
	u.log.Add(record.Event{Phase: new(record.Finished)})
}

func (u *JobUser) draw(tasks *deck) (record.Plan, record.Task) {
	task, random := tasks.draw(), tasks.random
	task.InJob, task.Code, task.Flaky = true, 0, []int{0, 0, 0, 0, 10, 40, 100}[random.IntN(7)]
	task.Request.Memory += 8 << 20 // For its files.
	plan := record.Plan{Key: task.ID, Form: []record.Form{record.Array, record.Lines, record.Own}[random.IntN(3)],
		Count: 1 + random.IntN(2*tasksAJob-1), Retries: random.IntN(3)}
	if tasks.count%20 == 0 {
		task.Request.CPU = 1_000_000
		return record.Plan{Key: task.ID, Form: record.Array, Count: bulkTasks, Bulk: true}, task
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, earlier := range u.acknowledged[max(0, len(u.acknowledged)-4):] {
		if random.IntN(8) == 0 {
			plan.After = append(plan.After, earlier.Number)
		}
	}
	return plan, task
}

func requestOf(plan record.Plan, task record.Task, records string) *queuev1.SubmitJobRequest {
	request := &queuev1.SubmitJobRequest{Key: plan.Key, Spec: specOf(task, records), Retries: uint32(plan.Retries), After: plan.After}
	request.Spec.Files = []*v1.File{{Path: record.CommonFile, Content: plan.Input(0).Common, Mode: 0o600}}
	request.Spec.SplitStderr, request.Spec.Outputs = true, []string{record.ResultFile}
	if plan.Form == record.Array {
		request.Array = uint32(plan.Count)
		return request
	}
	var lines strings.Builder
	for i := range plan.Count {
		if in := plan.Input(i); plan.Form == record.Lines {
			fmt.Fprintln(&lines, in.Argument)
		} else {
			request.Tasks = append(request.Tasks, &queuev1.JobTask{Args: []string{in.Argument}, Stdin: in.Stdin,
				Files: []*v1.File{{Path: record.OwnFile, Content: in.Own, Mode: 0o400}}})
		}
	}
	request.Lines = lines.String()
	return request
}

// follow is the whole life of one job.
func (u *JobUser) follow(ctx context.Context, plan record.Plan, task record.Task) {
	request := requestOf(plan, task, u.settings.Records)
	u.log.Add(record.Event{Plan: &plan})
	if plan.Number = u.submit(ctx, plan, task, request); plan.Number == 0 {
		return
	}
	u.mu.Lock()
	u.acknowledged = append(u.acknowledged, plan)
	u.mu.Unlock()

	var aside sync.WaitGroup
	defer aside.Wait()
	if plan.Bulk || rand.IntN(8) == 0 {
		aside.Go(func() {
			time.Sleep(rand.N(3 * time.Second))
			u.cancel(ctx, plan)
		})
	}
	if rand.IntN(4) == 0 {
		aside.Go(func() {
			time.Sleep(rand.N(15 * time.Second))
			u.submit(ctx, plan, task, request)
		})
	}
	u.collect(ctx, plan)
}

// submit returns the job's number, or 0.
func (u *JobUser) submit(ctx context.Context, plan record.Plan, task record.Task, request *queuev1.SubmitJobRequest) uint64 {
	sent := u.log.Now()
	err := u.desks.insist(ctx, func(ctx context.Context, d desk) error {
		reply, err := d.jobs.SubmitJob(ctx, request)
		plan.Number = reply.GetJob().GetId()
		return err
	})
	if err != nil {
		u.log.Add(record.Event{Turned: &record.Turned{Key: plan.Key, Error: err.Error()}})
		return 0
	}
	u.log.Add(record.Event{Plan: &plan})
	for i := 0; i < plan.Count && !plan.Bulk; i++ {
		task.ID = record.TaskKey(plan.Key, i)
		u.log.Add(record.Event{Submit: &record.Submit{Task: task, Sent: sent, Number: plan.Number + uint64(i)}})
	}
	return plan.Number
}

func (u *JobUser) cancel(ctx context.Context, plan record.Plan) {
	u.log.Add(record.Event{Cancel: &record.Cancel{Number: plan.Number}})
	err := u.desks.insist(ctx, func(ctx context.Context, d desk) error {
		sent := u.log.Now()
		reply, err := d.jobs.CancelJob(ctx, &queuev1.CancelJobRequest{Id: plan.Number})
		if job := jobOf(sent, reply.GetJob()); err == nil {
			job.ByCancel = true
			u.log.Add(record.Event{Job: &job})
		}
		return err
	})
	if err != nil {
		u.log.Add(record.Event{Turned: &record.Turned{Key: plan.Key, Error: err.Error()}})
	}
}

func jobOf(sent record.Time, j *queuev1.Job) record.Job {
	return record.Job{Sent: sent, Number: j.GetId(), State: j.GetState().String(), Tasks: int(j.GetTasks()), Queued: int(j.GetQueued()),
		Running: int(j.GetRunning()), Succeeded: int(j.GetSucceeded()), Failed: int(j.GetFailed()), Cancelled: int(j.GetCancelled())}
}

// look records a job, and those of its tasks that differ from what was listed.
func (u *JobUser) look(ctx context.Context, plan record.Plan, listed map[uint64]record.Queued) (job record.Job, tasks []*queuev1.Task, err error) {
	err = u.desks.insist(ctx, func(ctx context.Context, d desk) error {
		sent := u.log.Now()
		reply, err := d.jobs.GetJob(ctx, &queuev1.GetJobRequest{Id: plan.Number})
		job, tasks = jobOf(sent, reply.GetJob()), nil
		for request := (&queuev1.ListRequest{Job: plan.Number}); err == nil && !plan.Bulk; {
			var page *queuev1.ListResponse
			page, err = d.tasks.List(ctx, request)
			tasks = append(tasks, page.GetTasks()...)
			if request.From = page.GetNext(); request.GetFrom() == 0 {
				break
			}
		}
		return err
	})
	if err != nil {
		if ctx.Err() == nil {
			u.log.Add(record.Event{Turned: &record.Turned{Key: plan.Key, Error: err.Error()}})
		}
		return job, nil, err
	}
	for _, t := range tasks {
		task := record.Queued{Number: t.GetId(), Key: record.TaskKey(plan.Key, int(t.GetId()-plan.Number)),
			State: t.GetState().String(), Code: int(t.GetEnd().GetExitCode())}
		if !task.Final() && !t.GetCancelling() {
			job.Live++
		}
		if listed[task.Number] != task {
			listed[task.Number] = task
			u.log.Add(record.Event{Queued: &task})
		}
	}
	u.log.Add(record.Event{Job: &job})
	return job, tasks, nil
}

// collect waits for a job to end, and reads each task's results as soon as it has.
func (u *JobUser) collect(ctx context.Context, plan record.Plan) {
	waiting, done := context.WithCancel(ctx)
	defer done()
	var reads sync.WaitGroup
	listed, read := map[uint64]record.Queued{}, map[uint64]bool{}
	every(waiting, time.Second, func() {
		job, tasks, _ := u.look(ctx, plan, listed) // It has recorded the error.
		for _, t := range tasks {
			if task := listed[t.GetId()]; !read[task.Number] && (task.State == record.Succeeded || task.State == record.Failed) {
				read[task.Number] = true
				reads.Go(func() { u.fetch(ctx, task, t.GetLastContainer()) })
			}
		}
		if job.Final() && (tasks != nil || plan.Bulk) {
			done()
		}
	})
	reads.Wait()
}

func (u *JobUser) fetch(ctx context.Context, task record.Queued, container string) {
	for name, request := range map[string]*v1.ReadLogsRequest{
		record.Stdout: {Id: container}, record.Stderr: {Id: container, Stderr: true}, record.ResultFile: {Id: container, File: record.ResultFile},
	} {
		var content []byte
		err := u.desks.insist(ctx, func(ctx context.Context, d desk) error {
			for {
				reply, err := d.logs.ReadLogs(ctx, request)
				if err != nil {
					return err
				}
				if content, request.Offset = append(content, reply.GetData()...), reply.GetNextOffset(); reply.GetDone() {
					return nil
				}
			}
		})
		fetch := record.Fetch{Key: task.Key, Container: container, Name: name, Digest: record.Digest(content)}
		if err != nil {
			fetch.Digest, fetch.Error = "", err.Error()
		}
		u.log.Add(record.Event{Fetch: &fetch})
		if err != nil {
			return
		}
	}
	if rand.IntN(10) == 0 {
		u.askAsStranger(ctx, task.Number, container)
	}
}

// askAsStranger checks that another submitter is told nothing of a task.
func (u *JobUser) askAsStranger(ctx context.Context, number uint64, container string) {
	for what, call := range map[string]func(context.Context, desk) error{
		"gets": func(ctx context.Context, d desk) error {
			_, err := d.tasks.Get(ctx, &queuev1.GetRequest{Id: number})
			return err
		},
		"cancels": func(ctx context.Context, d desk) error {
			_, err := d.tasks.Cancel(ctx, &queuev1.CancelRequest{Id: number})
			return err
		},
		"reads": func(ctx context.Context, d desk) error {
			_, err := d.logs.ReadLogs(ctx, &v1.ReadLogsRequest{Id: container, File: record.ResultFile})
			return err
		},
	} {
		err := u.strangers.insist(ctx, call)
		u.log.Add(record.Event{Attempt: &record.Attempt{Guard: record.Roles, What: fmt.Sprintf("another submitter %s task %d", what, number),
			Allowed: err == nil, Unclear: err != nil && connect.CodeOf(err) != connect.CodeNotFound, Said: fmt.Sprint(err)}})
	}
}

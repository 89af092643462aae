package server_test

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/client"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/batch/queue"
	"sublet.example/sublet/internal/batch/queue/server"
	"sublet.example/sublet/internal/lab/kit/benchtest"
	"sublet.example/sublet/internal/lab/kit/netfault"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/mono"
)

// witness notes what some schedulers heard of each container.
type witness struct {
	queue.Unobserved
	mu       sync.Mutex
	ends     map[container.ID]container.Reason
	refusals map[container.Refusal]int
	asked    map[container.ID]bool
	repeats  int // Of requests that got no answer in time.
}

func newWitness() *witness {
	return &witness{ends: map[container.ID]container.Reason{}, refusals: map[container.Refusal]int{}, asked: map[container.ID]bool{}}
}

func (w *witness) Record(_ mono.Time, r *container.Record) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if r.State == container.Ended {
		w.ends[r.ID] = r.End.Reason
	}
}

func (w *witness) Requested(_ mono.Time, r *api.Request) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.asked[r.ID] {
		w.repeats++
	}
	w.asked[r.ID] = true
}

func (w *witness) Answered(_ mono.Time, a *api.Answer) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.refusals[a.Refusal]++
}

func (w *witness) heard() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.ends)
}

// wantEachRanOnce waits for the tasks to succeed, and checks that each took one container and none was killed.
// Only a leader answers, and a stall may pass the lead from s to one of its standbys.
func (w *witness) wantEachRanOnce(t *testing.T, c *benchtest.Cluster, s running, ids []queue.TaskID, standbys ...running) {
	t.Helper()
	var answers []string
	defer func() {
		if t.Failed() {
			t.Log("the last answers:", answers)
		}
	}()
	for _, id := range ids {
		c.Await(fmt.Sprint("task ", id), func() bool {
			answers = nil
			return slices.ContainsFunc(append([]running{s}, standbys...), func(s running) bool {
				task, err := s.Get(t.Context(), anyone, id)
				answers = append(answers, fmt.Sprintf("%+v, %v;", task, err))
				return err == nil && task.State == queue.Succeeded
			})
		})
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	ran := map[queue.TaskID]bool{}
	for id, reason := range w.ends {
		_, task := queue.TaskOf(id)
		if ran[task] || reason != container.Exited {
			t.Errorf("%s ended as %v; its task ran before: %v", id, reason, ran[task])
		}
		ran[task] = true
	}
	if len(ran) != len(ids) {
		t.Errorf("%d of %d tasks ran", len(ran), len(ids))
	}
}

// anyone is a caller in the scheduler's own process.
var anyone pki.Identity

// running is a scheduler that a test can stop.
type running struct {
	*server.Scheduler
	stop func()
}

func start(t *testing.T, c *benchtest.Cluster, w *witness, dir string, options client.Options) running {
	return startWith(t, c, server.Options{Dir: dir, Client: options, Observer: w})
}

func startWith(t *testing.T, c *benchtest.Cluster, o server.Options) running {
	o.Client.Pool = cmp.Or(o.Client.Pool, "default")
	o.Client.Brokers, o.Client.TLS, o.Logger = c.Brokers, c.TLS(pki.Scheduler, "scheduler", o.Client.Pool), slog.New(slog.DiscardHandler)
	s, err := server.New(o)
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan error)
	go func() { done <- s.Run(ctx) }()
	stop := sync.OnceFunc(func() {
		cancel()
		if err := <-done; err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(stop)
	return running{s, stop}
}

func submit(t *testing.T, s running, n int, run time.Duration) []queue.TaskID {
	spec := &container.Spec{
		Command: []string{"work"}, Args: []string{fmt.Sprint("--run-ms=", run.Milliseconds())},
		Request: grant.Resources{CPU: grant.Core, Memory: grant.GiB},
	}
	tasks := make([]queue.Submission, n)
	for i := range tasks {
		tasks[i].Spec = spec
	}
	ids, err := s.Submit(t.Context(), anyone, tasks)
	if err != nil {
		t.Fatal(err)
	}
	return ids
}

func TestARefillAtEachEndIsNeverRefusedForRoom(t *testing.T) {
	t.Parallel()
	c, w := benchtest.Start(t, benchtest.Options{Nodes: 1}), newWitness()
	s := start(t, c, w, t.TempDir(), client.Options{})
	w.wantEachRanOnce(t, c, s, submit(t, s, 1000, time.Millisecond))
	w.mu.Lock()
	defer w.mu.Unlock()
	// Only a stall repeats a request. The broker's own tests allow no refusal for a repeat.
	if refused := w.refusals[container.NoRoom]; refused > w.repeats {
		t.Fatalf("%d refusals for room, after %d repeated requests", refused, w.repeats)
	}
}

func TestEachTaskRunsOnceWhileEachBrokerDiesInTurn(t *testing.T) {
	t.Parallel()
	c, w := benchtest.Start(t, benchtest.Options{Brokers: 3, Nodes: 6}), newWitness()
	s := start(t, c, w, t.TempDir(), client.Options{})
	ids := submit(t, s, 3000, 100*time.Millisecond)
	for broker := range c.Brokers {
		c.Await("the ledger to be whole", func() bool { return len(c.Ledger.Status(t.Context()).Problems()) == 0 })
		c.Stop(broker)
		before := w.heard()
		c.Await("work to go on", func() bool { return w.heard() >= min(before+500, len(ids)) })
		c.Restart(broker)
	}
	w.wantEachRanOnce(t, c, s, ids)
}

func TestWorkGoesOnWhenEverythingComesThreeSecondsLate(t *testing.T) {
	t.Parallel()
	c, w := benchtest.Start(t, benchtest.Options{Brokers: 3, Nodes: 6}), newWitness()
	var gate netfault.Gate
	gate.Set(netfault.Conditions{Delay: 3 * time.Second})
	s := start(t, c, w, t.TempDir(), client.Options{Dial: gate.Dial})
	w.wantEachRanOnce(t, c, s, submit(t, s, 100, 100*time.Millisecond))
}

func TestCancelStopsARunningTask(t *testing.T) {
	t.Parallel()
	c := benchtest.Start(t, benchtest.Options{Nodes: 1})
	s := start(t, c, newWitness(), t.TempDir(), client.Options{})
	id := submit(t, s, 1, time.Hour)[0]
	c.Await("the start", func() bool { return s.Counts().ByState[queue.Running] == 1 })
	if task, err := s.Cancel(t.Context(), anyone, id); err != nil || !task.Cancelling {
		t.Fatalf("%+v, %v", task, err)
	}
	if task, err := s.Wait(t.Context(), anyone, id, time.Minute); err != nil || task.State != queue.Cancelled || task.End.Reason != container.Stopped {
		t.Fatalf("%+v, %v", task, err)
	}
}

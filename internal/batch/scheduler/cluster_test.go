package scheduler_test

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/client"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/batch/scheduler"
	"sublet.example/sublet/internal/lab/kit/benchtest"
	"sublet.example/sublet/internal/lab/kit/netfault"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/mono"
)

// witness notes what some schedulers heard of each container.
type witness struct {
	scheduler.Unobserved
	mu       sync.Mutex
	ends     map[container.ID]container.Reason
	refusals map[container.Refusal]int
}

func newWitness() *witness {
	return &witness{ends: map[container.ID]container.Reason{}, refusals: map[container.Refusal]int{}}
}

func (w *witness) Record(_ mono.Time, r *container.Record) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if r.State == container.Ended {
		w.ends[r.ID] = r.End.Reason
	}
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
func (w *witness) wantEachRanOnce(t *testing.T, c *benchtest.Cluster, s *scheduler.Scheduler, ids []scheduler.TaskID) {
	t.Helper()
	for _, id := range ids {
		c.Await(fmt.Sprint("task ", id), func() bool {
			task, err := s.Get(t.Context(), id)
			return err == nil && task.State == scheduler.Succeeded
		})
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	ran := map[scheduler.TaskID]bool{}
	for id, reason := range w.ends {
		_, task := scheduler.TaskOf(id)
		if ran[task] || reason != container.Exited {
			t.Errorf("%s ended as %v; its task ran before: %v", id, reason, ran[task])
		}
		ran[task] = true
	}
	if len(ran) != len(ids) {
		t.Errorf("%d of %d tasks ran", len(ran), len(ids))
	}
}

func start(t *testing.T, c *benchtest.Cluster, w *witness, dir string, options client.Options) *scheduler.Scheduler {
	options.Pool = cmp.Or(options.Pool, "default")
	options.Brokers, options.TLS = c.Brokers, c.TLS(pki.Scheduler, "scheduler", options.Pool)
	s, err := scheduler.New(scheduler.Options{Dir: dir, Client: options, Observer: w, Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	done := make(chan error)
	go func() { done <- s.Run(t.Context()) }()
	t.Cleanup(func() {
		if err := <-done; err != nil {
			t.Error(err)
		}
	})
	return s
}

func submit(t *testing.T, s *scheduler.Scheduler, n int, run time.Duration) []scheduler.TaskID {
	spec := &container.Spec{
		Command: []string{"work"}, Args: []string{fmt.Sprint("--run-ms=", run.Milliseconds())},
		Request: grant.Resources{CPU: grant.Core, Memory: grant.GiB},
	}
	tasks := make([]scheduler.Submission, n)
	for i := range tasks {
		tasks[i].Spec = spec
	}
	ids, err := s.Submit(t.Context(), tasks)
	if err != nil {
		t.Fatal(err)
	}
	return ids
}

func TestE5ARefillAtEachEndIsNeverRefusedForRoom(t *testing.T) {
	t.Parallel()
	c, w := benchtest.Start(t, benchtest.Options{Nodes: 1}), newWitness()
	s := start(t, c, w, t.TempDir(), client.Options{})
	w.wantEachRanOnce(t, c, s, submit(t, s, 1000, time.Millisecond))
	if refused := w.refusals[container.NoRoom]; refused > 0 {
		t.Fatalf("%d refusals for room", refused)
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

func TestT9AStandbyTakesOverFromADeafScheduler(t *testing.T) {
	t.Parallel()
	c, w, dir := benchtest.Start(t, benchtest.Options{Nodes: 2}), newWitness(), t.TempDir()
	var gate netfault.Gate
	first := start(t, c, w, dir, client.Options{Dial: gate.Dial})
	ids := append(submit(t, first, 5, 20*time.Second), submit(t, first, 200, 100*time.Millisecond)...)
	c.Await("some work", func() bool { return w.heard() > 20 })
	standby := start(t, c, w, dir, client.Options{Standby: true})
	gate.Set(netfault.Conditions{Deaf: true})
	w.wantEachRanOnce(t, c, standby, ids)

	gate.Set(netfault.Conditions{})
	if _, err := first.Get(t.Context(), ids[0]); err == nil {
		t.Fatal("the first scheduler still answers for the queue")
	}
	w.wantEachRanOnce(t, c, standby, append(ids, submit(t, standby, 50, time.Millisecond)...))
}

func TestCancelStopsARunningTask(t *testing.T) {
	t.Parallel()
	c := benchtest.Start(t, benchtest.Options{Nodes: 1})
	s := start(t, c, newWitness(), t.TempDir(), client.Options{})
	id := submit(t, s, 1, time.Hour)[0]
	c.Await("the start", func() bool { return s.Counts().ByState[scheduler.Running] == 1 })
	if task, err := s.Cancel(t.Context(), id); err != nil || !task.Cancelling {
		t.Fatalf("%+v, %v", task, err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if task, err := s.Wait(ctx, id); err != nil || task.State != scheduler.Cancelled || task.End.Reason != container.Stopped {
		t.Fatalf("%+v, %v", task, err)
	}
}

func TestAfterARestoreWorkGoesOnAndNoIDIsUsedAgain(t *testing.T) {
	t.Parallel()
	c, dir := benchtest.Start(t, benchtest.Options{Brokers: 3, Nodes: 2}), t.TempDir()
	running := func(s *scheduler.Scheduler, ids []scheduler.TaskID) (containers []container.ID) {
		for _, id := range ids {
			c.Await(fmt.Sprint("task ", id), func() bool {
				task, _ := s.Get(t.Context(), id)
				if task.State == scheduler.Running {
					containers = append(containers, task.Container)
				}
				return task.State == scheduler.Running
			})
		}
		return containers
	}
	first := start(t, c, newWitness(), dir, client.Options{})
	kept := submit(t, first, 2, time.Hour)
	keptAs := running(first, kept)
	backup := c.Backup()
	cutOff := new(netfault.Gate)
	second := start(t, c, newWitness(), dir, client.Options{Dial: cutOff.Dial})
	missed := submit(t, second, 5, time.Hour)
	missedAs := running(second, missed)
	cutOff.Set(netfault.Conditions{Deaf: true, Mute: true})

	c.Restore(backup)
	third := start(t, c, newWitness(), dir, client.Options{})
	if now := running(third, kept); !slices.Equal(now, keptAs) {
		t.Errorf("the backup's containers %v are now %v", keptAs, now)
	}
	for i, id := range running(third, missed) {
		if id == missedAs[i] {
			t.Errorf("%s was started twice", id)
		}
	}
}

func TestNoIDIsUsedAgainWhenABackupThatLacksThePoolIsRestoredTwice(t *testing.T) {
	t.Parallel()
	c, dir := benchtest.Start(t, benchtest.Options{Nodes: 1}), t.TempDir()
	backup, err := io.ReadAll(c.Backup())
	if err != nil {
		t.Fatal(err)
	}
	var id scheduler.TaskID
	used := map[container.ID]bool{}
	for range 3 {
		cutOff := new(netfault.Gate)
		s := start(t, c, newWitness(), dir, client.Options{Dial: cutOff.Dial})
		if id == 0 {
			id = submit(t, s, 1, time.Hour)[0]
		}
		var task scheduler.Task
		c.Await("the start", func() bool {
			task, _ = s.Get(t.Context(), id)
			return task.State == scheduler.Running
		})
		// The attempt is left out, since a refusal may change it by chance.
		stem := task.Container[:strings.LastIndex(string(task.Container), "-")]
		if used[stem] {
			t.Fatalf("%s was started twice", task.Container)
		}
		used[stem] = true
		cutOff.Set(netfault.Conditions{Deaf: true, Mute: true})
		c.Restore(bytes.NewReader(backup))
	}
}

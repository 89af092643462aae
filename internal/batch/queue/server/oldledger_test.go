package server_test

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/client"
	"sublet.example/sublet/client/session"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/batch/queue"
	"sublet.example/sublet/internal/lab/kit/benchtest"
	"sublet.example/sublet/internal/lab/kit/netfault"
	"sublet.example/sublet/mono"
)

// Each case keeps containers running while the ledger waits out a lease. They run beside each other, but not beside the tests that
// fill this process's cores: the agents are in it too, and one that is often late lends no CPU.
func TestWhenTheLedgerGoesBack(t *testing.T) {
	t.Run("to a backup, work goes on and no id is used again", restoreTheLedger)
	t.Run("twice to a backup that lacks the pool, no id is used again", restoreALedgerWithoutThePoolTwice)
	t.Run("to old disks, the scheduler lists afresh", putTheLedgersDisksBack)
}

func restoreTheLedger(t *testing.T) {
	t.Parallel()
	c, dir := benchtest.Start(t, benchtest.Options{Brokers: 3, Nodes: 2, MaxLease: grant.DefaultLease.Expiry}), t.TempDir()
	containersOf := func(s running, ids []queue.TaskID) (containers []container.ID) {
		for _, id := range ids {
			c.Await(fmt.Sprint("task ", id), func() bool {
				task, _ := s.Get(t.Context(), anyone, id)
				if task.State == queue.Running {
					containers = append(containers, task.Container)
				}
				return task.State == queue.Running
			})
		}
		return containers
	}
	first := start(t, c, newWitness(), dir, client.Options{})
	kept := submit(t, first, 2, time.Hour)
	keptAs := containersOf(first, kept)
	backup := c.Backup()
	first.stop()
	cutOff := new(netfault.Gate)
	second := start(t, c, newWitness(), dir, client.Options{Dial: cutOff.Dial})
	missed := submit(t, second, 5, time.Hour)
	missedAs := containersOf(second, missed)
	cutOff.Set(netfault.Conditions{Deaf: true, Mute: true})
	second.stop()

	c.Restore(backup)
	third := start(t, c, newWitness(), dir, client.Options{})
	if now := containersOf(third, kept); !slices.Equal(now, keptAs) {
		t.Errorf("the backup's containers %v are now %v", keptAs, now)
	}
	for i, id := range containersOf(third, missed) {
		if id == missedAs[i] {
			t.Errorf("%s was started twice", id)
		}
	}
}

func restoreALedgerWithoutThePoolTwice(t *testing.T) {
	t.Parallel()
	c, dir := benchtest.Start(t, benchtest.Options{Nodes: 1, MaxLease: grant.DefaultLease.Expiry}), t.TempDir()
	backup, err := io.ReadAll(c.Backup())
	if err != nil {
		t.Fatal(err)
	}
	var id queue.TaskID
	// An id is QUEUE-TASK-SESSION-ATTEMPT. Only the session counts here, since a refusal may change the attempt by chance.
	ofContainer := func(s running) string {
		var task queue.Task
		c.Await("the start", func() bool {
			task, _ = s.Get(t.Context(), anyone, id)
			return task.State == queue.Running
		})
		return strings.Split(string(task.Container), "-")[2]
	}
	ofSession := func(s running) string {
		var open api.Session
		c.Await("a session", func() (ok bool) {
			s.Do(func(_ mono.Time, core *session.Core) { open, ok = core.Session() })
			return ok
		})
		return open.Word()
	}
	used := map[string]bool{}
	// A start after a restore waits out a lease, so the second round only opens the session that would name its container.
	for round, wordOf := range []func(running) string{ofContainer, ofSession, ofContainer} {
		if round > 0 {
			c.Restore(bytes.NewReader(backup))
		}
		cutOff := new(netfault.Gate)
		s := start(t, c, newWitness(), dir, client.Options{Dial: cutOff.Dial})
		if id == 0 {
			id = submit(t, s, 1, time.Hour)[0]
		}
		word := wordOf(s)
		if used[word] {
			t.Fatalf("round %d has the session %s again", round, word)
		}
		used[word] = true
		cutOff.Set(netfault.Conditions{Deaf: true, Mute: true})
		s.stop()
	}
}

func putTheLedgersDisksBack(t *testing.T) {
	t.Parallel()
	c := benchtest.Start(t, benchtest.Options{Nodes: 1, MaxLease: grant.DefaultLease.Expiry})
	s := start(t, c, newWitness(), t.TempDir(), client.Options{})
	containerOf := func(id queue.TaskID, not container.ID) (task queue.Task) {
		c.Await(fmt.Sprint("task ", id, " to run"), func() bool {
			task, _ = s.Get(t.Context(), anyone, id)
			return task.State == queue.Running && task.Container != not
		})
		return task
	}
	kept, done := containerOf(submit(t, s, 1, time.Hour)[0], ""), containerOf(submit(t, s, 1, time.Hour)[0], "")
	putBack := c.SnapshotDisks()
	forgotten := containerOf(submit(t, s, 1, time.Hour)[0], "")
	_, err := s.Cancel(t.Context(), anyone, done.ID)
	check(t, err)
	done, err = s.Wait(t.Context(), anyone, done.ID, time.Minute)
	check(t, err)

	putBack()
	containerOf(forgotten.ID, forgotten.Container)
	containerOf(submit(t, s, 1, time.Hour)[0], "")
	if now := containerOf(kept.ID, ""); now.Container != kept.Container {
		t.Errorf("%s is now %s", kept.Container, now.Container)
	}
	if now, err := s.Get(t.Context(), anyone, done.ID); err != nil || now != done {
		t.Errorf("%+v is now %+v, %v", done, now, err)
	}
}

//go:build linux

package usher

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"sublet.example/sublet/internal/node/cgroup"
)

func TestAPinnedServiceIsSeenToWait(t *testing.T) {
	group, err := cgroup.Find(fmt.Sprint("sublet-test-ushers-", os.Getpid()))
	if err == nil {
		err = group.Make()
	}
	if err != nil {
		t.Skip("this needs root and writable cgroups:", err)
	}
	t.Cleanup(func() { _ = group.Remove() })
	c := startCrew(t, group.V2)
	id, err := group.ID()
	if err := errors.Join(err, c.names.Put(id, uint64(service))); err != nil {
		t.Fatal(err)
	}
	for range 2 {
		spin := exec.Command("sh", "-c", "while :; do :; done")
		if err := spin.Start(); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _, _ = spin.Process.Kill(), spin.Wait() })
		if err := errors.Join(group.Add(spin.Process.Pid), allow(spin.Process.Pid, c.cpus[0])); err != nil {
			t.Fatal(err)
		}
	}
	p := &c.posts[c.cpus[0]]
	q := &p.queues[service]
	// Two switches later, the queue has been counted afresh.
	for end, pinnedAt := time.Now().Add(time.Minute), p.turns.Load(); p.turns.Load() < pinnedAt+2 || q.count.Load() == 0; time.Sleep(time.Millisecond) {
		if time.Now().After(end) {
			t.Fatal("neither of two threads on one CPU is counted as waiting")
		}
	}
}

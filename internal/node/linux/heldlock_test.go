//go:build linux

package linux_test

import (
	"fmt"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/linux"
	"sublet.example/sublet/internal/node/linux/linuxtest"
	"sublet.example/sublet/internal/node/reclaim"
)

// A write holds its file's lock, which stands here for a journal's.
func TestSqueezedBatchHoldsUpNobodyBehindALockOfTheKernels(t *testing.T) {
	if !linux.ThrottlesInsideCalls() {
		t.Skip("this kernel lets a throttled thread finish its call")
	}
	n := newNode(t, 1)
	r := open(t, n, linux.Rule{Cgroup: "web*", Request: grant.Resources{CPU: grant.Core, Memory: 64 * grant.MiB}})
	block := 128 * grant.MiB // With a core to itself, it is written well within the 2 s.
	if os.Getenv("SUBLET_TEST_EMULATED") != "" {
		block = 16 * grant.MiB
	}
	r.start("a", spec(400*grant.MiB, "sh", "-c", fmt.Sprintf("echo ready; while :; do dd if=/dev/zero of=/dev/shm/data bs=%d count=1 2>/dev/null; done", int64(block))))
	r.hear("a", "ready")
	var data *os.File
	linuxtest.Eventually(t, "it writes", func() bool {
		pids, _ := n.Batch().Leaf("c-a").Processes()
		for i := 0; data == nil && i < len(pids); i++ {
			data, _ = os.OpenFile(fmt.Sprintf("/proc/%d/root/dev/shm/data", pids[i]), os.O_WRONLY, 0) // The waiter has another root.
		}
		return data != nil
	})
	defer data.Close()
	web := n.Service("web", fmt.Sprintf("poke=/proc/%d/fd/%d", os.Getpid(), data.Fd()), "say")
	web.Heard()
	pids, err := web.Group.Processes()
	if err != nil {
		t.Fatal(err)
	}
	r.until("the service is found", func() bool { return len(r.sample.Services) == 1 })
	size := func() int64 { end, _ := data.Stat(); return end.Size() }
	waitUnder := func(limit grant.MilliCPU) time.Duration {
		defer r.with(func() { r.limits.CPU = grant.Core })
		linuxtest.Eventually(t, "a write has begun", func() bool { return size() > 1 && size() < int64(block/2) })
		r.with(func() { r.limits.CPU = limit; r.stepLocked() })
		if err := unix.Kill(pids[0], unix.SIGUSR1); err != nil {
			t.Fatal(err)
		}
		waited, err := time.ParseDuration(web.Heard())
		if err != nil {
			t.Fatal(err)
		}
		return waited
	}
	linuxtest.Eventually(t, "the lock is free in time while batch has a core", func() bool { return waitUnder(grant.Core) < reclaim.Restore })
	for range 30 { // The write may end before the quota binds.
		if waited := waitUnder(0); waited > reclaim.Restore {
			t.Fatalf("the service waited %v for the lock", waited)
		}
	}
	r.with(func() { r.limits.CPU = 0 })
	r.until("batch is squeezed again", func() bool { limits, _ := n.Batch().Limits(); return limits.CPU == cgroup.LeastCPU })
}

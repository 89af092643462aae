//go:build linux

package linux_test

import (
	"fmt"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/knownbug"
	"sublet.example/sublet/internal/node/envelope"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

// throttlesInsideCalls reports whether a quota stops a thread wherever it is, as it does before Linux 6.18.
func throttlesInsideCalls(t *testing.T) bool {
	var name unix.Utsname
	var major, minor int
	_ = unix.Uname(&name) // Then it does not parse.
	if _, err := fmt.Sscanf(unix.ByteSliceToString(name.Release[:]), "%d.%d", &major, &minor); err != nil {
		t.Fatal(err)
	}
	return major < 6 || major == 6 && minor < 18
}

// A write holds its file's lock, which stands here for a journal's. The test is the service that needs it.
func TestSqueezedBatchHoldsUpNobodyBehindALockOfTheKernels(t *testing.T) {
	if !throttlesInsideCalls(t) {
		t.Skip("this kernel lets a throttled thread finish its call")
	}
	n := newNode(t, 1)
	r := open(t, n)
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
	size := func() int64 { end, _ := data.Stat(); return end.Size() }
	waitUnder := func(limit grant.MilliCPU) error {
		defer r.with(func() { r.limits.CPU = grant.Core })
		linuxtest.Eventually(t, "a write has begun", func() bool { return size() > 1 && size() < int64(block/2) })
		r.with(func() { r.limits.CPU = limit; r.stepLocked() })
		wrote := make(chan error, 1)
		go func() { _, err := data.WriteAt([]byte{0}, 0); wrote <- err }()
		select {
		case err := <-wrote:
			return err
		case <-time.After(envelope.Restore):
			return fmt.Errorf("it waited over %v for the lock", envelope.Restore)
		}
	}
	linuxtest.Eventually(t, "the lock is free in time while batch has a core", func() bool { return waitUnder(grant.Core) == nil })
	var broken error
	for try := 0; try < 30 && broken == nil; try++ { // The write may end before the quota binds.
		broken = waitUnder(0)
	}
	knownbug.MayShow(t, "throttled-batch-holds-locks", "^it waited", broken)
}

//go:build linux

package proc

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/internal/node/cgroup"
)

// sleepers starts so many children, which end with the test.
func sleepers(t *testing.T, n int) (pids []int) {
	sleep, err := exec.LookPath("sleep")
	if err != nil {
		t.Skip(err)
	}
	for range n {
		pid, err := syscall.ForkExec(sleep, []string{"sleep", "999"}, nil)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = unix.Kill(pid, unix.SIGKILL); _, _ = unix.Wait4(pid, nil, 0, nil) })
		pids = append(pids, pid)
	}
	return pids
}

func awaitStopped(t *testing.T, pids []int) {
	t.Helper()
	runs := func(pid int) bool { status, _ := ReadStatus(pid); return status.State != 'T' }
	for began := time.Now(); slices.ContainsFunc(pids, runs); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > 20*time.Second {
			t.Fatalf("process %d of %d was not stopped", slices.IndexFunc(pids, runs)+1, len(pids))
		}
	}
}

func TestASignalReachesMoreProcessesThanFilesMayBeOpen(t *testing.T) {
	const files = 320
	pids, dir := sleepers(t, files), t.TempDir()
	var list []byte
	for _, pid := range pids {
		list = append(strconv.AppendInt(list, int64(pid), 10), '\n')
	}
	if err := os.WriteFile(filepath.Join(dir, "cgroup.procs"), list, 0o600); err != nil {
		t.Fatal(err)
	}
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil || unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: files, Max: limit.Max}) != nil {
		t.Fatal("the limit on open files can't be lowered")
	}
	SignalGroup(cgroup.Group{Dirs: map[cgroup.Controller]string{cgroup.CPU: dir}}, unix.SIGSTOP, 0)
	if err := unix.Setrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		t.Fatal(err)
	}
	awaitStopped(t, pids)
}

func TestAHaltReachesWhatWasForkedMeanwhile(t *testing.T) {
	pids, listed := sleepers(t, 3), 1
	reached := halt(func() ([]int, error) {
		listed = min(listed+1, len(pids))
		return slices.Clone(pids[:listed]), nil
	}, unix.SIGSTOP, pids[0])
	awaitStopped(t, pids[1:])
	if len(reached) != 2 || reached[pids[0]] {
		t.Errorf("it reached %v of %v, of which the first is to be spared", reached, pids)
	}
}

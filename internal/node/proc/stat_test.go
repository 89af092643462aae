//go:build linux

package proc

import (
	"os"
	"os/exec"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

const leaveThreads = "SUBLET_TEST_LEAVE_THREADS"

func init() {
	if os.Getenv(leaveThreads) != "" { // This is the first thread, and the runtime has others.
		runtime.LockOSThread()
		_, _, _ = unix.Syscall(unix.SYS_EXIT, 0, 0, 0)
	}
}

func TestAProcessHasEndedOnceNoThreadOfItCanRun(t *testing.T) {
	cmd := exec.Command("/proc/self/exe")
	cmd.Env = []string{leaveThreads + "=1"}
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
	pid := cmd.Process.Pid
	for status := (Status{}); status.State != zombie; status, _ = ReadStatus(pid) {
		time.Sleep(time.Millisecond)
	}
	birth, err := BirthOf(pid)
	if err != nil || HasEnded(pid, birth) || !HasEnded(pid, birth+"0") {
		t.Errorf("with only its first thread gone it has ended, or one whose PID it took has not (%v)", err)
	}
	_ = cmd.Process.Kill()
	if err := unix.Waitid(unix.P_PID, pid, new(unix.Siginfo), unix.WEXITED|unix.WNOWAIT, nil); err != nil || !HasEnded(pid, birth) {
		t.Errorf("it has not ended until it is reaped (%v)", err)
	}
}

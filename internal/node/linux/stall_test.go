//go:build linux

package linux_test

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/metrics"
	"sync/atomic"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/linux"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

// refuseOpens has every later open on this thread fail. The thread ends with its goroutine.
func refuseOpens() error {
	runtime.LockOSThread()
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_OPENAT, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ERRNO | uint32(unix.EDEADLK)},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	if _, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, 0, uintptr(unsafe.Pointer(&program))); errno != 0 {
		return errno
	}
	return nil
}

// An open may wait for a lock that starved batch holds, so all that a step does must work without one.
func TestAStepOpensNoFile(t *testing.T) {
	n := newNode(t, 1)
	r := open(t, n, linux.Rule{Cgroup: "web*"})
	r.load("hungry", 64*grant.MiB, "spin")
	r.load("growing", 256*grant.MiB, "say=ready", "await="+n.File("grow"), "grow=200Mi")
	refused := make(chan error)
	r.onStepper <- func() { refused <- refuseOpens() }
	if err := <-refused; err != nil {
		t.Fatal(err)
	}

	for _, limit := range []grant.Resources{{CPU: 50, Memory: 700 * grant.MiB}, {CPU: 150, Memory: 900 * grant.MiB}} {
		r.limit(limit)
		r.inForce(limit)
	}
	r.await("hungry", "is seen to be denied", func(c host.Container) bool { return c.Denied > time.Second })
	n.Service("web", "hold=100Mi", "say").Heard()
	r.until("a new service is read", func() bool {
		return r.err == nil && len(r.sample.Services) == 1 && r.sample.Services[0].Memory >= 100*grant.MiB
	})
	r.with(func() { r.limits.High, r.limits.CPU, r.limits.Hurry = 64*grant.MiB, 500, true })
	n.Signal("grow")
	linuxtest.Eventually(t, "the pause is in force", func() bool {
		own, _ := n.Batch().Leaf("c-growing").Limits()
		return own.CPU > 0 && own.CPU < cgroup.LeastCPU
	})
	r.kill("growing", container.Stopped)
	r.expectEnd("growing", container.Stopped, 137)
}

// forkerMain forks a program whose exec blocks, and then says whether it could go on with its work.
func forkerMain(args []string) int {
	linux.OutlastForks()
	const forks = 5
	var done atomic.Int32
	for range forks {
		go func() {
			_ = exec.Command(args[0]).Run() // Only its wait matters.
			done.Add(1)
		}()
	}
	_, _ = os.Stdin.Read(make([]byte, 1))
	collections := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}}
	for range 64 {
		garbage = make([]byte, grant.MiB)
		time.Sleep(time.Millisecond)
	}
	metrics.Read(collections)
	fmt.Println(done.Load(), "forks are done")
	for before := collections[0].Value.Uint64(); collections[0].Value.Uint64() == before; metrics.Read(collections) {
		garbage = make([]byte, grant.KiB)
		time.Sleep(time.Millisecond)
	}
	fmt.Println("collected")
	return 0
}

var garbage []byte

func TestAForkThatBlocksStopsNothingElse(t *testing.T) {
	t.Parallel()
	// Whoever opens a file waits, for as long as another has a lease on it.
	program := filepath.Join(t.TempDir(), "program")
	leased, err := os.OpenFile(program, os.O_RDONLY|os.O_CREATE, 0o700)
	if err != nil {
		t.Fatal(err)
	}
	defer leased.Close()
	if _, err := unix.FcntlInt(leased.Fd(), unix.F_SETLEASE, unix.F_WRLCK); err != nil {
		t.Skip("this file system has no leases:", err)
	}
	lease := func() int { kind, _ := unix.FcntlInt(leased.Fd(), unix.F_GETLEASE, 0); return kind }
	forker := exec.CommandContext(t.Context(), linuxtest.Program("forker"), program)
	input, _ := forker.StdinPipe()
	output, _ := forker.StdoutPipe()
	if err := forker.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = forker.Wait() })
	linuxtest.Eventually(t, "a fork waits", func() bool { return lease() != unix.F_WRLCK })
	_ = input.Close()
	lines := bufio.NewScanner(output)
	if !lines.Scan() || lines.Text() != "0 forks are done" { // The kernel ends the lease after 45 s.
		t.Fatalf("it did no work until %s", lines.Text())
	}
	_, _ = unix.FcntlInt(leased.Fd(), unix.F_SETLEASE, unix.F_UNLCK)
	if !lines.Scan() {
		t.Error("it never collected its garbage")
	}
}

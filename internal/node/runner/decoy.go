//go:build linux

package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/host"
)

const (
	// decoyHolds is how long the kernel's killer waits for a victim to exit: OOM_REAPER_DELAY, in mm/oom_kill.c.
	decoyHolds = 2 * time.Second
	// decoyRests is the time between two decoys, in which the killer can end a shortage that is not batch's doing.
	decoyRests = 2 * host.Step
	// decoyStays is how long one is kept after batch has gone. Starting one takes a move between cgroups.
	decoyStays = 15 * time.Second
)

// Decoy makes a service wait for batch's memory, where the kernel would kill it.
//
// The kernel's killer can't see a process that has begun to exit, and all of a victim's memory comes back after that: first
// its heap, then its pipes and sockets, and last its /dev/shm and System V segments. If the node runs out meanwhile, the
// killer finds only services. But it takes nobody else while its last victim has yet to exit. So a decoy is an empty process
// that it prefers to any service, and that is traced, which holds it at the start of its exit.
//
// One goroutine at a time calls it. The zero value has no process.
type Decoy struct {
	expiry  *time.Timer
	dismiss context.CancelFunc
	gone    chan struct{}
}

// Keep has a decoy stand in the group where victims die. Call it at each step while batch holds memory. It never waits.
func (d *Decoy) Keep(dying cgroup.Group) {
	if d.expiry != nil && d.expiry.Stop() {
		d.expiry.Reset(decoyStays)
		return
	}
	wanted, dismiss := context.WithCancel(context.Background())
	last, gone := d.gone, make(chan struct{})
	d.expiry, d.dismiss, d.gone = time.AfterFunc(decoyStays, dismiss), dismiss, gone
	go func() {
		defer close(gone)
		if last != nil {
			<-last
		}
		for wanted.Err() == nil {
			rest := decoyRests
			if err := standAsDecoy(wanted, dying); err != nil && wanted.Err() == nil {
				slog.Warn("there is no decoy, so the kernel may kill a service that outruns batch's teardown", "cause", err)
				rest = decoyStays
			}
			pauseWhile(wanted, rest)
		}
	}()
}

// Close returns once the decoy is gone.
func (d *Decoy) Close() {
	if d.expiry != nil {
		d.expiry.Stop()
		d.dismiss()
		<-d.gone
	}
}

// standAsDecoy sees one decoy through its life. The process stops as its program is loaded, and never runs it.
func standAsDecoy(wanted context.Context, dying cgroup.Group) error {
	runtime.LockOSThread() // A tracer is a thread.
	defer runtime.UnlockOSThread()
	cmd := exec.Command(Shell, "-c", ":", "sublet-decoy")
	cmd.Dir, cmd.Env, cmd.SysProcAttr = "/", []string{}, &syscall.SysProcAttr{Ptrace: true, Setsid: true}
	if err := fork(cmd); err != nil {
		return err
	}
	defer cmd.Process.Release() //nolint:errcheck // It has been reaped.
	pid, kill := cmd.Process.Pid, func() { _ = cmd.Process.Kill() }
	defer context.AfterFunc(wanted, kill)()
	if !nextStop(pid) {
		return errors.New("it died at once")
	}
	err := cmp.Or(unix.PtraceSetOptions(pid, unix.PTRACE_O_TRACEEXIT|unix.PTRACE_O_EXITKILL),
		os.WriteFile(fmt.Sprintf("/proc/%d/oom_score_adj", pid), []byte("1000"), 0), dying.Only(cgroup.CPU, cgroup.Memory).Add(pid))
	if err != nil {
		kill()
	}
	for nextStop(pid) {
		if err == nil {
			pauseWhile(wanted, decoyHolds)
		}
		_ = unix.PtraceCont(pid, 0) // A second SIGKILL may have let it go.
	}
	return err
}

// nextStop waits until a traced child stops, or reaps it and returns false.
func nextStop(pid int) bool {
	for {
		var status unix.WaitStatus
		if _, err := unix.Wait4(pid, &status, 0, nil); !errors.Is(err, unix.EINTR) {
			return err == nil && status.Stopped()
		}
	}
}

func pauseWhile(wanted context.Context, most time.Duration) {
	select {
	case <-wanted.Done():
	case <-time.After(most):
	}
}

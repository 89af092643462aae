//go:build linux

// Package decoy keeps the kernel's OOM killer away from the services while batch's memory is on its way back.
package decoy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/tick"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/proc"
)

const (
	// reaperDelay is how long the kernel's killer waits for a victim to exit: OOM_REAPER_DELAY, in mm/oom_kill.c.
	reaperDelay = 2 * time.Second
	// restFor is the time between two decoys, in which the killer can end a shortage that is not batch's doing.
	restFor = 2 * host.Step
	// keptFor is how long one is kept after batch has gone. Starting one takes a move between cgroups.
	keptFor = 15 * time.Second
	// weighEvery is how often a decoy is weighed against the services.
	weighEvery = time.Second
)

// Decoy makes a service wait for batch's memory, where the kernel would kill it.
//
// The kernel's killer can't see a process that has begun to exit, and all of a victim's memory comes back after that: first
// its heap, then its pipes and sockets, and last its /dev/shm and System V segments. If the node runs out meanwhile, the
// killer finds only services. But it takes nobody else while its last victim has yet to exit. So a decoy is an empty process
// that it prefers to any service, and that is traced, which holds it at the start of its exit.
//
// One goroutine at a time calls it. It has no process until Keep is called.
type Decoy struct {
	Launcher string // The program that a padded decoy runs.
	// Padding returns how large the decoy must look to outrank the services. It is called in the background.
	Padding func() grant.Bytes

	expiry  *time.Timer
	dismiss context.CancelFunc
	gone    chan struct{}
}

// Keep has a decoy stand in the group where victims die. Call it at each step while batch holds memory. It never waits.
func (d *Decoy) Keep(dying cgroup.Group) {
	if d.expiry != nil && d.expiry.Stop() {
		d.expiry.Reset(keptFor)
		return
	}
	wanted, dismiss := context.WithCancel(context.Background())
	last, gone := d.gone, make(chan struct{})
	d.expiry, d.dismiss, d.gone = time.AfterFunc(keptFor, dismiss), dismiss, gone
	go func() {
		defer close(gone)
		if last != nil {
			<-last
		}
		for wanted.Err() == nil {
			rest := restFor
			if outranked, err := d.standUntilOutranked(wanted, dying); outranked {
				rest = 0
			} else if err != nil && wanted.Err() == nil {
				slog.Warn("there is no decoy, so the kernel may kill a service that outruns batch's teardown", "cause", err)
				rest = keptFor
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

// standUntilOutranked ends a decoy early if a larger one is needed.
func (d *Decoy) standUntilOutranked(wanted context.Context, dying cgroup.Group) (outranked bool, err error) {
	fit, dismiss := context.WithCancel(wanted)
	defer dismiss()
	padding := d.Padding()
	var needsMore atomic.Bool
	go tick.Every(fit, weighEvery, func() {
		if d.Padding() > padding {
			needsMore.Store(true)
			dismiss()
		}
	})
	err = d.stand(fit, dying, padding)
	return needsMore.Load(), err
}

// stand sees one decoy through its life. Without padding, the process stops as its program is loaded, and never runs it.
func (d *Decoy) stand(wanted context.Context, dying cgroup.Group, padding grant.Bytes) error {
	runtime.LockOSThread() // A tracer is a thread.
	defer runtime.UnlockOSThread()
	cmd := &exec.Cmd{Path: "/proc/self/exe", Args: []string{Arg, "-h"}} // The chart's image has no program but Sublet's.
	if padding > 0 {
		cmd = &exec.Cmd{Path: d.Launcher, Args: []string{"sublet-keeper", Arg, strconv.FormatInt(int64(padding), 10)}}
	}
	cmd.Dir, cmd.Env, cmd.SysProcAttr = "/", []string{"GOMAXPROCS=1"}, &syscall.SysProcAttr{Ptrace: true, Setsid: true}
	if err := proc.Start(cmd); err != nil {
		return err
	}
	defer cmd.Process.Release() //nolint:errcheck // It has been reaped.
	pid, kill := cmd.Process.Pid, func() { _ = cmd.Process.Kill() }
	defer context.AfterFunc(wanted, kill)()
	if nextStop(pid) == 0 {
		return errors.New("it died at once")
	}
	err := cmp.Or(unix.PtraceSetOptions(pid, unix.PTRACE_O_TRACEEXIT|unix.PTRACE_O_EXITKILL),
		os.WriteFile(fmt.Sprintf("/proc/%d/oom_score_adj", pid), []byte("1000"), 0))
	if err == nil && padding > 0 && !runUntilStopped(pid) { // Before the move, which may leave it no CPU.
		return errors.New("it died before it was padded")
	}
	if err = cmp.Or(err, dying.Only(cgroup.CPU, cgroup.Memory).Add(pid)); err != nil {
		kill()
	}
	for nextStop(pid) != 0 {
		if err == nil {
			pauseWhile(wanted, reaperDelay)
		}
		_ = unix.PtraceCont(pid, 0) // A second SIGKILL may have let it go.
	}
	return err
}

// runUntilStopped lets a traced child run until it sends itself SIGSTOP, or reaps it and returns false.
func runUntilStopped(pid int) bool {
	for {
		_ = unix.PtraceCont(pid, 0) // It may have been killed.
		if signal := nextStop(pid); signal == 0 || signal == unix.SIGSTOP {
			return signal != 0
		}
	}
}

// nextStop waits until a traced child stops, and returns the signal. Or it reaps the child, and returns zero.
func nextStop(pid int) unix.Signal {
	for {
		var status unix.WaitStatus
		switch _, err := unix.Wait4(pid, &status, 0, nil); {
		case errors.Is(err, unix.EINTR):
		case err == nil && status.Stopped():
			return status.StopSignal()
		default:
			return 0
		}
	}
}

func pauseWhile(wanted context.Context, most time.Duration) {
	select {
	case <-wanted.Done():
	case <-time.After(most):
	}
}

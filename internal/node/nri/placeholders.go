//go:build linux

package nri

import (
	"context"
	"os/exec"
	"runtime"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/internal/node/linux"
)

// keepResults lasts until release is called. As containerd starts, it discards each container whose cgroup is empty, and with it the
// exit code that its shim holds. So while the runtime is away, each run that must not be repeated gets a placeholder.
func (p *Plugin) keepResults(ctx context.Context) (release func()) {
	ctx, release = context.WithCancel(ctx)
	go func() {
		runtime.LockOSThread() // A placeholder is traced by, and dies with, the thread that started it.
		defer runtime.UnlockOSThread()
		var work sync.WaitGroup
		for _, run := range linux.PodRuns(p.RunDir) {
			var leave func() error
			if err := place(ctx, &work, func(pid int) (err error) { leave, err = run.Accompany(pid); return err }); err != nil {
				if ctx.Err() == nil {
					p.Log.Warn("a container's exit code may be lost while the runtime is away", "container", run.ID, "cause", err)
				}
				continue
			}
			work.Go(func() {
				<-ctx.Done()
				if err := leave(); err != nil {
					p.Log.Warn("a container's log may lack its end", "container", run.ID, "cause", err)
				}
			})
		}
		work.Wait()
	}()
	return release
}

// place gives join a process that is stopped before its first instruction. It needs next to no memory, and has no handler for SIGTERM.
// It is not started in its cgroup, since batch's limits would then hold the plugin up. The caller must keep its thread.
func place(ctx context.Context, alive *sync.WaitGroup, join func(pid int) error) (err error) {
	cmd := exec.CommandContext(ctx, "/proc/self/exe", "-h") // If anything wakes it, it exits.
	cmd.Args[0], cmd.Env = "sublet-placeholder", []string{}
	cmd.SysProcAttr = &syscall.SysProcAttr{Ptrace: true, Pdeathsig: unix.SIGKILL}
	if err := cmd.Start(); err != nil {
		return err
	}
	defer func() {
		if err != nil {
			_ = cmd.Process.Kill() // It may be dead already.
		}
		alive.Go(func() { _ = cmd.Wait() }) // It only ever ends by a signal.
	}()
	pid := cmd.Process.Pid
	if err := unix.Waitid(unix.P_PID, pid, new(unix.Siginfo), unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil); err != nil {
		return err
	}
	if err := cmd.Process.Signal(unix.SIGSTOP); err != nil {
		return err
	}
	if err := unix.PtraceDetach(pid); err != nil {
		return err
	}
	return join(pid)
}

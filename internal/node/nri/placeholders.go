//go:build linux

package nri

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/internal/node/driver/kubelet"
	"sublet.example/sublet/internal/node/linux"
)

// keepResults lasts until release is called. As containerd starts, it discards each container whose cgroup is empty, and with it the
// exit code that its shim holds. So while the runtime is away, each of the lent pods' containers gets a placeholder.
func (p *Plugin) keepResults(ctx context.Context) (release func()) {
	ctx, release = context.WithCancel(ctx)
	go func() {
		for _, run := range linux.PodRuns(p.RunDir) {
			go p.keepResult(ctx, run)
		}
	}()
	return release
}

func (p *Plugin) keepResult(ctx context.Context, run kubelet.Run) {
	finishLog, err := run.HoldOutput()
	if err == nil {
		err = occupy(ctx, run.Join)
	}
	if err == nil && run.SharesPIDs {
		err = occupy(ctx, run.Rejoin)
	}
	if err != nil && ctx.Err() == nil {
		p.Log.Warn("a container's exit code may be lost while the runtime is away", "container", run.ID, "cause", err)
	}
	if <-ctx.Done(); finishLog != nil {
		if err := finishLog(); err != nil {
			p.Log.Warn("a container's log may lack its end", "container", run.ID, "cause", err)
		}
	}
}

// occupy gives join a process that is stopped before its first instruction, and waits until that is killed or ctx ends. The process needs
// next to no memory, and has no handler for SIGTERM. It is not started in its cgroup, since batch's limits would then hold the plugin up.
func occupy(ctx context.Context, join func(pid int) error) (err error) {
	runtime.LockOSThread() // A placeholder is traced by, and dies with, the thread that started it.
	defer runtime.UnlockOSThread()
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
		_ = cmd.Wait() // It only ever ends by a signal.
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
	// The kernel kills a pod as one, except for such a process. Only root may set that.
	_ = os.WriteFile(fmt.Sprintf("/proc/%d/oom_score_adj", pid), []byte("-1000"), 0)
	return join(pid)
}

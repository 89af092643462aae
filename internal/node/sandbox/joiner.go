//go:build linux

package sandbox

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/proc"
	"sublet.example/sublet/internal/node/scratch"
)

// The arguments of the monitor and the joiner.
const monitorArg, joinArg = "monitor", "join"

// joinScript comes between them: $1 is the launcher, and the rest are the v1 cgroups to join. A shell has only one thread to move.
const joinScript = cgroup.ShellJoin + `launcher=$1; shift; for group do join "$group" || exit 127; done; exec "$launcher" ` + joinArg

// commandFile has a commandState. Like the command's own memory, only the node's root can read it, and it goes with the container.
const commandFile = privateFolder + "/command"

// commandState is the part of a plan that a further command needs.
type commandState struct {
	PID       int // In the container.
	Scratch   string
	UID, GID  int
	Namespace *UserNamespace
	Syscalls  []unix.SockFilter
	Env       []string
	Dir       string

	ResidentLimit uint64
}

// leaveState is the launcher's part. It comes before any change of root.
func (p *Plan) leaveState() error {
	state, err := json.Marshal(commandState{os.Getpid(), p.Scratch, p.UID, p.GID, p.Namespace, p.Syscalls, p.Env, p.workingDir(), p.ResidentLimit})
	if err != nil {
		return err
	}
	return os.WriteFile(commandFile, state, 0o600)
}

// monitorMain exits as the command does.
func monitorMain() {
	runtime.LockOSThread() // Only this thread's children are in the container.
	pid, input, err := startJoiner()
	if err != nil {
		fmt.Fprintln(os.Stderr, "the node could not enter the container:", err)
		os.Exit(CannotRunCode)
	}
	closeAll([]*os.File{os.Stdin, os.Stdout, os.Stderr})
	go func() {
		for lifeline := bufio.NewScanner(os.NewFile(lifelineFD, "lifeline")); lifeline.Scan(); {
			_ = unix.Close(input)
			input = -1
		}
		_ = unix.Kill(-pid, unix.SIGKILL)
	}()
	status := reap(pid)
	if status.Signaled() {
		os.Exit(128 + int(status.Signal()))
	}
	os.Exit(status.ExitStatus())
}

// startJoiner also returns the monitor's end of a pipedInput, or else -1.
func startJoiner() (pid, input int, _ error) {
	request := os.NewFile(requestFD, "request")
	defer request.Close()
	r, err := readJoinRequest(request)
	if err != nil {
		return 0, -1, err
	}
	input = -1
	if r.Terminal == nil {
		input, err = unix.Open("/proc/self/fd/0", unix.O_WRONLY|unix.O_CLOEXEC, 0)
		if err != nil {
			return 0, -1, os.NewSyscallError("open", err)
		}
	}
	sys := &syscall.SysProcAttr{Setsid: true, Setctty: r.Terminal != nil}
	if r.CgroupV2 != "" {
		group, err := os.Open(r.CgroupV2)
		if err != nil {
			return 0, -1, err
		}
		defer group.Close()
		sys.UseCgroupFD, sys.CgroupFD = true, int(group.Fd())
	}
	if err := inOrder(proc.WithholdFiles, func() error { return os.NewSyscallError("setns", unix.Setns(waiterFD, unix.CLONE_NEWPID)) }); err != nil {
		return 0, -1, err
	}
	pid, err = proc.StartShell(append([]string{"sh", "-c", joinScript, joinArg, os.Args[0]}, r.CgroupsV1...),
		&syscall.ProcAttr{Dir: "/", Env: os.Environ(), Files: []uintptr{0, 1, 2, requestFD, failureFD}, Sys: sys})
	if err == nil {
		r.Status.noteExec(pid)
	}
	return pid, input, err
}

// joinerMain turns this process into a further command of a container's, and never returns.
func joinerMain() {
	failure := reportOf(join())
	failure.forOwner = true
	failure.exit("")
}

func join() error {
	if os.Getppid() != 0 { // That is how a parent in another PID namespace shows.
		return errors.New("only the agent runs the joiner")
	}
	r, err := readJoinRequest(os.NewFile(requestFD, "request"))
	if err != nil {
		return err
	}
	if err := leaveAgent(); err != nil {
		return err
	}
	p, err := enterContainer()
	if err != nil {
		return fmt.Errorf("the node could not enter the container: %w", err)
	}
	p.Argv = r.Argv
	if r.Terminal != nil && r.Term != "" {
		p.Env = append(slices.DeleteFunc(p.Env, func(pair string) bool { return strings.HasPrefix(pair, "TERM=") }), "TERM="+r.Term)
	}
	return p.run()
}

// enterContainer moves the thread into the namespaces and the root of the container whose PID namespace it is in.
func enterContainer() (*Plan, error) {
	if err := unix.Unshare(unix.CLONE_FS); err != nil { // A thread that shares its root may enter no mount namespace.
		return nil, os.NewSyscallError("unshare", err)
	}
	unix.Umask(commandsUmask)
	if err := enterNamespaces(1, unix.CLONE_NEWNS|unix.CLONE_NEWIPC|unix.CLONE_NEWNET); err != nil {
		return nil, err
	}
	text, err := os.ReadFile(commandFile)
	if err != nil {
		return nil, err
	}
	var s commandState
	err = inOrder(
		func() error { return json.Unmarshal(text, &s) },
		func() error { return enterNamespaces(s.PID, unix.CLONE_NEWUTS|unix.CLONE_NEWCGROUP) }) // The waiter is in neither.
	if err != nil {
		return nil, err
	}
	p := &Plan{UID: s.UID, GID: s.GID, Namespace: s.Namespace, Syscalls: s.Syscalls, Env: s.Env, Dir: s.Dir, ResidentLimit: s.ResidentLimit}
	if p.Namespace != nil { // The launcher has mounted this /proc, out of the command's reach.
		p.userNamespace, err = os.Open(fmt.Sprintf("/proc/%d/ns/user", s.PID))
		if err != nil {
			return nil, err
		}
	}
	return p, chroot(filepath.Join(s.Scratch, scratch.RootDir))
}

func enterNamespaces(ofPID, kinds int) error {
	process, err := proc.Open(ofPID)
	if err != nil {
		return err
	}
	defer process.Close()
	return process.Use(func(pidfd int) error { return os.NewSyscallError("setns", unix.Setns(pidfd, kinds)) })
}

//go:build linux

package sandbox

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"os/exec"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/proc"
)

// A further command joins a running container through two processes of the launcher's program. The monitor stays outside: it forks into
// the container's PID namespace and cgroup, which the agent can't do (see runSpawner), and waits. Its child is the joiner, which enters
// the other namespaces, and then does as the launcher did. This file is the agent's part, and joiner.go is theirs.

// The monitor's files, after the command's three streams. The joiner gets those up to failureFD.
const (
	requestFD  = exitFD // A joinRequest.
	waiterFD   = failureFD + 1
	lifelineFD = failureFD + 2 // Once it ends, as it does with the agent, the monitor kills the command. See also pipedInput.
)

// Running is a container whose command runs.
type Running struct {
	Waiter        *proc.Process
	PID           int // The waiter's.
	Scratch       string
	Status        Status
	UID           int // The node's.
	Group, Parent cgroup.Group
}

type joinRequest struct {
	host.ExecCommand
	Status    Status
	CgroupV2  string   // The container's folder.
	CgroupsV1 []string // The files by which to join it.
}

// Join starts a further command in a container. That is killed once ctx ends.
func (l *Launcher) Join(ctx context.Context, in *Running, command host.ExecCommand) (*host.ExecProcess, error) {
	request := joinRequest{ExecCommand: command, Status: in.Status, CgroupV2: in.Group.String()}
	if !in.Group.V2 {
		request.CgroupV2, request.CgroupsV1 = "", in.Group.JoinFiles(in.Parent)
	}
	var j joining
	defer func() { closeAll(j.theirs) }()
	openStreams := j.openPipes
	if command.Terminal != nil {
		openStreams = func() error { return j.openTerminal(in, *command.Terminal) }
	}
	err := inOrder(openStreams, func() error { return j.openRequest(&request, in.Waiter) }, func() error { return j.startMonitor(ctx, l.Program) })
	if err != nil {
		closeAll(j.ours)
		return nil, err
	}
	j.process.Close = func() { closeAll(j.ours) }
	return &j.process, nil
}

// joining is a Join that is under way.
type joining struct {
	theirs   []*os.File // The monitor's, in order.
	ours     []*os.File
	lifeline *os.File // One of ours.
	process  host.ExecProcess
}

func closeAll(files []*os.File) {
	for _, f := range files {
		_ = f.Close() // Some are closed already.
	}
}

// pipe gives the monitor one end of a new pipe, and returns the other.
func (j *joining) pipe(theyRead bool) (*os.File, error) {
	ours, theirs, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	if theyRead {
		ours, theirs = theirs, ours
	}
	j.ours, j.theirs = append(j.ours, ours), append(j.theirs, theirs)
	return ours, ours.Chmod(0o666) // So that /dev/stdout and its like work.
}

func (j *joining) openPipes() error {
	stdin, noStdin := j.pipe(true)
	stdout, noStdout := j.pipe(false)
	stderr, noStderr := j.pipe(false)
	j.process = host.ExecProcess{Stdin: pipedInput{stdin, j}, Stdout: stdout, Stderr: stderr, Resize: func(host.TerminalSize) {}}
	return errors.Join(noStdin, noStdout, noStderr)
}

// pipedInput is a standard input that the monitor holds open too, until a byte comes on its lifeline. So a command whose agent dies is
// killed before it can take a part of its input for the whole.
type pipedInput struct {
	*os.File
	j *joining
}

func (in pipedInput) Close() error {
	_, err := in.j.lifeline.WriteString("\n")
	return errors.Join(err, in.File.Close())
}

func (j *joining) openTerminal(in *Running, size host.TerminalSize) error {
	master, slave, err := newTerminal(in)
	if err != nil {
		return fmt.Errorf("opening a terminal in the container: %w", err)
	}
	j.ours, j.theirs = []*os.File{master.File}, []*os.File{slave, slave, slave}
	j.process = host.ExecProcess{Stdin: master, Stdout: master, Stderr: strings.NewReader(""), Resize: master.resize}
	master.resize(size)
	return nil
}

// openRequest opens the files from requestFD to waiterFD.
func (j *joining) openRequest(r *joinRequest, waiter *proc.Process) error {
	fd, err := unix.MemfdCreate("request", unix.MFD_CLOEXEC)
	if err != nil {
		return os.NewSyscallError("memfd_create", err)
	}
	request := os.NewFile(uintptr(fd), "request")
	j.theirs = append(j.theirs, request, request) // Nobody reads a joiner's failureFD, since it says all on standard error.
	if err := json.NewEncoder(request).Encode(r); err != nil {
		return err
	}
	return waiter.Use(func(pidfd int) error {
		fd, err := unix.FcntlInt(uintptr(pidfd), unix.F_DUPFD_CLOEXEC, 0)
		if err == nil {
			j.theirs = append(j.theirs, os.NewFile(uintptr(fd), "pidfd"))
		}
		return os.NewSyscallError("fcntl", err)
	})
}

func readJoinRequest(from *os.File) (*joinRequest, error) {
	r := new(joinRequest)
	return r, json.NewDecoder(io.NewSectionReader(from, 0, math.MaxInt32)).Decode(r)
}

func (j *joining) startMonitor(ctx context.Context, program string) error {
	lifeline, err := j.pipe(true)
	if err != nil {
		return err
	}
	j.lifeline = lifeline
	monitor := &exec.Cmd{
		Path: program, Args: []string{program, monitorArg}, Dir: "/", Env: []string{"GOMAXPROCS=1"}, SysProcAttr: &syscall.SysProcAttr{Setsid: true},
		Stdin: j.theirs[unix.Stdin], Stdout: j.theirs[unix.Stdout], Stderr: j.theirs[unix.Stderr], ExtraFiles: j.theirs[requestFD:],
	}
	if err := proc.Start(monitor); err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = lifeline.Close() })
	j.process.Wait = func() (int32, error) {
		if err := monitor.Wait(); monitor.ProcessState == nil || !monitor.ProcessState.Exited() {
			return 0, fmt.Errorf("the node lost track of the command: %w", err)
		}
		return int32(monitor.ProcessState.ExitCode()), nil
	}
	return nil
}

//go:build linux

// Package sandbox runs one command in namespaces of its own, with no privileges, and with only the files that it is meant to see.
//
// An agent makes a [Plan] and starts a [Waiter]: a few lines of sh that are the container's first process. The waiter runs the
// launcher, a program that calls [Main], reads the plan, builds the container's root and becomes the command. Both say how that
// went in files, which [Status] reads, so no process of the agent's is a container's lifeline.
package sandbox

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/node/proc"
	"sublet.example/sublet/internal/node/stdin"
)

// CannotRunCode is the exit code of a command that could not be run, as a shell gives it.
const CannotRunCode = 127

// usualSlack is how many nanoseconds late the kernel may wake a thread, by default.
const usualSlack = 50_000

// Plan is what the agent tells the launcher. It holds the spec's secrets, so it goes through a pipe, never a file.
type Plan struct {
	Version        int // Set by [Launcher.Prepare].
	Scratch        string
	Layers         []string          // None for a bare command.
	Visible        []string          // What a bare command sees of the node.
	Links          map[string]string // Other names of those.
	Hidden, Shared []string
	Spared         []string          // If there are any, they are all that it sees of localSettings.
	NameFiles      map[string]string // In /etc, in place of the node's.
	Cgroups        map[string]string // The folders of its own group, by where it sees them.
	Extras         map[string][]byte // Small files of the node's making, by where it sees them.
	ExtrasDir      string            // Where they are written, beneath /dev.
	Files          []container.File
	UserName       string
	UID, GID       int
	Syscalls       []unix.SockFilter
	Argv, Env      []string
	Dir            string
	Stdin          []byte
	StreamStdin    bool   // Its standard input is in the carrier at InputFD.
	Stderr         string // A FIFO, if standard error is kept apart.
	Message        bool   // It has a file for its last words.
	Checkpoint     string // Where the container sees its checkpoint folder.
	Restored       bool   // That holds what an earlier attempt saved.
}

// planVersion rises when an older launcher would run a container wrongly. Between an upgrade and its restart, the last
// release's agent hands plans of oldestPlan to this launcher.
const planVersion, oldestPlan = 5, 4

// becomeCommand turns this process into a container's command, and never returns. The waiter has it called as root, in
// new PID, mount and IPC namespaces.
func becomeCommand() {
	runtime.LockOSThread() // Privileges and priorities belong to a thread, and this is the one that execs.
	err := launch()
	said := encodeFailure(err)
	_ = unix.Ftruncate(failureFD, 0) // If this fails, so does the next line.
	if _, unheard := fmt.Fprint(os.NewFile(failureFD, "failure"), said); unheard != nil || !IsNodeFault(err) && said != err.Error() {
		fmt.Fprintln(os.Stderr, err)
	}
	os.Exit(CannotRunCode)
}

// withoutNames leaves the spec's words out of an error. Only the task's owner reads its standard error.
func withoutNames(err error) string {
	text := err.Error()
	if e, ok := errors.AsType[*exec.Error](err); ok {
		text = strings.Replace(text, strconv.Quote(e.Name), "its command", 1)
	}
	if e, ok := errors.AsType[*fs.PathError](err); ok {
		text = strings.Replace(text, e.Error(), e.Op+": "+e.Err.Error(), 1)
	}
	return text
}

func launch() error {
	if os.Getppid() != 1 || os.Getpid() > 100 { // Outside new namespaces, the mounts below would be the node's own.
		return errors.New("only the agent runs the launcher")
	}
	var p Plan
	if err := json.NewDecoder(os.Stdin).Decode(&p); err != nil {
		return errors.New(noPlanText)
	}
	if p.Version > planVersion || p.Version < oldestPlan {
		return NodeFault(fmt.Errorf("the agent's plans are of version %d, and this sublet-keeper reads %d to %d", p.Version, oldestPlan, planVersion))
	}
	if err := os.WriteFile("/proc/self/oom_score_adj", []byte("1000"), 0); err != nil { // The kernel kills batch first.
		return NodeFault(err)
	}
	if err := cmp.Or(proc.WithholdFiles(), unix.Setgroups(nil), proc.UseEveryCPU(0), p.openStreams()); err != nil {
		return NodeFault(err)
	}
	if p.StreamStdin {
		if err := stdin.Take(InputFD); err != nil {
			return NodeFault(err)
		}
	}
	if err := onScratch(p.Scratch, p.enterRoot); err != nil {
		return err
	}
	proc.BecomeIdle()
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, usualSlack, 0, 0, 0) // Some threads of the agent pass on more. Only its timers would be late.
	if err := p.dropPrivileges(); err != nil {
		return err
	}
	if err := p.filterSyscalls(); err != nil {
		return NodeFault(fmt.Errorf("loading the seccomp filter: %w", err))
	}
	return p.exec()
}

// filterSyscalls fails on an empty filter. The flag keeps kernels before 5.16 from slowing the command with
// mitigations that protect only itself.
func (p *Plan) filterSyscalls() error {
	program := unix.SockFprog{Len: uint16(len(p.Syscalls)), Filter: unsafe.SliceData(p.Syscalls)}
	_, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_SPEC_ALLOW, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return errno
	}
	return nil
}

func (p *Plan) dropPrivileges() error {
	const ioprioWhoProcess, ioprioIdle = 1, 3 << 13
	if _, _, errno := unix.Syscall(unix.SYS_IOPRIO_SET, ioprioWhoProcess, 0, ioprioIdle); errno != 0 && errno != unix.ENOSYS {
		return fmt.Errorf("ioprio_set: %w", errno)
	}
	for _, limit := range []int{unix.RLIMIT_CORE, unix.RLIMIT_RTPRIO} { // Real-time threads have no quota.
		if err := unix.Setrlimit(limit, &unix.Rlimit{}); err != nil {
			return fmt.Errorf("setrlimit: %w", err)
		}
	}
	for capability := uintptr(0); ; capability++ {
		if err := unix.Prctl(unix.PR_CAPBSET_DROP, capability, 0, 0, 0); errors.Is(err, unix.EINVAL) {
			break // That was past the last.
		} else if err != nil {
			return fmt.Errorf("dropping capabilities: %w", err)
		}
	}
	var none [2]unix.CapUserData
	if err := errors.Join(
		unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0),
		setID(unix.SYS_SETGID, p.GID), setID(unix.SYS_SETUID, p.UID),
		unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &none[0]),
	); err != nil {
		return fmt.Errorf("becoming user %d:%d: %w", p.UID, p.GID, err)
	}
	if unix.Getuid() != p.UID || unix.Getgid() != p.GID { // On 32-bit machines those calls take 16 bits.
		return fmt.Errorf("becoming user %d:%d: the kernel gave another", p.UID, p.GID)
	}
	return nil
}

// setID changes only the calling thread, as the exec ends the others. Package syscall would signal each, and spin until it had answered.
func setID(call uintptr, id int) error {
	if _, _, errno := unix.RawSyscall(call, uintptr(id), 0, 0); errno != 0 {
		return errno
	}
	return nil
}

// openStreams puts the command's standard input in the place of the plan, and opens its other streams only for writing.
// One that can be read polls as readable, which programs take to mean that its reader has gone.
func (p *Plan) openStreams() error {
	open := func(path string, mode, as int) error {
		fd, err := unix.Open(path, mode|unix.O_CLOEXEC, 0)
		if err == nil {
			err = unix.Dup3(fd, as, 0)
		}
		if err != nil {
			return &fs.PathError{Op: "open", Path: path, Err: err}
		}
		return nil
	}
	stdin := os.DevNull
	if len(p.Stdin) > 0 {
		fd, err := unix.MemfdCreate("stdin", unix.MFD_CLOEXEC)
		if err != nil {
			return os.NewSyscallError("memfd_create", err)
		}
		stdin = fmt.Sprint("/proc/self/fd/", fd)
		if err := os.WriteFile(stdin, p.Stdin, 0); err != nil {
			return err
		}
	}
	const stdout = "/proc/self/fd/1"
	return cmp.Or(open(stdin, unix.O_RDONLY, unix.Stdin), open(stdout, unix.O_WRONLY, unix.Stdout), open(cmp.Or(p.Stderr, stdout), unix.O_WRONLY, unix.Stderr))
}

func (p *Plan) exec() error {
	if err := os.Chdir(p.workingDir()); err != nil {
		return err
	}
	for _, pair := range p.Env {
		if path, ok := strings.CutPrefix(pair, "PATH="); ok {
			_ = os.Setenv("PATH", path) // Only LookPath reads it, and fails without it.
		}
	}
	program, err := exec.LookPath(p.Argv[0])
	if err != nil && !errors.Is(err, exec.ErrDot) {
		if len(p.Layers) == 0 && !p.sees("/") && (errors.Is(err, exec.ErrNotFound) || errors.Is(err, fs.ErrNotExist)) {
			return fmt.Errorf("%w; a command with no image sees the node's /usr, and what the agent's --visible adds", err)
		}
		return err
	}
	if err := inOrder(proc.ResetSignals, func() error { return unix.Ftruncate(failureFD, 0) }); err != nil { // From here on, the exit code is the command's.
		return NodeFault(err)
	}
	return &fs.PathError{Op: "exec", Path: program, Err: syscall.Exec(program, p.Argv, p.Env)}
}

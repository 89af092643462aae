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
	Volumes        []string          // The folders that its image declares.
	Visible        []string          // What a bare command sees of the node.
	Links          map[string]string // Other names of those.
	Hidden, Shared []string
	InShared       map[string]bool   // True for each visible path in a shared folder, and false for the folders between, which must not be renamed.
	Spared         []string          // If there are any, they are all that it sees of localSettings.
	NameFiles      map[string]string // In /etc, in place of the node's.
	Cgroups        map[string]string // The folders of its own group, by where it sees them.
	Extras         map[string][]byte // Small files of the node's making, by where it sees them.
	ExtrasDir      string            // Where they are written, beneath /dev.
	Files          []container.File
	Chunks         string // The folder that has their chunks, if they have any.
	UserName       string
	UID, GID       int            // The node's.
	Namespace      *UserNamespace // Nil if it has none.
	Mounts         []container.Mount
	MountsFrom     View
	ResidentLimit  uint64 // Its soft RLIMIT_RSS. Zero means none.
	Syscalls       []unix.SockFilter
	Argv, Env      []string
	Dir            string
	Stdin          []byte
	PipeStdin      bool   // It reads Stdin from a pipe.
	StreamStdin    bool   // Its standard input is in the carrier at InputFD.
	Stderr         string // A FIFO, if standard error is kept apart.
	Message        bool   // It has a file for its last words.
	Checkpoint     string // Where the container sees its checkpoint folder.
	Restored       bool   // That holds what an earlier attempt saved.

	userNamespace *os.File // The launcher makes it.
	staged        *os.Root // See [Plan.openStaged].
	restoredAt    string   // Where Checkpoint leads, if it was restored.
}

// planVersion rises when an older launcher would run a container wrongly. Between an upgrade and its restart, an earlier
// release's agent hands plans as old as oldestPlan to this launcher.
const planVersion, oldestPlan = 6, 4

// oneTmpUntil is the last version whose agent looks in /tmp for an output in /var/tmp.
const oneTmpUntil = 5

// becomeCommand turns this process into a container's command, and never returns. The waiter has it called as root, in
// new PID, mount and IPC namespaces.
func becomeCommand() {
	runtime.LockOSThread() // Privileges and priorities belong to a thread, and this is the one that execs.
	failure := reportOf(launch())
	failure.exit("")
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
	if err := inOrder(leaveAgent, p.openStreams); err != nil {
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
	return p.run()
}

// leaveAgent undoes what this process has inherited, and a command must not.
func leaveAgent() error {
	killFirst := os.WriteFile("/proc/self/oom_score_adj", []byte("1000"), 0)
	return errors.Join(killFirst, proc.WithholdFiles(), unix.Setgroups(nil), proc.UseEveryCPU(0))
}

// run gives up all privileges, and becomes the command. The thread must be in the container's root.
func (p *Plan) run() error {
	proc.AllowNormalPolicy()
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, usualSlack, 0, 0, 0) // Some threads of the agent pass on more. Only its timers would be late.
	if p.Namespace != nil {
		return p.execInUserNamespace()
	}
	if err := p.dropPrivileges(0); err != nil {
		return err
	}
	if err := p.filterCall().do(); err != nil {
		return NodeFault(fmt.Errorf("loading the seccomp filter: %w", err))
	}
	return p.exec()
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
		fd, err := p.holdStdin()
		if err != nil {
			return fmt.Errorf("storing its standard input: %w", err)
		}
		stdin = fmt.Sprint("/proc/self/fd/", fd)
		if err := os.WriteFile(stdin, p.Stdin, 0); err != nil {
			return err
		}
	}
	const stdout = "/proc/self/fd/1"
	return cmp.Or(open(stdin, unix.O_RDONLY, unix.Stdin), open(stdout, unix.O_WRONLY, unix.Stdout), open(cmp.Or(p.Stderr, stdout), unix.O_WRONLY, unix.Stderr))
}

// holdStdin returns an empty file or pipe that has room for all of the stored input, and closes as the command begins.
func (p *Plan) holdStdin() (fd int, _ error) {
	if !p.PipeStdin {
		return unix.MemfdCreate("stdin", unix.MFD_CLOEXEC)
	}
	var ends [2]int
	if err := unix.Pipe2(ends[:], unix.O_CLOEXEC); err != nil {
		return -1, err
	}
	_, err := unix.FcntlInt(uintptr(ends[0]), unix.F_SETPIPE_SZ, len(p.Stdin))
	return ends[0], cmp.Or(err, unix.Fchmod(ends[0], 0o644)) // So that the command's user can open /dev/stdin.
}

// variable returns one of the command's environment, or nothing.
func (p *Plan) variable(name string) (value string) {
	for _, pair := range p.Env {
		if found, ok := strings.CutPrefix(pair, name+"="); ok {
			value = found
		}
	}
	return value
}

func (p *Plan) exec() error {
	if err := os.Chdir(p.workingDir()); err != nil {
		return err
	}
	_ = os.Setenv("PATH", p.variable("PATH")) // Only LookPath reads it, and fails without it.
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
	cause := syscall.Exec(program, p.Argv, p.Env)
	return execError(program, scriptFlaw(program), cause)
}

//go:build linux

package sandbox

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/fifo"
	"sublet.example/sublet/internal/node/output"
	"sublet.example/sublet/internal/node/proc"
	"sublet.example/sublet/internal/node/rundir"
	"sublet.example/sublet/internal/node/scratch"
	"sublet.example/sublet/internal/node/stdin"
)

// waiterScript is the first process of each container: $1 is the launcher, $2 its [scratch.ExitedFile], $3 its folder, and the rest
// are the v1 cgroups to join. It stays root, out of the command's reach, and reaps orphans while it waits. A shell holds a
// tenth of the memory that the smallest Go program does. It is a reader of both streams, so the command gets no SIGPIPE
// while the agent is away.
//
// It stays for as long as any other process does, since that may still have output to write. A notice ends a shell at once, while the program that
// it started is still saving its work, so after one the exit code comes first. Without `command eval`, a shell exits when a fork fails, as it
// does while the others have all of the container's PIDs.
const waiterScript = cgroup.ShellJoin + `launcher=$1 exited=$2 folder=$3; shift 3
for group do join "$group" 2>&4 || exit; done
test ! -p "$folder/` + output.StderrFIFO + `" || exec 7<>"$folder/` + output.StderrFIFO + `"
(exec "$launcher" ` + LaunchArg + ` 2>&1 3>&- 7>&-)
code=$?
exec 2>/dev/null </dev/null
kill -0 -1 && echo $code >"$folder/` + leftFile + `"
looks=0 pause=0.02
while kill -0 -1 && test ! -e "$folder/` + string(rundir.Warned) + `"; do command eval sleep $pause; test $((looks += 1)) -lt 50 || pause=0.25; done
true >"$exited"
echo $code >&3
while kill -0 -1; do command eval sleep 0.05; done`

// The waiter's files. The launcher gets all but exitFD.
const (
	planFD = iota
	outputFD
	signalFD
	exitFD
	failureFD
	idmapFD
	waiterFiles
)

// InputFD is the waiter's file of the carrier of package stdin, if its input is streamed.
const InputFD = waiterFiles

// The arguments with which the launcher's program is run.
const (
	LaunchArg = "launch"
	spawnArg  = "spawn"
)

// Main is the launcher, the spawner of a waiter, a monitor or a joiner, and exits, if that is what the program's arguments ask for.
func Main(args []string) {
	switch {
	case len(args) == 1 && args[0] == LaunchArg:
		becomeCommand()
	case len(args) == 1 && args[0] == monitorArg:
		monitorMain()
	case len(args) == 1 && args[0] == joinArg:
		joinerMain()
	case len(args) > 2 && args[0] == spawnArg:
		if err := spawnInto(args[1], args[2:]); err != nil {
			fmt.Fprint(os.Stderr, err)
			os.Exit(1)
		}
		os.Exit(0)
	}
}

// Launcher prepares waiters. Any goroutine may use it.
type Launcher struct {
	Program string // It calls [Main] with its arguments.
	idmaps  idmaps
}

// Waiter is a container's first process, from before it starts until its command is let go.
type Waiter struct {
	PID   int
	Birth string     // See [proc.BirthOf].
	Input []*os.File // The carrier of a streamed input, or nothing. Open until CloseFiles.

	launcher string
	id       container.ID
	folder   rundir.Folder
	plan     *Plan
	files    [waiterFiles]*os.File
	stderr   *os.File // The first to open that FIFO, if there is one.
	gate     *os.File // The other end of planFD.
}

// Prepare makes a container's run folder, and opens its streams. Unless it fails, call CloseFiles, and either LetGo or Abort.
func (l *Launcher) Prepare(id container.ID, folder rundir.Folder, p *Plan) (*Waiter, error) {
	p.Version = planVersion
	w := &Waiter{launcher: l.Program, id: id, folder: folder, plan: p}
	err := inOrder(w.makeFolder, w.openStreams, func() (err error) {
		w.files[idmapFD], err = l.idmaps.open(p.idmapGroup(), len(p.Layers) == 0 || len(p.Mounts) > 0)
		return err
	}, func() (err error) {
		w.files[planFD], w.gate, err = os.Pipe()
		return err
	})
	if err != nil {
		w.CloseFiles()
		return nil, err
	}
	return w, nil
}

// makeFolder also opens the files that [Status] reads.
func (w *Waiter) makeFolder() error {
	if err := os.Mkdir(string(w.folder), 0o700); err != nil {
		return err
	}
	if err := os.WriteFile(w.folder.Path(errorFile), []byte(nodesFaultTag+launchingText+"\n"), 0o600); err != nil {
		return err
	}
	for fd, name := range map[int]string{signalFD: signalFile, exitFD: exitFile, failureFD: errorFile} {
		f, err := os.OpenFile(w.folder.Path(name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
		if err != nil {
			return err
		}
		w.files[fd] = f
	}
	return nil
}

func (w *Waiter) openStreams() (err error) {
	w.files[outputFD], err = newFIFO(w.folder.Path(output.StdoutFIFO)) // The launcher opens it anew, only for writing.
	if err == nil && w.plan.Stderr != "" {
		w.stderr, err = newFIFO(w.plan.Stderr)
	}
	if err != nil || !w.plan.StreamStdin {
		return err
	}
	carrier, err := stdin.New()
	if err == nil {
		w.Input = append(w.Input, carrier)
	}
	return err
}

// newFIFO lets anyone open it, so that /dev/stdout works; only root can reach it by its path. The file is not in Go's poller.
func newFIFO(path string) (*os.File, error) {
	if err := fifo.Make(path); err != nil {
		return nil, err
	}
	if err := os.Chmod(path, 0o666); err != nil {
		return nil, err
	}
	fd, err := unix.Open(path, unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, &fs.PathError{Op: "open", Path: path, Err: err}
	}
	return os.NewFile(uintptr(fd), path), nil
}

// CloseFiles closes this process's copies of what the waiter inherits.
func (w *Waiter) CloseFiles() {
	for _, f := range slices.Concat(w.files[:], w.Input, []*os.File{w.stderr}) {
		_ = f.Close() // A nil file is fine.
	}
}

// Start starts the waiter in a cgroup of parent's, and in the calling thread's network namespace.
func (w *Waiter) Start(group, parent cgroup.Group) (*proc.Process, error) {
	argv := []string{"sh", "-c", waiterScript, string(w.id), w.launcher, filepath.Join(w.plan.Scratch, scratch.ExitedFile), string(w.folder)}
	files := slices.Concat(w.files[:], w.Input)
	var err error
	if group.V2 {
		w.PID, w.Birth, err = runSpawner(w.launcher, group.String(), argv, files)
	} else {
		var fds []uintptr
		for _, f := range files {
			fds = append(fds, f.Fd()) // Fd also puts the file in blocking mode, as the command expects.
		}
		w.PID, w.Birth, err = forkWaiter(append(argv, group.JoinFiles(parent)...), fds, &syscall.SysProcAttr{})
	}
	if err != nil {
		return nil, err
	}
	waiter, err := proc.Find(w.PID, w.Birth)
	if waiter == nil && err == nil {
		err = errors.New("its first process died at once")
	}
	return waiter, err
}

// LetGo gives the launcher its plan, and so runs the command. A throttled launcher may be slow to read.
func (w *Waiter) LetGo() {
	_ = json.NewEncoder(w.gate).Encode(w.plan) // A launcher that gets less than all of it says so.
	_ = w.gate.Close()
}

// Abort has a waiter that was started exit without running the command.
func (w *Waiter) Abort() { _ = w.gate.Close() }

// runSpawner has another process clone the waiter straight into its v2 group. A process that moves itself there holds
// a lock that every fork on the machine needs, and gets idle priority before it has let go. The agent can't do the
// clone itself: until the throttled child has run, Go's garbage collector would wait for the calling thread, and stop
// all the others.
func runSpawner(launcher, group string, argv []string, files []*os.File) (pid int, birth string, err error) {
	var said, failure bytes.Buffer
	cmd := exec.Command(launcher, append([]string{spawnArg, group}, argv...)...)
	cmd.Dir, cmd.Env, cmd.ExtraFiles, cmd.Stderr = "/", []string{"GOMAXPROCS=1"}, files[:waiterFiles], &failure
	cmd.Stdout = &said
	if len(files) > InputFD { // Not as one more of ExtraFiles: a spawner can't tell how many of those it has.
		cmd.Stdin = files[InputFD]
	}
	if err = proc.Start(cmd); err == nil {
		err = cmd.Wait()
	}
	if err != nil {
		first, _, _ := strings.Cut(failure.String(), "\n")
		return 0, "", errors.New(cmp.Or(first, err.Error()))
	}
	_, err = fmt.Sscan(said.String(), &pid, &birth)
	return pid, birth, err
}

// spawnInto is the other side of runSpawner.
func spawnInto(group string, argv []string) error {
	const firstExtraFile = 3
	var fds []uintptr
	for fd := firstExtraFile; fd < firstExtraFile+waiterFiles; fd++ {
		unix.CloseOnExec(fd)
		fds = append(fds, uintptr(fd))
	}
	dir, err := os.Open(group)
	if err != nil {
		return err
	}
	defer dir.Close()
	pid, birth, err := forkWaiter(argv, append(fds, uintptr(unix.Stdin)), &syscall.SysProcAttr{UseCgroupFD: true, CgroupFD: int(dir.Fd())})
	if err == nil {
		_, err = fmt.Println(pid, birth)
	}
	return err
}

func forkWaiter(argv []string, files []uintptr, sys *syscall.SysProcAttr) (pid int, birth string, err error) {
	sys.Setsid, sys.Cloneflags = true, unix.CLONE_NEWPID|unix.CLONE_NEWNS|unix.CLONE_NEWIPC
	pid, err = proc.StartShell(argv, &syscall.ProcAttr{Dir: "/", Env: []string{"GOMAXPROCS=1"}, Files: files, Sys: sys})
	if err != nil {
		return 0, "", err
	}
	if birth, err = proc.BirthOf(pid); err != nil {
		_ = unix.Kill(pid, unix.SIGKILL) // It is a child that has not been reaped, so the PID is still its own.
		_, _ = unix.Wait4(pid, nil, 0, nil)
	}
	return pid, birth, err
}

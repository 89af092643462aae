//go:build linux

package runner

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/internal/node/collapse"
	"sublet.example/sublet/internal/node/decoy"
	"sublet.example/sublet/internal/node/proc"
	"sublet.example/sublet/internal/node/scratch"
)

// waiterScript is the first process of each container: $1 is the launcher, $2 its exitedFile, $3 its folder, and the rest
// are the v1 cgroups to join. It stays root, out of the command's reach, and reaps orphans while it waits. A shell holds a
// tenth of the memory that the smallest Go program does. It is a reader of both streams, so the command gets no SIGPIPE
// while the agent is away.
//
// It stays for as long as any other process does: see leftovers.go. A notice ends a shell at once, while the program that
// it started is still saving its work, so after one the exit code comes first.
const waiterScript = `launcher=$1 exited=$2 folder=$3; shift 3
for group do echo 0 2>&4 >"$group" || exit; done
test ! -p "$folder/` + stderrFile + `" || exec 7<>"$folder/` + stderrFile + `"
(exec "$launcher" ` + LaunchArg + ` 2>&1 3>&- 7>&-)
code=$?
exec 2>/dev/null </dev/null
kill -0 -1 && echo $code >"$folder/` + leftFile + `"
looks=0 pause=0.02
while kill -0 -1 && test ! -e "$folder/` + warnedFile + `"; do sleep $pause; test $((looks += 1)) -lt 50 || pause=0.25; done
true >"$exited"
echo $code >&3
while kill -0 -1; do sleep 0.05; done`

// The waiter's files. The launcher gets all but exitFD.
const (
	planFD = iota
	outputFD
	signalFD
	exitFD
	failureFD
	idmapFD
	waiterFiles
	inputFD = waiterFiles // Of use only with a streamed input.
)

// The arguments with which the launcher's program is run.
const (
	LaunchArg = "launch"
	spawnArg  = "spawn"
)

// Launch plays one of the launcher's parts and exits, if that is what the program's arguments ask for.
func Launch(args []string) {
	switch {
	case len(args) == 1 && args[0] == LaunchArg:
		becomeCommand()
	case len(args) == 1 && args[0] == collapse.Arg:
		collapse.Main()
		os.Exit(0)
	case len(args) == 2 && args[0] == decoy.Arg:
		decoy.Main(args[1])
	case len(args) == 3 && args[0] == scratch.StamperArg:
		scratch.RunStamper(Layout{RunDir: args[1]}.scratchConfig(args[2]))
		os.Exit(0)
	case len(args) > 2 && args[0] == spawnArg:
		if err := spawnInto(args[1], args[2:]); err != nil {
			fmt.Fprint(os.Stderr, err)
			os.Exit(1)
		}
		os.Exit(0)
	}
}

// startWaiter starts a container's first process, and notes which it is in the task's record.
func (r *Runner) startWaiter(t *task, files []*os.File) (*proc.Process, error) {
	argv := []string{"sh", "-c", waiterScript, string(t.record.ID), r.cfg.Launcher, filepath.Join(r.cfg.scratch(t.record.ID), scratch.ExitedFile), string(t.folder)}
	var err error
	if t.group.V2 {
		t.record.PID, t.record.Birth, err = r.runSpawner(t.group.String(), argv, files)
	} else {
		var fds []uintptr
		for _, f := range files {
			fds = append(fds, f.Fd()) // Fd also puts the file in blocking mode, as the command expects.
		}
		t.record.PID, t.record.Birth, err = forkWaiter(append(argv, t.group.JoinFiles(r.at.Batch)...), fds, &syscall.SysProcAttr{})
	}
	if err != nil {
		return nil, err
	}
	waiter, err := proc.Find(t.record.PID, t.record.Birth)
	if waiter == nil && err == nil {
		err = errors.New("its first process died at once")
	}
	return waiter, err
}

// runSpawner has another process clone the waiter straight into its v2 group. A process that moves itself there holds
// a lock that every fork on the machine needs, and gets idle priority before it has let go. The agent can't do the
// clone itself: until the throttled child has run, Go's garbage collector would wait for the calling thread, and stop
// all the others.
func (r *Runner) runSpawner(group string, argv []string, files []*os.File) (pid int, birth string, err error) {
	var said, failure bytes.Buffer
	cmd := exec.Command(r.cfg.Launcher, append([]string{spawnArg, group}, argv...)...)
	cmd.Dir, cmd.Env, cmd.ExtraFiles, cmd.Stderr = "/", []string{"GOMAXPROCS=1"}, files[:waiterFiles], &failure
	cmd.Stdout = &said
	if len(files) > inputFD { // Not as one more of ExtraFiles: a spawner can't tell how many of those it has.
		cmd.Stdin = files[inputFD]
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

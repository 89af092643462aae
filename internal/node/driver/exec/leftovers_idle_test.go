//go:build linux

package exec

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/base/knownbug"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/output"
	"sublet.example/sublet/internal/node/proc"
	"sublet.example/sublet/internal/node/sandbox"
)

// endWithAQuietWorker is endWithLeftover for one that has yet to print its result.
func endWithAQuietWorker(t *testing.T, listeners ...*os.File) container.End {
	return endWithLeftover(t, "echo $$; read answer; echo result", listeners...)
}

// endWithLeftover returns the end of a command that has exited with 0, and left a real shell. That first prints the id of its one
// child, or else its own. The looks at it follow each other at once, and its cgroup is a folder of plain files.
func endWithLeftover(t *testing.T, script string, listeners ...*os.File) container.End {
	worker := exec.Command("sh", "-c", script)
	worker.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if worker.Dir, worker.ExtraFiles = "/", listeners; os.Getuid() == 0 { // One of root's would pass for the waiter.
		worker.SysProcAttr.Credential = &syscall.Credential{Uid: 65534, Gid: 65534}
	}
	ends, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		t.Fatal(err)
	}
	own, its := os.NewFile(uintptr(ends[0]), "own"), os.NewFile(uintptr(ends[1]), "its")
	defer own.Close()
	worker.Stdin, worker.Stdout = its, its
	if err := errors.Join(worker.Start(), its.Close()); err != nil {
		t.Fatal(err)
	}
	defer func() { _, _ = syscall.Kill(-worker.Process.Pid, syscall.SIGKILL), worker.Wait() }()
	var youngest int
	if _, err := fmt.Fscanln(own, &youngest); err != nil {
		t.Fatal(err)
	}
	var members []byte
	for _, pid := range slices.Compact([]int{worker.Process.Pid, youngest}) {
		for status, there := proc.ReadStatus(pid); there && status.State != proc.Sleeping; status, there = proc.ReadStatus(pid) {
			time.Sleep(time.Millisecond)
		}
		members = fmt.Appendln(members, pid)
	}
	if len(listeners) > 0 && proc.Listens(youngest, func() {}) == proc.Deaf {
		t.Skip("it needs to copy a child's socket")
	}

	dir := t.TempDir()
	left := newTask(Layout{RunDir: dir}, record{ID: "left"})
	left.Group = cgroup.Group{V2: true, Dirs: map[cgroup.Controller]string{cgroup.CPU: dir, cgroup.CPUAcct: dir, cgroup.Memory: dir}}
	if err := errors.Join(os.MkdirAll(string(left.Folder), 0o700), syscall.Mkfifo(left.Folder.Path(output.StdoutFIFO), 0o600),
		os.WriteFile(filepath.Join(dir, "cgroup.procs"), members, 0o600)); err != nil {
		t.Fatal(err)
	}
	for range 2 * leftoverLimit / leftoverLook {
		left.lookAtLeftovers(new(proc.Budget))
		if e := (evidence{Outcome: sandbox.Outcome{Exited: true}, leftovers: left.killedLeftovers()}); len(e.leftovers.Names) > 0 {
			return e.verdict()
		}
	}
	t.Fatal("the worker was never killed")
	return container.End{}
}

func TestAQuietWorkerFailsItsTaskThoughItListensOnAPort(t *testing.T) {
	if end := endWithAQuietWorker(t); end.Reason != container.BadOutput {
		t.Errorf("with no port, its task ended as %+v", end)
	}
	metrics, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer metrics.Close()
	port, err := metrics.File()
	if err != nil {
		t.Fatal(err)
	}
	defer port.Close()
	var broken error
	if end := endWithAQuietWorker(t, port); end.Reason != container.BadOutput {
		broken = fmt.Errorf("it was killed before its result, and its task ended as %v with %d", end.Reason, end.ExitCode)
	}
	knownbug.Shows(t, "quiet-worker-passes-for-a-server", "ended as exited with 0", broken)
}

func TestAnIdleServerWithOnlyAUnixSocketFailsNoTaskWhateverItsParentWaitsFor(t *testing.T) {
	listener, err := net.ListenUnix("unix", &net.UnixAddr{}) // The kernel names it.
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	socket, err := listener.File()
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	const spawn = "sleep 1000 & exec 3>&-; echo $!; "
	if end := endWithLeftover(t, spawn+"wait", socket); end.Reason != container.Exited {
		t.Errorf("with a parent that waits for it, its task ended as %+v", end)
	}
	var broken error
	if end := endWithLeftover(t, spawn+"read event", socket); end.Reason != container.Exited {
		broken = fmt.Errorf("its task ended as %v", end.Reason)
	}
	knownbug.Shows(t, "spawned-server-fails-its-task", "ended as bad_output", broken)
}

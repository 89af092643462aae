//go:build linux

// Package linuxtest makes small real nodes for tests. Each is a cgroup beneath the one that the test runs in, and is
// removed afterwards. The test binary itself plays the keeper and the workloads.
package linuxtest

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/cgroup"
	execdriver "sublet.example/sublet/internal/node/driver/exec"
	"sublet.example/sublet/internal/node/linux"
	"sublet.example/sublet/internal/node/network"
	"sublet.example/sublet/internal/node/proc"
	"sublet.example/sublet/internal/node/sandbox"
	"sublet.example/sublet/internal/node/sandbox/seccomp"
	"sublet.example/sublet/internal/node/scratch"
)

// Patience is how long a test waits for anything. An emulated machine gets longer: a container that writes 320 MiB in
// a second elsewhere takes 30 to 40 s there.
var Patience = func() time.Duration {
	if os.Getenv("SUBLET_TEST_EMULATED") != "" {
		return 3 * time.Minute
	}
	return time.Minute
}()

// RequireVariable names the environment variable that turns a skip for want of root or cgroups into a failure.
const RequireVariable = "SUBLET_TEST_KERNEL"

var (
	programs string // The folder with this binary under each of its names.
	nodes    atomic.Int64
)

// Main is a package's TestMain. roles are more programs for the binary to play, by name.
func Main(m *testing.M, roles map[string]func(args []string) int) {
	all := map[string]func([]string) int{"sublet-keeper": linux.KeeperMain, "load": load}
	maps.Copy(all, roles)
	if role := all[filepath.Base(os.Args[0])]; role != nil {
		os.Exit(role(os.Args[1:]))
	}
	if err := install(all); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	code := m.Run()
	_ = os.RemoveAll(programs)
	os.Exit(code)
}

// install copies the binary to where an unprivileged container can run it.
func install(roles map[string]func([]string) int) (err error) {
	if programs, err = os.MkdirTemp("", "sublet-test"); err != nil {
		return err
	}
	self, err := os.ReadFile("/proc/self/exe")
	if err := cmp.Or(err, os.Chmod(programs, 0o755), os.WriteFile(Program("test"), self, 0o755)); err != nil {
		return err
	}
	for name := range roles {
		err = cmp.Or(err, os.Link(Program("test"), Program(name)))
	}
	return err
}

// Program returns the path under which the test binary plays a role.
func Program(role string) string { return filepath.Join(programs, role) }

// Load returns a command that does the given steps in order. See [load].
func Load(steps ...string) []string { return append([]string{Program("load")}, steps...) }

// Node is a node that no agent has opened yet.
type Node struct {
	linux.Config
	Path  string // Of its parent group, from the test's own.
	Share string // A folder that containers and the test can both write to.
	tb    testing.TB
}

// Memory is the size of a Node.
const Memory = grant.GiB

// ScratchDisk is the room that its containers have for files. Dozens of tests run at once, and each sets that aside.
const ScratchDisk = 256 * grant.MiB

// NewNode makes a node with up to the given number of CPUs. It skips the test if the machine can't.
func NewNode(tb testing.TB, cpus int) *Node {
	tb.Helper()
	return NewNodeOf(tb, cpus, Memory)
}

// NewNodeOf is NewNode with another amount of memory.
func NewNodeOf(tb testing.TB, cpus int, memory grant.Bytes) *Node {
	tb.Helper()
	n := &Node{tb: tb, Path: fmt.Sprintf("sublet-test-%d-%d", os.Getpid(), nodes.Add(1))}
	parent, err := cgroup.Find(n.Path)
	n.Scope = linux.Scope{Parent: parent, Name: "batch", CPUs: someCPUs(cpus), Memory: memory}
	if os.Geteuid() != 0 {
		err = os.ErrPermission
	}
	if err == nil {
		err = n.Scope.Prepare()
	}
	if err != nil {
		_ = parent.Remove()
		if os.Getenv(RequireVariable) != "" {
			tb.Fatal(err)
		}
		tb.Skip("this test needs root and writable cgroups:", err)
	}
	dir := tb.TempDir()
	n.StateDir, n.Share, n.Keeper = filepath.Join(dir, "state"), filepath.Join(programs, n.Path), Program("sublet-keeper")
	n.RunDir = filepath.Join("/dev/shm", n.Path)
	if err := cmp.Or(os.Mkdir(n.Share, 0o777), os.Chmod(n.Share, 0o777)); err != nil {
		tb.Fatal(err)
	}
	syscalls, err := seccomp.Filter()
	if err != nil {
		tb.Fatal(err)
	}
	const nobody = 65534
	n.Log = slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelWarn}))
	n.Containers = execdriver.Options{
		Access: sandbox.Access{Default: sandbox.User{UID: nobody, GID: nobody}, BareCommands: true, UserNamespaces: true, Syscalls: syscalls},
		View:   sandbox.View{Shared: []string{programs}}, Network: new(network.Private),
		PIDs: 256, Scratch: grant.GiB, LogSize: grant.MiB, LogsKept: 16 * grant.MiB,
		Volume: scratch.Sizing{Exactly: ScratchDisk},
	}
	tb.Cleanup(func() {
		if logs, _ := filepath.Glob(filepath.Join(n.RunDir, "*", "keeper.log")); tb.Failed() && len(logs) > 0 {
			said, _ := os.ReadFile(logs[0])
			tb.Logf("at %s, the keeper of %s had said:\n%s", time.Now().Format(time.TimeOnly), n.Path, said)
		}
		if err := cmp.Or(linux.Remove(n.Scope, n.RunDir, n.StateDir), network.Remove(n.Scope.NetworkGroup()), parent.Remove()); err != nil {
			tb.Error(err)
		}
	})
	return n
}

// someCPUs spreads the nodes of parallel tests over the CPUs that this process may use.
func someCPUs(n int) string {
	var allowed unix.CPUSet
	_ = unix.SchedGetaffinity(0, &allowed) // With none, making the node fails.
	n = min(n, allowed.Count())
	skip, list := (os.Getpid()+int(nodes.Load())*n)%(allowed.Count()-n+1), ""
	for cpu := 0; n > 0; cpu++ {
		if !allowed.IsSet(cpu) {
			continue
		}
		if skip--; skip < 0 {
			list, n = list+","+strconv.Itoa(cpu), n-1
		}
	}
	return list[min(1, len(list)):]
}

// Batch returns batch's group.
func (n *Node) Batch() cgroup.Group { return n.Scope.Parent.Child(n.Scope.Name) }

// Lose removes a folder in which the keeper or the disk watchdog may still be making files.
func (n *Node) Lose(dir string) {
	n.tb.Helper()
	Eventually(n.tb, dir+" is gone", func() bool { return os.RemoveAll(dir) == nil })
}

// Signal makes the file that a load's "await" step waits for.
func (n *Node) Signal(name string) {
	if err := os.WriteFile(n.File(name), nil, 0o644); err != nil {
		n.tb.Fatal(err)
	}
}

// File returns a path in the shared folder.
func (n *Node) File(name string) string { return filepath.Join(n.Share, name) }

// Service is a process in a group of its own, beside batch.
type Service struct {
	Group cgroup.Group
	cmd   *exec.Cmd
	lines *bufio.Scanner
	tb    testing.TB
}

// Service starts a load in a new group.
func (n *Node) Service(name string, steps ...string) *Service {
	n.tb.Helper()
	return n.ServiceOf(name, Load(steps...)...)
}

// ServiceOf is Service for any command.
func (n *Node) ServiceOf(name string, argv ...string) *Service {
	n.tb.Helper()
	s := &Service{Group: n.Scope.Parent.Child(name), tb: n.tb}
	if err := s.Group.Make(); err != nil {
		n.tb.Fatal(err)
	}
	s.cmd = commandIn(s.Group, argv...)
	s.cmd.Stderr = os.Stderr
	out, err := s.cmd.StdoutPipe()
	if err := cmp.Or(err, s.cmd.Start()); err != nil {
		n.tb.Fatal(err)
	}
	s.lines = bufio.NewScanner(out)
	n.tb.Cleanup(s.Stop)
	return s
}

// Heard waits for the load's next line, and returns it.
func (s *Service) Heard() string {
	s.tb.Helper()
	if !s.lines.Scan() {
		s.tb.Fatal("the service died:", cmp.Or(s.lines.Err(), io.EOF))
	}
	return s.lines.Text()
}

// Stop kills the service and removes its group.
func (s *Service) Stop() {
	if s.cmd.ProcessState != nil {
		return
	}
	_ = s.cmd.Process.Kill()
	_ = s.cmd.Wait()
	Eventually(s.tb, "the service's group is removed", func() bool { return s.Group.Remove() == nil })
}

// Eventually waits until ok holds.
func Eventually(tb testing.TB, what string, ok func() bool) {
	tb.Helper()
	poll(tb, what, shortestNap, ok)
}

// Patiently is Eventually for what is costly to ask, and stays true. It asks less often as time goes by, since batch gets only the
// CPU that the test and the agent leave.
func Patiently(tb testing.TB, what string, ok func() bool) {
	tb.Helper()
	poll(tb, what, 200*time.Millisecond, ok)
}

const shortestNap = 2 * time.Millisecond

func poll(tb testing.TB, what string, longestNap time.Duration, ok func() bool) {
	tb.Helper()
	began := time.Now()
	for ; !ok(); time.Sleep(min(max(time.Since(began)/20, shortestNap), longestNap)) {
		if time.Since(began) > Patience {
			tb.Fatal("gave up waiting until " + what)
		}
	}
	if took := time.Since(began); took > Patience/4 {
		tb.Logf("a slow wait: %v until %s", took.Round(time.Second), what)
	}
}

// commandIn returns a command that joins a group before it runs, with no other confinement.
func commandIn(g cgroup.Group, argv ...string) *exec.Cmd {
	const script = cgroup.ShellJoin + `until [ "$1" = -- ]; do join "$1" || exit; shift; done; shift; exec "$@"`
	return exec.Command(proc.Shell, slices.Concat([]string{"-c", script, "sh"}, g.JoinFiles(g), []string{"--"}, argv)...)
}

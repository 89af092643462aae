//go:build linux

package daemon

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/linux"
	"sublet.example/sublet/internal/node/linux/linuxtest"
	"sublet.example/sublet/internal/node/usher"
	"sublet.example/sublet/mono"
)

// guardedNode has sentries both as services and as batch.
type guardedNode struct {
	*cluster
	board       *usher.Board
	cpus, begun cgroup.Set // The sentries begin on only some, if there are enough.
	logs        map[string]*sentryLog
	services    []cgroup.Group
	groups      []cgroup.Group // Of all sentries.
	owner       *linuxtest.Service
}

// This test is not parallel, since batch is moved only to a core that is idle.
func TestUshersLeaveNoTraceOnThreadsWhateverIsKilledOrFrozen(t *testing.T) {
	linuxtest.NeedUshers(t)
	moves, stops, kills := int64(500), 200, 12
	if os.Getenv("SUBLET_TEST_EMULATED") != "" {
		moves, stops, kills = 50, 20, 2
	}
	n := newGuardedNode(t)
	ushers := n.ushers(0)
	n.awaitMoves(4*moves, 4*moves)
	n.grow(ushers)
	n.awaitMoves(moves, moves)

	t.Log("the ushers, the agent and the keeper are frozen")
	for _, freeze := range []func(...int) (thaw func()){n.stopAll, n.freezeAll} {
		ushers = n.ushers(0)
		agent, keeper := n.agent.Process.Pid, n.keeper(0)
		thawOthers := freeze(agent, keeper) // So nobody replaces the ushers, or could clear up after them.
		for range stops {
			n.awaitMoves(1, 0)
			thaw := freeze(ushers)
			n.expectNoTrace()
			thaw()
		}
		thaw := freeze(ushers)
		linuxtest.Eventually(t, "the board shows the stall", func() bool { return n.board.Read(mono.Now()).Moves == host.MovesNothing })
		thawOthers()
		n.ushers(ushers)
		thaw()
		n.awaitDeath(ushers)
		n.awaitMoves(moves, moves)
	}

	t.Log("the agent and the keeper are killed")
	ushers = n.ushers(0)
	n.signal(n.keeper(0), syscall.SIGKILL)
	n.stop(syscall.SIGKILL)
	n.awaitDeath(ushers)
	n.expectNoTrace()

	t.Log("the ushers are killed") // The test starts them, since an agent would wait longer each time.
	n.command = append(n.command, "--ushers=off")
	n.launch()
	for range kills {
		cmd := exec.CommandContext(t.Context(), n.Keeper, "ushers", "--board", sure(linux.UshersBoard(n.RunDir)), "--cpus", n.cpus.String(), "--moves", "all")
		if cmd.Stderr = os.Stderr; cmd.Start() != nil {
			t.Fatal("the ushers did not start")
		}
		n.awaitMoves(moves/10, moves/10)
		_, _ = cmd.Process.Kill(), cmd.Wait()
		n.expectNoTrace()
	}
	n.expectAlive()
	t.Logf("on the CPUs %v: %+v", n.cpus, n.board.Counts())
}

func newGuardedNode(t *testing.T) *guardedNode {
	c := newCluster(t, 8, "--ushers=all", "--services=cgroup=web-* cpu=0.1 memory=64Mi", "--services=cgroup=owner* cpu=2 memory=64Mi")
	n := &guardedNode{cluster: c, cpus: sure(cgroup.ParseCPUs(c.Scope.CPUs)), logs: map[string]*sentryLog{}}
	owned := sure(cgroup.WholeCores(n.cpus[len(n.cpus)-1:])).Within(n.cpus)
	if n.begun = n.cpus.Without(owned); len(n.begun) < 2 {
		n.begun = n.cpus
	} else { // The agent keeps batch off them.
		n.owner = c.Service("owner", "say")
		n.owner.Heard()
		n.confine(n.owner.Group, owned)
	}
	c.launch()
	n.board = c.board()
	linuxtest.Eventually(t, "batch has its CPUs", func() bool { return slices.Equal(sure(c.Batch().Effective(cgroup.CPUs)), n.begun) })
	for i := range max(2, len(n.cpus)/2) {
		command := func(name string) []string {
			n.logs[name] = openSentryLog(c.File(name))
			return []string{"env", "GODEBUG=containermaxprocs=0", linuxtest.Program("sentry"), c.File(name), fmt.Sprint(i == 0)} // A quota is no usher's doing.
		}
		name := fmt.Sprint("web-", i)
		group := c.Scope.Parent.Child(name)
		n.confine(group, n.begun)
		c.ServiceOf(name, command(name)...).Heard()
		id := container.ID(fmt.Sprint("task-", i))
		c.start(id, &container.Spec{Command: command(string(id)), Request: grant.Resources{CPU: 400, Memory: 96 * grant.MiB}})
		c.hear(id, "ready")
		n.services, n.groups = append(n.services, group), append(n.groups, group, c.Batch().Leaf("c-"+string(id)))
	}
	return n
}

func (n *guardedNode) confine(g cgroup.Group, cpus cgroup.Set) {
	if err := cmp.Or(n.Scope.Parent.Delegate(cgroup.CPUSet), g.Make(), g.SetCPUs(cpus.String())); err != nil {
		n.t.Fatal(err)
	}
}

// awaitMoves waits for so many more of the services' threads, and of batch's.
func (n *guardedNode) awaitMoves(services, batch int64) {
	n.t.Helper()
	from := n.board.Counts()
	linuxtest.Eventually(n.t, fmt.Sprintf("%d of the services' threads are moved, and %d of batch's", services, batch), func() bool {
		n.expectNoHarm()
		now := n.board.Counts()
		return now.Services-from.Services >= services && now.Batch-from.Batch >= batch
	})
}

func (n *guardedNode) expectNoHarm() {
	for name, log := range n.logs {
		if length := log.harmed.Load(); length > 0 {
			n.t.Fatalf("%s: %s", name, log.harm[:length])
		}
	}
}

func (n *guardedNode) expectAlive() {
	n.t.Helper()
	for name, log := range n.logs {
		for i := range log.rounds {
			from := log.rounds[i].Load()
			linuxtest.Eventually(n.t, fmt.Sprint(name, " goes on with duty ", i), func() bool { return log.rounds[i].Load() > from })
		}
	}
	n.expectNoHarm()
}

func (n *guardedNode) threads() (all []int) {
	for _, g := range n.groups {
		threads := sure(g.Threads())
		if len(threads) < len(sentryLog{}.rounds) {
			n.t.Fatalf("the sentry in %s has died; the ends are %+v", g, n.ended())
		}
		all = append(all, threads...)
	}
	return all
}

// expectNoTrace is for when no usher can run. It looks at the priority in force, which is all that shows of one that is lent.
func (n *guardedNode) expectNoTrace() {
	n.t.Helper()
	n.expectNoHarm()
	for _, thread := range n.threads() {
		if stat := statOf(thread); stat.Priority < 0 || stat.RTPriority != 0 {
			n.t.Fatalf("a thread was left with real-time priority: %+v", stat)
		}
	}
}

// statOf is empty for a thread that has exited.
func statOf(thread int) (stat procfs.ProcStat) {
	if p, err := procfs.NewProc(thread); err == nil {
		stat, _ = p.Stat()
	}
	return stat
}

// grow gives all of the node's CPUs to every sentry. Other ushers must then serve them.
func (n *guardedNode) grow(ushers int) {
	if n.owner == nil {
		return
	}
	noteGrowth := func() {
		if !linux.KernelBefore(6, 2) {
			return
		}
		for _, log := range n.logs {
			log.growth.Add(1)
		}
	}
	noteGrowth()
	n.owner.Stop()
	for _, g := range n.services {
		n.confine(g, n.cpus)
	}
	for _, thread := range n.threads() {
		linuxtest.Eventually(n.t, fmt.Sprint("thread ", thread, " follows its cpuset"), func() bool {
			var mask unix.CPUSet
			return unix.SchedGetaffinity(thread, &mask) != nil || mask.Count() == len(n.cpus)
		})
	}
	noteGrowth()
	n.awaitDeath(ushers)
	next := n.ushers(ushers)
	if args := sure(sure(procfs.NewProc(next)).CmdLine()); !slices.Contains(args, n.cpus.String()) {
		n.t.Errorf("the ushers are %q, and the node has the CPUs %v", args, n.cpus)
	}
}

// stopAll returns once SIGSTOP has stopped every thread of the processes.
func (n *guardedNode) stopAll(pids ...int) (thaw func()) {
	for _, pid := range pids {
		n.signal(pid, syscall.SIGSTOP)
		linuxtest.Eventually(n.t, "it has stopped", func() bool {
			return !slices.ContainsFunc(sure(procfs.AllThreads(pid)), func(p procfs.Proc) bool { return cmp.Or(statOf(p.PID).State, "T") != "T" })
		})
	}
	return func() {
		for _, pid := range pids {
			_ = syscall.Kill(pid, syscall.SIGCONT) // It may have been killed.
		}
	}
}

// freezeAll does the same with the cgroup freezer.
func (n *guardedNode) freezeAll(pids ...int) (thaw func()) {
	ice := n.Scope.Parent.Child(fmt.Sprint("ice-", pids[0])).Only(cgroup.Freezer, cgroup.Memory)
	if !ice.CanFreeze() {
		return n.stopAll(pids...)
	}
	if !ice.Exists() {
		if err := ice.Make(); err != nil {
			n.t.Fatal(err)
		}
		n.t.Cleanup(func() { n.clear(ice) })
		for _, pid := range pids {
			if err := ice.Add(pid); err != nil {
				n.t.Fatal(err)
			}
		}
	}
	if err := ice.Freeze(); err != nil {
		n.t.Fatal(err)
	}
	linuxtest.Eventually(n.t, "it is frozen", func() bool {
		v1, _ := os.ReadFile(filepath.Join(ice.Dirs[cgroup.Freezer], "freezer.state"))
		v2, _ := os.ReadFile(filepath.Join(ice.Dirs[cgroup.Freezer], "cgroup.events"))
		return string(v1) == "FROZEN\n" || strings.Contains(string(v2), "frozen 1")
	})
	return func() { _ = ice.Thaw() } // The next wait shows whether it worked.
}

func (n *guardedNode) clear(ice cgroup.Group) {
	linuxtest.Eventually(n.t, "the freezer's group is removed", func() bool {
		pids, _ := ice.Charged()
		for _, pid := range pids {
			_ = syscall.Kill(pid, syscall.SIGKILL)
		}
		return ice.Thaw() == nil && ice.Remove() == nil
	})
}

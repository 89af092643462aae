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

	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/control"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/linux"
	"sublet.example/sublet/internal/node/linux/linuxtest"
	"sublet.example/sublet/internal/node/proc"
	nodestatus "sublet.example/sublet/internal/node/status"
	"sublet.example/sublet/internal/node/usher"
	"sublet.example/sublet/internal/ops/explain"
	"sublet.example/sublet/mono"
)

// ushersAre waits until the agent's status says so, and returns that status.
func (c *cluster) ushersAre(what string, ok func(linux.UsherState) bool) (s *nodestatus.Status) {
	c.t.Helper()
	linuxtest.Patiently(c.t, "the ushers are "+what, func() bool {
		s, _ = nodestatus.Read(c.RunDir)
		return s != nil && ok(s.Ushers)
	})
	return s
}

// The tests that call the doctor are not parallel, since its trial container must find idle CPU.
func TestUshersThatCannotWorkLeaveANodeLendingAndSayingWhy(t *testing.T) {
	const why = "this kernel has no BTF"
	keeper := filepath.Join(t.TempDir(), "keeper")
	script := fmt.Sprintf("#!/bin/sh\n[ \"$1\" = ushers ] || exec %s \"$@\"\nprintf '%s\\nmore\\n' >&2\nexit 1\n", linuxtest.Program("sublet-keeper"), why)
	c := newCluster(t, 1, "--ushers=all", "--keeper", keeper)
	writeProgram(t, keeper, script)
	c.launch()
	s := c.ushersAre("tried again", func(u linux.UsherState) bool { return u.Starts >= 2 })
	var printed strings.Builder
	if err := s.Print(&printed, s.Written); err != nil || s.Trouble != "" || s.Ushers.Moves != linux.UshersOff {
		t.Errorf("%v; the node has %q and %+v", err, s.Trouble, s.Ushers)
	}
	said := "none work, so cores stay spare for the services: " + why
	if !strings.Contains(printed.String(), "Ushers: "+said+".\n") {
		t.Errorf("the status does not say why:\n%s", printed.String())
	}
	settings, _, err := parse(c.command[1:]...)
	if err != nil {
		t.Fatal(err)
	}
	findings := Doctor(t.Context(), settings)
	if !findings.Fit() || !slices.ContainsFunc(findings, func(f Finding) bool { return f.Check == "ushers" && f.Verdict == Warning && f.Saw == said }) {
		t.Errorf("%+v", findings)
	}
}

// writeProgram keeps other tests from forking meanwhile. A child that held the file open would make it too busy to run.
func writeProgram(t *testing.T, path, text string) {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	if err := os.WriteFile(path, []byte(text), 0o755); err != nil {
		t.Fatal(err)
	}
}

// ushers waits until this agent has ushers other than the given ones, which work, and returns their PID.
func (c *cluster) ushers(not int) (pid int) {
	c.t.Helper()
	board := c.board()
	defer func() {
		if s, err := nodestatus.Read(c.RunDir); err == nil && c.t.Failed() {
			c.t.Logf("the agent says %+v", s.Ushers)
		}
	}()
	linuxtest.Patiently(c.t, "ushers run", func() bool {
		for _, p := range sure(procfs.AllProcs()) {
			if stat, _ := p.Stat(); stat.PPID == c.agent.Process.Pid && stat.Comm == linux.UshersName && p.PID != not {
				pid = p.PID
			}
		}
		return pid != 0
	})
	c.awaitBeat(board)
	return pid
}

// anyUshers is zero for a node that has none.
func (c *cluster) anyUshers() (pid int) {
	s := c.ushersAre("started", func(u linux.UsherState) bool { return u.Why != "they are starting" })
	if cmp.Or(s.Ushers.Moves, linux.UshersOff) == linux.UshersOff {
		return 0
	}
	return c.ushers(0)
}

// awaitBeat waits for one that no earlier ushers can have left.
func (c *cluster) awaitBeat(board *usher.Board) {
	c.t.Helper()
	since := mono.Now()
	linuxtest.Eventually(c.t, "the ushers work", func() bool {
		return board.Read(max(mono.Now(), since.Add(host.UsherSilence))).Moves != host.MovesNothing
	})
}

func (c *cluster) board() *usher.Board {
	board := sure(usher.OpenBoard(sure(linux.UshersBoard(c.RunDir))))
	c.t.Cleanup(func() { _ = board.Close() })
	return board
}

// awaitDeath does not wait for a parent to notice.
func (c *cluster) awaitDeath(pid int) {
	c.t.Helper()
	if p, err := proc.Open(pid); err == nil {
		defer p.Close()
		linuxtest.Eventually(c.t, fmt.Sprint(pid, " has exited"), p.Exited)
	}
}

func TestUshersAreReplacedAndNeverLeftBehind(t *testing.T) {
	t.Parallel()
	linuxtest.NeedUshers(t)
	c := newCluster(t, 4, "--ushers=all")
	c.launch()
	pid := c.ushers(0)
	c.ushersAre("shown as working", func(u linux.UsherState) bool { return u.Moves == linux.UshersAll && u.Why == "" })
	groups := func(pid int) string { return string(sure(os.ReadFile(fmt.Sprintf("/proc/%d/cgroup", pid)))) }
	if theirs, agents := groups(pid), groups(c.agent.Process.Pid); theirs != agents {
		t.Errorf("they are in\n%sand the agent is in\n%s", theirs, agents)
	}
	for _, end := range []func(){
		func() { c.signal(pid, syscall.SIGKILL) },
		func() { c.signal(pid, syscall.SIGSTOP) },
		func() {
			_ = linux.SwitchOff(c.StateDir, true)
			c.awaitDeath(pid)
			c.ushersAre("off with the node", func(u linux.UsherState) bool { return u.Why == "the node lends nothing" })
			_ = linux.SwitchOff(c.StateDir, false)
		},
		func() { c.signal(pid, syscall.SIGSTOP); c.stop(syscall.SIGKILL); c.awaitDeath(pid); c.launch() },
		func() { c.stop(syscall.SIGTERM); c.awaitDeath(pid); c.launch() },
	} {
		end()
		c.awaitDeath(pid)
		pid = c.ushers(pid)
	}
}

func TestUshersWorkForAnAgentWhoseCgroupHasNoRealTimeBudget(t *testing.T) {
	t.Parallel()
	linuxtest.NeedUshers(t)
	c := newCluster(t, 4, "--ushers=batch")
	agents := c.Scope.Parent.Child("agent")
	if err := cmp.Or(agents.Make(), linux.SwitchOff(c.StateDir, true)); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.stop(syscall.SIGKILL); _ = control.Destroy(agents, agents) })
	c.agent = exec.Command(c.command[0], c.command[1:]...)
	if err := cmp.Or(c.agent.Start(), agents.Add(c.agent.Process.Pid), linux.SwitchOff(c.StateDir, false)); err != nil {
		t.Fatal(err)
	}
	if agents.BudgetsRealTime() && agents.Dirs[cgroup.CPU] == agents.Dirs[cgroup.CPUAcct] { // Their use could then not be the node's.
		c.ushersAre("refused", func(u linux.UsherState) bool { return strings.Contains(u.Why, "has no cpu.rt_runtime_us") })
		return
	}
	c.ushersAre("shown as working", func(u linux.UsherState) bool { return u.Moves == linux.UshersBatch && u.Why == "--ushers is batch" })
	pid := c.ushers(0)
	if counted := sure(os.ReadFile(filepath.Join(agents.Dirs[cgroup.CPUAcct], "cgroup.procs"))); !slices.Contains(strings.Fields(string(counted)), fmt.Sprint(pid)) {
		t.Error("their CPU is not counted with the agent's")
	}
}

func TestUshersAreTriedByTheDoctor(t *testing.T) {
	linuxtest.NeedUshers(t)
	c := newCluster(t, 4, "--ushers=all", "--keeper", linuxtest.Program("sublet-keeper"))
	settings, _, err := parse(c.command[1:]...)
	if err != nil {
		t.Fatal(err)
	}
	if findings := Doctor(t.Context(), settings); !slices.Contains(findings, Finding{Check: "ushers", Verdict: OK, Saw: explain.UshersMove("all")}) {
		t.Errorf("%+v", findings)
	}
}

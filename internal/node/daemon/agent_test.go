//go:build linux

package daemon

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/lab/kit/reserve"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/linux"
	"sublet.example/sublet/internal/node/linux/linuxtest"
	nodestatus "sublet.example/sublet/internal/node/status"
)

const small = 64 * grant.MiB

func least(cpu grant.MilliCPU) bool { return cpu == cgroup.LeastCPU }
func lent(cpu grant.MilliCPU) bool  { return cpu > cgroup.LeastCPU }

func TestARestartNeverRunsFinishedWorkAgain(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2)
	c.deaf = true
	c.launch()
	spec := &container.Spec{Command: linuxtest.Load("append="+c.File("lines"), "exit=0"), Request: grant.Resources{CPU: 100, Memory: small}}
	c.start("once", spec)
	c.expectEnd("once", container.Exited, 0)

	c.stop(syscall.SIGKILL) // Before the ledger has the end.
	c.launch()
	c.until("the end is reported again", func() bool { return len(c.ends["once"]) == 2 })
	c.offer("once", spec)

	c.with(func() { c.deaf = false })
	c.stop(syscall.SIGKILL)
	c.launch()
	linuxtest.Eventually(t, "the end is forgotten", func() bool {
		left, _ := os.ReadDir(c.StateDir + "/ends")
		return len(left) == 0
	})
	c.stop(syscall.SIGKILL) // And after.
	c.launch()
	c.expectEnd("once", container.Exited, 0)
	if lines, _ := os.ReadFile(c.File("lines")); string(lines) != "ran\n" || len(c.held) > 0 || len(c.ends["once"]) != 3 {
		t.Errorf("the file has %q; the node holds %v, and reported %v", lines, c.held, c.ends)
	}
}

func TestARestartAdoptsEveryContainerAndKeepsTheLimits(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2)
	c.launch()
	for i := range 6 {
		c.load(container.ID(fmt.Sprint("c", i)), small, "say=ready", "await="+c.File("go"), fmt.Sprint("exit=", i))
	}
	for _, sig := range []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM} {
		c.stop(sig)
		c.quotaIs("the least, under the keeper", least)
		if limits, _ := c.Batch().Limits(); limits.Memory == 0 {
			t.Error("batch has no memory cap while the agent is away")
		}
		c.launch()
		c.quotaIs("back", lent)
		if len(c.held) != 6 || len(c.ended()) > 0 {
			t.Fatalf("after %v the node holds %v, and %v have ended", sig, c.held, c.ended())
		}
	}
	c.Signal("go")
	for i := range 6 {
		c.expectEnd(container.ID(fmt.Sprint("c", i)), container.Exited, int32(i))
	}
}

func TestAnExitCodeNeedsNeitherAgentNorKeeper(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2)
	c.launch()
	c.load("first", small, "say=ready", "await="+c.File("first"), "say=alone", "exit=41")
	c.load("second", small, "say=ready", "await="+c.File("second"), "exit=42")
	keeper := c.keeper(0)
	c.stop(syscall.SIGKILL)
	c.quotaIs("the least, under the keeper", least)
	c.Signal("first")
	linuxtest.Eventually(t, "the first has exited", func() bool { return !c.running("first") })
	c.launch()
	c.expectEnd("first", container.Exited, 41)
	c.hear("first", "alone") // The keeper held its output.

	c.signal(c.agent.Process.Pid, syscall.SIGSTOP)
	c.signal(keeper, syscall.SIGKILL)
	c.stop(syscall.SIGKILL)
	c.Signal("second")
	linuxtest.Eventually(t, "the second has exited", func() bool { return !c.running("second") })
	c.launch()
	c.expectEnd("second", container.Exited, 42)
}

func TestADeadOrFrozenKeeperIsReplaced(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2)
	c.launch()
	c.load("steady", small, "say=ready")
	keeper := c.keeper(0)
	for _, sig := range []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM, syscall.SIGSTOP} {
		c.signal(keeper, sig)
		linuxtest.Eventually(t, "that keeper is gone", func() bool { return syscall.Kill(keeper, 0) != nil })
		keeper = c.keeper(keeper)
	}
	c.stop(syscall.SIGKILL)
	c.quotaIs("the least, under the last keeper", least)
	if !c.running("steady") {
		t.Error("the container did not outlive its keepers")
	}
}

// squeeze has a service take most of the node's memory, and checks that just the cheapest container paid for it.
func squeeze(t *testing.T, meanwhile func(*cluster), afterwards func(*cluster)) {
	t.Parallel()
	c := newCluster(t, 2, "--services", "cgroup=web")
	steps := []string{"say", "await=" + c.File("grow")}
	// In steps, since a node this small has no reserve for a rush. On a busy machine a kill makes room for three seconds of them.
	sizes := slices.Concat(slices.Repeat([]string{"24Mi"}, 15), slices.Repeat([]string{"4Mi"}, 30))
	for i, size := range sizes {
		steps = append(steps, "hold="+size, "say", "await="+c.File(fmt.Sprint(i)))
	}
	web := c.Service("web", steps...)
	web.Heard()
	c.launch()
	for id, priority := range map[container.ID]int32{"dear": 1, "cheap": 0, "dearer": 2} {
		c.start(id, &container.Spec{Command: linuxtest.Load("hold=160Mi", "say=ready"), Priority: priority, Request: grant.Resources{CPU: 100, Memory: 192 * grant.MiB}})
		c.hear(id, "ready")
	}
	c.awaitHuge("dear", "cheap", "dearer") // Or the keeper would find them too slow to free.
	meanwhile(c)
	c.Signal("grow")
	for i := range sizes {
		web.Heard()
		time.Sleep(150 * time.Millisecond)
		c.Signal(fmt.Sprint(i))
	}
	linuxtest.Eventually(t, "the cheapest is killed", func() bool { return !c.running("cheap") })
	afterwards(c)
	c.expectEnd("cheap", container.ReclaimedMemory, 137)
	c.hear("cheap", "ready")
	if !c.running("dear") || !c.running("dearer") {
		t.Errorf("more were killed than the service needed: %+v", c.ends)
	}
}

func TestAGrowingServiceCostsOneContainer(t *testing.T) {
	squeeze(t, func(*cluster) {}, func(*cluster) {})
}

func TestTheKeeperGivesMemoryBackWhileTheAgentIsFrozen(t *testing.T) {
	squeeze(t, func(c *cluster) {
		c.signal(c.agent.Process.Pid, syscall.SIGSTOP)
		c.quotaIs("the least, under the keeper", least)
	}, func(c *cluster) {
		c.signal(c.agent.Process.Pid, syscall.SIGCONT)
		if detail := c.end("cheap").Detail; !strings.Contains(detail, "the agent was silent") {
			t.Errorf("the end does not say who killed it: %q", detail)
		}
		c.quotaIs("back", lent)
	})
}

func TestTheKeeperEndsWorkWithTheLease(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2)
	c.lease = grant.Lease{Hold: 5 * time.Second, Expiry: 10 * time.Second}
	c.launch()
	c.load("long", small, "deaf", "say=ready")
	c.stop(syscall.SIGKILL)
	linuxtest.Eventually(t, "it is killed", func() bool { return !c.running("long") })
	c.launch()
	c.expectEnd("long", container.LeaseExpired, 137)
}

func TestContainersThatNoRecordAccountsForAreKilled(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2)
	c.launch()
	c.load("orphan", small, "say=ready")
	c.stop(syscall.SIGKILL)
	c.Lose(c.RunDir)
	c.launch()
	linuxtest.Eventually(t, "its group is gone", func() bool { return len(c.Batch().Children()) == 0 })
}

func TestEndsAreCountedAndExplainedOnTheNode(t *testing.T) {
	t.Parallel()
	address, err := reserve.Address()
	if err != nil {
		t.Fatal(err)
	}
	c := newCluster(t, 2, "--metrics", address, "--services", "cgroup=web cpu=0.5 memory=100Mi")
	c.Service("web", "say").Heard()
	c.launch()
	c.start("greedy", &container.Spec{Command: linuxtest.Load("hold=200Mi"), Request: grant.Resources{CPU: 100, Memory: small}})
	c.expectEnd("greedy", container.OverMemory, 137)
	c.load("victim", small, "say=ready")
	if err := linux.SwitchOff(c.StateDir, true); err != nil {
		t.Fatal(err)
	}
	c.expectEnd("victim", container.Drained, 137)

	reply, err := http.Get("http://" + address + "/metrics")
	if err != nil {
		t.Fatal(err)
	}
	defer reply.Body.Close()
	metrics, _ := io.ReadAll(reply.Body)
	var status strings.Builder
	linuxtest.Eventually(t, "the status has both ends", func() bool {
		s, err := nodestatus.Read(c.RunDir)
		return err == nil && len(s.Ends) == 2 && s.Print(&status, s.Written) == nil
	})
	for _, want := range []string{
		`ended_total{reason="over_memory"} 1`, `ended_total{reason="drained"} 1`, `ended_total{reason="exited"} 0`, `bound{bound="switched_off"} 1`,
		"bound by: switched_off", "requests 0.5 cores, 100Mi", "more than its request of 64Mi",
	} {
		if all := string(metrics) + status.String(); !strings.Contains(all, want) {
			t.Errorf("neither the metrics nor the status have %q:\n%s", want, status.String())
		}
	}
}

func TestDoctorRunsATrialAndLeavesNothing(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, "--keeper", linuxtest.Program("sublet-keeper"))
	c.launch()
	c.load("bystander", small, "say=ready")
	s, _, err := parse(c.command[1:]...)
	if err != nil {
		t.Fatal(err)
	}
	before := c.Scope.Parent.Children()
	if findings := Doctor(t.Context(), s); !findings.Fit() || !slices.Equal(c.Scope.Parent.Children(), before) || !c.running("bystander") {
		t.Errorf("%+v; the node has %v", findings, c.Scope.Parent.Children())
	}
	s.Keeper, s.DiskReserve = "/bin/false", 1<<50
	var report strings.Builder
	Doctor(t.Context(), s).Print(&report)
	for _, want := range []string{"failed   containers   no keeper runs", "failed   disk", "can't lend"} {
		if !strings.Contains(report.String(), want) {
			t.Errorf("no %q in:\n%s", want, report.String())
		}
	}
}

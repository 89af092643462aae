//go:build linux

package daemon

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/linux"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

// realTimeNode is a node of two cores with a service that has opted in, and one that has not.
type realTimeNode struct {
	*cluster
	web, plain       *linuxtest.Service
	webPID, plainPID int
}

func newRealTimeNode(t *testing.T, share float64, flags []string, steps ...string) *realTimeNode {
	services := []string{"--services", "cgroup=web cpu=1 memory=64Mi realtime=yes", "--services", "cgroup=plain cpu=0.9 memory=64Mi"}
	n := &realTimeNode{cluster: newCluster(t, 2, slices.Concat(services, flags)...)}
	if err := n.Scope.Parent.AllowRealTime(share); err != nil {
		t.Skip("this kernel wants a real-time budget, and has none to spare: ", err)
	}
	t.Cleanup(func() {
		n.stop(syscall.SIGKILL) // A keeper that has joined the node's group must go before that does.
		if !n.Scope.Parent.BudgetsRealTime() {
			return
		}
		linuxtest.Eventually(t, "the budget is given back", func() bool {
			pids, _ := n.Scope.Parent.Processes()
			for _, pid := range pids {
				_ = syscall.Kill(pid, syscall.SIGKILL)
			}
			return len(pids) == 0 && n.Scope.Parent.AllowRealTime(0) == nil
		})
	})
	start := func(name string, steps ...string) (*linuxtest.Service, int) {
		s := n.Service(name, slices.Concat([]string{"say=up"}, steps)...)
		s.Heard()
		return s, sure(s.Group.Processes())[0]
	}
	n.web, n.webPID = start("web", steps...)
	n.plain, n.plainPID = start("plain")
	n.launch()
	n.await("it is real-time", unix.SCHED_RR)
	return n
}

func classOf(pid int) *unix.SchedAttr { return sure(unix.SchedGetAttr(pid, 0)) }

// await waits for the policy of the service that has opted in.
func (n *realTimeNode) await(what string, policy uint32) {
	n.t.Helper()
	began := time.Now()
	linuxtest.Eventually(n.t, what, func() bool { return classOf(n.webPID).Policy == policy })
	n.t.Logf("%s after %v", what, time.Since(began).Round(time.Millisecond))
}

func TestAServiceIsRealTimeOnlyWhileAgentAndKeeperRun(t *testing.T) {
	program := filepath.Join(t.TempDir(), KeeperName)
	sure(0, os.Symlink(linuxtest.Program(KeeperName), program))
	n := newRealTimeNode(t, 0.1, []string{"--keeper", program})
	keeper := n.keeper(0)
	linuxtest.Eventually(t, "the keeper is above the service", func() bool { return classOf(keeper).Priority == 2 })
	if plain := classOf(n.plainPID); plain.Policy != unix.SCHED_NORMAL {
		t.Errorf("the other service has %+v", plain)
	}
	linuxtest.Eventually(t, "the agent keeps up", func() bool { return classOf(n.agent.Process.Pid).Policy == unix.SCHED_RR })
	n.signal(n.agent.Process.Pid, syscall.SIGSTOP)
	n.await("with a frozen agent it is normal", unix.SCHED_NORMAL)
	linuxtest.Eventually(t, "it is in its own group", func() bool { return slices.Contains(sure(n.web.Group.Processes()), n.webPID) })
	n.signal(n.agent.Process.Pid, syscall.SIGCONT)
	n.await("it is real-time again", unix.SCHED_RR)

	sure(0, os.Remove(program)) // So no other keeper can start, and what the agent does by itself lasts.
	n.signal(n.keeper(0), syscall.SIGSTOP)
	n.await("with a frozen keeper it is normal", unix.SCHED_NORMAL)
	sure(0, os.Symlink(linuxtest.Program(KeeperName), program))
	n.await("the next keeper makes it real-time", unix.SCHED_RR)

	n.stop(syscall.SIGKILL)
	n.command[slices.Index(n.command, "cgroup=web cpu=1 memory=64Mi realtime=yes")] = "cgroup=web cpu=1 memory=64Mi"
	n.launch()
	n.await("having opted out it is normal", unix.SCHED_NORMAL)
}

func TestARealTimeServiceThatTakesEveryCoreStarvesNobody(t *testing.T) {
	if os.Getenv("SUBLET_TEST_EMULATED") == "" && os.Getenv("SUBLET_TEST_OVERLOAD") == "" {
		t.Skip("it stops all else on two cores for a moment, so it runs only in a guest, or with SUBLET_TEST_OVERLOAD=1")
	}
	for name, fault := range map[string]syscall.Signal{"the keeper runs": 0, "it is dead": syscall.SIGKILL, "it is frozen": syscall.SIGSTOP} {
		t.Run(name, func(t *testing.T) {
			flood := filepath.Join(t.TempDir(), "flood")
			n := newRealTimeNode(t, 1, nil, "await="+flood, "spin", "spin")
			n.signal(n.keeper(0), fault)
			sure(0, os.WriteFile(flood, nil, 0o644))
			n.await("it is normal", unix.SCHED_NORMAL)
		})
	}
}

func TestRealTimeServicesGiveWayToVictimsInAHurry(t *testing.T) {
	n := newRealTimeNode(t, 0.1, nil)
	for i := range 10 { // The priority is gone for under a second, and a look may miss that.
		id := container.ID(fmt.Sprint("victim-", i))
		n.start(id, &container.Spec{
			Command: linuxtest.Load("small", "deaf", "hold=400Mi"), Request: grant.Resources{CPU: 100, Memory: 500 * grant.MiB}, Deadline: 2 * time.Second,
		})
		normal := false
		linuxtest.Eventually(t, "it has ended", func() bool {
			normal = classOf(n.webPID).Policy == unix.SCHED_NORMAL
			return normal || slices.Contains(n.ended(), id)
		})
		if normal {
			n.end(id)
			return
		}
	}
	t.Error("the service kept its priority")
}

func TestRemovingANodeGivesAServiceItsPolicyAndItsGroupBack(t *testing.T) {
	n := newRealTimeNode(t, 0.1, nil)
	keeper := n.keeper(0)
	n.signal(keeper, syscall.SIGSTOP) // Or it might do so itself, between the two kills.
	n.killBoth()
	sure(0, linux.Remove(n.Scope, n.RunDir, n.StateDir))
	if policy := classOf(n.webPID).Policy; policy != unix.SCHED_NORMAL || !slices.Contains(sure(n.web.Group.Processes()), n.webPID) {
		t.Errorf("it has policy %d, and its group holds %v", policy, sure(n.web.Group.Processes()))
	}
}

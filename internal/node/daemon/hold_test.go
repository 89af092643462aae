//go:build linux

package daemon

import (
	"os/exec"
	"syscall"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/linux"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

func TestBatchHasMadeRoomWhenTheHookReturns(t *testing.T) {
	linuxtest.NewNode(t, 1) // It skips the test, if need be, before the build.
	if _, err := exec.LookPath("go"); err != nil {
		t.Skip("this test builds the programs")
	}
	programs := shipped(t)
	for name, harm := range map[string]syscall.Signal{"awake": syscall.SIGCONT, "frozen": syscall.SIGSTOP, "dead": syscall.SIGKILL} {
		t.Run("the agent is "+name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 2, "--services", "cgroup=web-* cpu=0.5 memory=750Mi hook=yes") // Both containers and this exceed the node.
			c.use(programs)
			c.launch()
			for id, priority := range map[container.ID]int32{"dear": 1, "cheap": 0} {
				c.start(id, &container.Spec{Command: linuxtest.Load("hold=160Mi", "say=ready"), Priority: priority, Request: grant.Resources{CPU: 100, Memory: 192 * grant.MiB}})
				c.hear(id, "ready")
			}
			c.signal(c.agent.Process.Pid, harm)
			c.Service("web-1")
			began := time.Now()
			said, err := exec.Command(c.Keeper, linux.HoldArg, "--run-dir", c.RunDir, "--cgroup", c.Path+"/web-1").CombinedOutput()
			t.Log("the hook took", time.Since(began))
			if err != nil || len(said) > 0 || c.running("cheap") {
				t.Errorf("the hook gave %v, %q; the cheapest container runs: %v", err, said, c.running("cheap"))
			}
		})
	}
}

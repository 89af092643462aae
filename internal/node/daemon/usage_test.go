//go:build linux

package daemon

import (
	"syscall"
	"testing"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

func TestMemoryIsCountedForATaskThatEndsWhileItsAgentIsAway(t *testing.T) {
	c := newCluster(t, 1)
	c.launch()
	c.load("task", 128*grant.MiB, "hold=64Mi", "say=ready", "await="+c.File("stop"), "exit=0")
	const held = 3 * time.Second
	time.Sleep(held)
	c.stop(syscall.SIGKILL)
	c.Signal("stop")
	linuxtest.Eventually(t, "it has exited", func() bool { return len(sure(c.Batch().Leaf("c-task").Processes())) == 0 })
	c.launch()
	if mibSeconds := float64(c.end("task").Usage.Memory) / float64(grant.MiB); mibSeconds < 32*held.Seconds() {
		t.Errorf("it held 64 MiB for %v, and is counted at %.0f MiB-seconds", held, mibSeconds)
	}
}

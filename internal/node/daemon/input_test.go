//go:build linux

package daemon

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/linux/linuxtest"
	"sublet.example/sublet/internal/node/sandbox"
)

// Package linux shows what a command sees as it is killed if only its waiter holds its input. Either of these may be gone by then.
func TestAStreamedInputIsHeldByItsHolderAndByEachAgent(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	c.launch()
	c.start("task", &container.Spec{Command: []string{"sh", "-c", "echo up; read -r _"}, StreamStdin: true, Request: grant.Resources{CPU: 100, Memory: small}})
	c.hear("task", "up")
	var carrier string
	for _, pid := range sure(c.Batch().Leaf("c-task").Processes()) {
		if file, _ := os.Readlink(fmt.Sprint("/proc/", pid, "/fd/", sandbox.InputFD)); strings.HasPrefix(file, "socket:") {
			carrier = file
		}
	}
	holds := func(pid int) bool {
		return slices.ContainsFunc(sure(filepath.Glob(fmt.Sprint("/proc/", pid, "/fd/*"))), func(fd string) bool {
			file, err := os.Readlink(fd)
			return err == nil && file == carrier
		})
	}
	linuxtest.Eventually(t, "its agent holds it", func() bool { return holds(c.agent.Process.Pid) })
	c.stop(syscall.SIGKILL)
	if !slices.ContainsFunc(c.holders(), holds) {
		t.Error("its holder does not hold it")
	}
	c.launch()
	linuxtest.Eventually(t, "the next agent holds it", func() bool { return holds(c.agent.Process.Pid) })
}

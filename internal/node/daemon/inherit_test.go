//go:build linux

package daemon

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
)

func TestAContainerInheritsNothingFromWhatStartedItsAgent(t *testing.T) {
	t.Parallel()
	if exec.Command("env", "--block-signal=USR1", "bash", "-c", ":").Run() != nil {
		t.Skip("this test needs bash and GNU env")
	}
	c, lock := newCluster(t, 1), filepath.Join(t.TempDir(), "lock")
	c.command = append([]string{"/usr/bin/env", "--ignore-signal=HUP,INT,TSTP,TTOU", "--block-signal=USR1,WINCH", "bash", "-c", `exec "$@" 9>"$0"`, lock}, c.command...)
	c.launch()
	c.start("task", &container.Spec{
		Command: []string{"awk", `/^Sig(Blk|Ign)/ { print $2 } END { fflush(); system("ls /proc/$PPID/fd; echo done; sleep 1000") }`, "/proc/self/status"},
		Request: grant.Resources{CPU: 100, Memory: small},
	})
	const none = "0000000000000000\n"
	if said := c.hear("task", "done"); !strings.HasPrefix(said, none+none+"0\n1\n2\n") || strings.Contains(said, "9\n") {
		t.Errorf("its blocked signals, its ignored ones and its files are %q", said)
	}
	for _, pid := range append(c.holders(), sure(c.Batch().Leaf("c-task").Processes())...) {
		if path, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/9", pid)); path == lock {
			t.Errorf("process %d would keep the lock once the agent is gone", pid)
		}
	}
}

func TestAProgramMayAskForTheNormalPolicy(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	c.launch()
	ask := "chrt -o 0 true && ! chrt -f 1 true"
	if _, err := exec.LookPath("chrt"); err != nil { // BusyBox has none.
		ask = "grep -q 'Max nice priority  *20  *20' /proc/self/limits"
	}
	c.script("task", "", ask, "grep -qE 'Max nice priority +(1?[0-9]|20) ' /proc/self/limits") // No more than nice 0.
	c.expectEnd("task", container.Exited, 0)
}

//go:build linux

package cgroup

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// realTimeShell starts a script with real-time priority, and returns a group that therefore refuses it. Its $1 is that group's file.
// It begins once its input is closed.
func realTimeShell(t *testing.T, script string) (g Group, shell *exec.Cmd, begin func() error) {
	t.Helper()
	g, err := Find(fmt.Sprint("sublet-test-move-", os.Getpid()))
	if g = g.Only(CPU); err != nil || g.V2 || g.Make() != nil {
		t.Skip("this needs root and cgroup v1")
	}
	t.Cleanup(func() { _ = removeTree(g.Dirs[CPU]) })
	if !g.BudgetsRealTime() {
		t.Skip("this needs CONFIG_RT_GROUP_SCHED")
	}
	shell = exec.Command("sh", "-c", "read line; "+script, "sh", g.JoinFiles(g)[0])
	input, err := shell.StdinPipe()
	shell.Stdout = new(strings.Builder)
	if err = errors.Join(err, shell.Start()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = shell.Process.Kill(), shell.Wait() })
	if err := unix.SchedSetAttr(shell.Process.Pid, &unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: 1}, 0); err != nil {
		t.Skip("this needs real-time priority:", err)
	}
	return g, shell, input.Close
}

func TestAMoveOutlastsLentPriority(t *testing.T) {
	g, shell, _ := realTimeShell(t, "")
	pid, slept := shell.Process.Pid, time.Duration(0)
	if err := g.Add(pid); !errors.Is(err, unix.EINVAL) {
		t.Fatalf("a process that stays real-time: got %v, want a refusal", err)
	}
	err := move(pid, g.Dirs[CPU], func(pause time.Duration) {
		if slept += pause; slept > 20*time.Millisecond {
			_ = unix.SchedSetAttr(pid, &unix.SchedAttr{}, 0)
		}
	})
	if inside, _ := g.Processes(); err != nil || !slices.Equal(inside, []int{pid}) {
		t.Errorf("got %v, with %v in the group", err, inside)
	}
}

func TestAShellsMoveOutlastsLentPriority(t *testing.T) {
	const loanEnds = `sleep() { chrt --other --pid 0 $$; }; `
	for sleep, moves := range map[string]bool{loanEnds: true, "": false} {
		t.Run(fmt.Sprint(moves), func(t *testing.T) {
			_, shell, begin := realTimeShell(t, sleep+ShellJoin+`join "$1" && read inside <"$1" && echo $inside`)
			err := errors.Join(begin(), shell.Wait())
			if said := fmt.Sprint(shell.Stdout); (err == nil) != moves || (said == strconv.Itoa(shell.Process.Pid)+"\n") != moves {
				t.Errorf("got %v, with %q in the group", err, said)
			}
		})
	}
}

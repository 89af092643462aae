//go:build linux

package linux_test

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/knownbug"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

const quietly = " </dev/null >/dev/null 2>&1 &"

// daemon starts a script as a daemon would itself, and waits until it has begun.
func daemon(script string) string {
	return "setsid sh -c ': >up; " + script + "'" + quietly + " until test -e up; do sleep 0.1; done; "
}

// awaitLeftovers returns once no container runs.
func (r *rig) awaitLeftovers() {
	live := func(c host.Container) bool { return c.Phase == host.Live }
	for began := time.Now(); slices.ContainsFunc(r.containers(), live) && time.Since(began) < 10*time.Minute; { // Their minute, on a busy machine.
		time.Sleep(host.Step)
	}
}

// awaitDaemons fails unless all containers end within a test's patience. The node counts slowly while it is busy, so they also have
// until it has counted a minute for another, which left no daemon.
func (r *rig) awaitDaemons() {
	r.t.Helper()
	const clock = "clock"
	began := time.Now()
	r.start(clock, shell("sleep 1000 &"))
	live := func(c host.Container) bool { return c.ID != clock && c.Phase == host.Live }
	for ; slices.ContainsFunc(r.containers(), live); time.Sleep(host.Step) {
		if waited := time.Since(began); waited > linuxtest.Patience && r.get(clock).Phase != host.Live || waited > 10*time.Minute {
			r.t.Fatalf("after %v, some still run: %+v", waited, r.containers())
		}
	}
}

// Each of these could still add to the output, and none can be told from one that never would.
func TestExit0IsNoSuccessWhileALeftoverProcessMayHoldOutput(t *testing.T) {
	r := open(t, newNode(t, 2))
	const running, holds, owes = "a process running", "or a named output, open", "may yet write"
	const fifo, fed = "mkfifo pipe; ", " & exec >pipe; sleep 1000 & echo b; echo a"
	stories := map[container.ID]struct{ script, output, said string }{
		"filter":  {fifo + "{ sort pipe >sorted; cat sorted; } | cat" + fed, "", running},
		"unread":  {"seq 1000 | (sleep 1000) &", "", running},
		"ticking": {"while sleep 1; do echo tick; done &", "", running},
		"late":    {"(sleep 1000; echo late) &", "", running},
		"quiet":   {"(sleep 1000; echo late >out)" + quietly + " : >out", "out", running},
		"session": {"exec setsid sh -c '(sleep 1000; echo late >>out)" + quietly + " : >out'", "out", running},
		"served":  {daemon("sleep 1000") + "sleep 1000" + quietly, "", running},
		"stream":  {"exec 3>&1; " + daemon("sleep 1000; echo late >&3"), "", holds},
		"stderr":  {"exec 3>&2; " + daemon("sleep 1000; echo late >&3"), "", holds},
		"file":    {"ln -s /tmp/real out; exec 3>real; " + daemon("sleep 1000; echo late >&3"), "out", holds},
		"unmade":  {daemon("sleep 1000; echo late >out"), "out", owes},
	}
	for id, story := range stories {
		s := shell(story.script)
		s.SplitStderr, s.Outputs, s.Deadline = true, strings.Fields(story.output), time.Hour
		r.start(id, s)
	}
	r.start("failed", shell("sleep 1000 & exit 42"))
	linuxtest.Eventually(t, "a deadline is lifted", func() bool { return r.get("late").Deadline == 0 && r.get("ticking").Deadline == 0 })
	r.awaitLeftovers()
	for id, story := range stories {
		if end := r.end(id); end.Reason != container.OverDisk || !strings.Contains(end.Detail, story.said) {
			t.Errorf("%s ended as %+v", id, end)
		}
	}
	r.expectEnd("failed", container.Exited, 42)
}

func TestADaemonIsEndedOnceAllElseHasFinished(t *testing.T) {
	r := open(t, newNode(t, 2))
	stories := map[container.ID]string{
		"idle":  daemon("sleep 1000") + "echo done | tee out",
		"ticks": daemon("while :; do sleep 1 | cat >>log; done") + "echo done | tee out",
		"last":  daemon("echo $$ >pid; exec sleep 1000") + "(sleep 8; kill -0 $(cat pid) && echo done | tee out) &",
	}
	for id, script := range stories {
		s := shell(script)
		s.Outputs = []string{"out"}
		r.start(id, s)
	}
	r.awaitDaemons()
	for id := range stories {
		r.expectEnd(id, container.Exited, 0)
		if _, got := r.output(id); got != "done\n" {
			t.Errorf("%s gave %q", id, got)
		}
	}
}

// Until it writes, it is just like ssh-agent.
func TestATaskWhoseDaemonWouldAddToItsOutputDoesNotSucceedWithoutThat(t *testing.T) {
	r := open(t, newNode(t, 1))
	s := shell("echo first >out; " + daemon("sleep 1000; echo late >>out"))
	s.Outputs = []string{"out"}
	r.start("task", s)
	r.awaitDaemons()
	var broken error
	if end := r.end("task"); end.Reason == container.Exited {
		out, err := r.h.ReadLog("task", container.Output{File: "out"}, 0)
		broken = errors.Join(fmt.Errorf("it exited with %d, and its output is %q", end.ExitCode, out.Data), err)
	}
	knownbug.Shows(t, "daemon-writes-too-late", `^it exited with 0, and its output is "first\\n"$`, broken)
}

func TestADaemonWithManyThreadsThatPollIsEnded(t *testing.T) {
	if _, err := os.Stat("/usr/bin/python3"); err != nil {
		t.Skip("it needs /usr/bin/python3")
	}
	const pool = `
import os, random, threading, time
def poll():
    time.sleep(random.random())
    while True: time.sleep(0.1)
os.setsid()
for _ in range(400): threading.Thread(target=poll).start()
open("up", "w").close()`
	n := newNode(t, 2)
	n.Containers.PIDs = 512
	r := open(t, n)
	r.start("pool", spec(256*grant.MiB, "sh", "-c", `/usr/bin/python3 -c "$0"`+quietly+" until test -e up; do sleep 0.1; done", pool))
	r.awaitDaemons()
	r.expectEnd("pool", container.Exited, 0)
}

//go:build linux

package linux_test

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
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

// Each of these has its minute, since it might still add to the output.
func TestALeftoverThatOutlastsItsMinuteFailsItsTask(t *testing.T) {
	r := open(t, newNode(t, 2))
	const mapped = `import ctypes, os, time
fd = os.open("out", os.O_RDWR)
assert ctypes.CDLL(None).mmap(None, 4, 3, %d, fd, 0) != -1
os.close(fd)
time.sleep(1000)`
	const leaderless = `import ctypes, threading, time
out = open("out", "w")
threading.Thread(target=time.sleep, args=(1000,)).start()
ctypes.CDLL(None).pthread_exit(None)`
	const listens = `import socket, time; s = socket.create_server(("127.0.0.1", 0)); `
	python := func(program string) string { return "echo data >out; /usr/bin/python3 -c '" + program + "' &" }
	const serves = "{ echo 1; exec /usr/bin/python3 -c '" + listens + "s.accept()'; } | "
	stories := map[container.ID]struct {
		script, output, listed string
		blamesOutput           bool // The end says that the named output was open.
	}{
		"unread":     {"seq 1000 | (sleep 1000; cat) &", "", "sleep", false},
		"ticking":    {"while sleep 1; do echo tick; done &", "", "sh", false},
		"late":       {"(sleep 1000; echo late) &", "", "sleep", false},
		"quiet":      {"(sleep 1000; echo late >out)" + quietly + " : >out", "out", "sleep", false},
		"beside":     {daemon("sleep 1000") + "(sleep 1000; echo late) &", "", "sleep", false},
		"follower":   {": >log; tail -f log &", "", "tail", false},
		"server":     {python(listens + "s.accept()"), "out", "python3", false},
		"worker":     {python(listens + "time.sleep(1000); print(1)"), "out", "python3", false},
		"awaited":    {"(" + serves + "sort >rows; cat rows) &", "", "python3", false},
		"feeding":    {"setsid sh -c 'while sleep 1; do echo row; done' 2>/dev/null | sort >out &", "out", "sort", true},
		"appending":  {": >out; " + daemon("while sleep 0.2; do echo row >>out; done"), "out", "sh", false},
		"gathered":   {": >out; setsid sh -c 'while sleep 1; do echo row; done' 2>/dev/null | sh -c 'sort >rows; mv rows out' >/dev/null &", "out", "sh", false},
		"stream":     {"exec 3>&1; " + daemon("sleep 1000; echo late >&3"), "", "sleep", false},
		"stderr":     {"exec 3>&2; " + daemon("sleep 1000; echo late >&3"), "", "sleep", false},
		"session":    {"exec setsid sh -c '(sleep 1000; echo late >>out)" + quietly + " : >out'", "out", "sleep", false},
		"unmade":     {daemon("sleep 1000; echo late >out"), "out", "sleep", true},
		"reader":     {": >out; sleep 1000 3<out &", "out", "sleep", false},
		"private":    {python(fmt.Sprintf(mapped, unix.MAP_PRIVATE)), "out", "python3", false},
		"writer":     {"sleep 1000 >out &", "out", "sleep", true},
		"last":       {"for i in 1 2 3 4 5 6 7 8; do sleep 1000 & done; sleep 1000 >out &", "out", "sleep", true},
		"link":       {"ln -s /tmp/real out; exec 3>real; " + daemon("sleep 1000; echo late >&3"), "out", "sleep", true},
		"matched":    {"ln -s real out; sleep 1000 >real &", "out*", "sleep", true},
		"shared":     {python(fmt.Sprintf(mapped, unix.MAP_SHARED)), "out", "python3", true},
		"leaderless": {python(leaderless), "out", "python3", true},
	}
	_, noPython := os.Stat("/usr/bin/python3")
	for id, story := range stories {
		if noPython != nil && story.listed == "python3" {
			delete(stories, id)
			continue
		}
		s := shell(story.script)
		s.SplitStderr, s.PackOutputs, s.Outputs, s.Deadline = true, true, strings.Fields(story.output), time.Hour
		r.start(id, s)
	}
	failed := shell("sleep 1000 >out & exit 42")
	failed.Outputs = []string{"out"}
	r.start("failed", failed)
	r.idle("entered", shell(":"))
	r.finish(r.exec("entered", host.ExecCommand{Argv: []string{"sh", "-c", "(sleep 1000; true)" + quietly + " : >done"}}))
	linuxtest.Eventually(t, "a deadline is lifted", func() bool { return r.get("late").Deadline == 0 && r.get("ticking").Deadline == 0 })
	r.awaitLeftovers()
	for id, story := range stories {
		end, cause := r.end(id), container.CauseOutputStillOpen
		if id == "unmade" {
			cause = container.CauseMissingOutput
		}
		if waited := time.Duration(end.Usage.Ended-end.Usage.Started) * time.Millisecond; waited < 30*time.Second { // A daemon has 5 s.
			t.Errorf("%s was ended after %v", id, waited)
		}
		remedy := container.LeftoversLabel
		if story.blamesOutput {
			remedy = "the output out"
		}
		if end.Reason != container.BadOutput || end.Cause != cause || !strings.Contains(end.Detail, remedy) || !strings.Contains(end.Detail, strconv.Quote(story.listed)) {
			t.Errorf("%s ended as %+v", id, end)
		}
	}
	r.expectEnd("failed", container.Exited, 42)
	r.expectEnd("entered", container.Exited, 0)
}

func TestADaemonThatIsKilledIsListedInTheEnd(t *testing.T) {
	r := open(t, newNode(t, 1))
	s := shell("echo first >out; " + daemon("sleep 1000; echo late >>out"))
	s.Outputs = []string{"out"}
	r.start("task", s)
	r.awaitDaemons()
	r.expectEnd("task", container.Exited, 0)
	if said := r.end("task").Detail; !strings.Contains(said, `killed: "sh", "sleep"`) {
		t.Errorf("its end says %q", said)
	}
}

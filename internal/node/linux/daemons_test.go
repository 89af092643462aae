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
func TestALeftoverThatIsKilledFailsItsTaskUnlessItWasIdle(t *testing.T) {
	r := open(t, newNode(t, 2))
	const fifo, fed = "mkfifo pipe; ", " & exec >pipe; sleep 1000 & echo b; echo a"
	const stillOpen = container.CauseOutputStillOpen
	const mapped = `import ctypes, os, time
fd = os.open("out", os.O_RDWR)
assert ctypes.CDLL(None).mmap(None, 4, 3, %d, fd, 0) != -1
os.close(fd)
time.sleep(1000)`
	const leaderless = `import ctypes, threading, time
out = open("out", "w")
threading.Thread(target=time.sleep, args=(1000,)).start()
ctypes.CDLL(None).pthread_exit(None)`
	const listens = `import socket, time
s = socket.socket(socket.AF_UNIX)
s.bind("socket")
s.listen()
`
	python := func(program string) string { return "echo data >out; /usr/bin/python3 -c '" + program + "' &" }
	const logs = "/usr/bin/python3 -c '" + listens + "while True: print(1, flush=True); time.sleep(7)' | "
	const serves = "{ echo 1; exec /usr/bin/python3 -c '" + listens + "s.accept()'; } | "
	const polls = `/usr/bin/python3 -c 'import os, select
rows = b""
while select.select([0], [], []) and (more := os.read(0, 99)): rows += more
os.write(1, rows)'`
	stories := map[container.ID]struct {
		script, output, listed string
		cause                  container.Cause // Zero for an exit that stands.
	}{
		"filter":     {fifo + "{ sort pipe >sorted; cat sorted; } | cat" + fed, "", "sleep", 0},
		"unread":     {"seq 1000 | (sleep 1000; cat) &", "", "sleep", stillOpen},
		"ticking":    {"while sleep 1; do echo tick; done &", "", "sh", stillOpen},
		"late":       {"(sleep 1000; echo late) &", "", "sleep", stillOpen},
		"quiet":      {"(sleep 1000; echo late >out)" + quietly + " : >out", "out", "sleep", stillOpen},
		"served":     {daemon("sleep 1000") + "sleep 1000" + quietly, "", "sleep", 0},
		"follower":   {": >log; tail -f log &", "", "tail", 0},
		"server":     {python(listens + "s.accept()"), "out", "python3", 0},
		"printing":   {python(listens + "while True: print(1, flush=True); time.sleep(1)"), "out", "python3", stillOpen},
		"busy":       {python(listens + "while True: pass"), "out", "python3", stillOpen},
		"beside":     {python(listens+"s.accept()") + " (sleep 1000; echo late) &", "out", "python3", stillOpen},
		"sender":     {python(`import socket, time; s = socket.socket(type=socket.SOCK_DGRAM); s.sendto(b"", ("127.0.0.1", 9)); time.sleep(1000)`), "out", "python3", stillOpen},
		"helped":     {python("import os, time\nif os.fork(): time.sleep(1000)\n" + listens + "s.accept()"), "out", "python3", stillOpen},
		"wrapped":    {"(" + python(listens+"s.accept()") + " wait) &", "", "python3", 0},
		"feeding":    {"setsid sh -c 'while sleep 1; do echo row; done' 2>/dev/null | sort >out &", "out", "sort", stillOpen},
		"appending":  {": >out; " + daemon("while sleep 0.2; do echo row >>out; done"), "out", "sh", stillOpen},
		"sorted":     {"(/usr/bin/python3 -c '" + listens + "while True: print(1, flush=True); time.sleep(1)' | sort; :) &", "", "python3", stillOpen},
		"enclosed":   {"(" + serves + "(sort >rows; cat rows); :) &", "", "python3", 0},
		"polling":    {"(" + serves + polls + "; :) &", "", "python3", 0},
		"polled":     {"(" + logs + polls + "; :) &", "", "python3", stillOpen},
		"restarted":  {"while rm -f socket; do " + serves + "cat; done &", "", "python3", 0},
		"beneath":    {python(listens + "import os\nf = os.popen(\"sort\", \"w\")\nprint(1, file=f, flush=True)\ns.accept()"), "", "python3", 0},
		"pooled":     {python("import os\nr, w = os.pipe()\nif not os.fork(): os.read(r, 1)\nif os.fork(): os.wait()\n" + listens + "s.accept()"), "", "python3", 0},
		"teed":       {logs + "tee log >&2 &", "", "python3", 0},
		"prefixed":   {": >out; " + logs + "sed s/^/db/ >log &", "out", "python3", 0},
		"mixed":      {logs + "sed s/^/db/ >log &", "", "python3", 0},
		"chained":    {logs + "sort | cat &", "", "python3", stillOpen},
		"staged":     {logs + "(sort >rows; cat rows) &", "", "python3", stillOpen},
		"gathered":   {": >out; setsid sh -c 'while sleep 1; do echo row; done' 2>/dev/null | sh -c 'sort >rows; mv rows out' >/dev/null &", "out", "sh", stillOpen},
		"managed":    {"(" + python("import os, time\nif os.fork(): time.sleep(1000)\n"+listens+"s.accept()") + " wait) &", "", "python3", stillOpen},
		"fed":        {": >log; echo | tail -f log &", "", "tail", 0},
		"asleep":     {python("import time; time.sleep(1000); print(1)"), "out", "python3", stillOpen},
		"stream":     {"exec 3>&1; " + daemon("sleep 1000; echo late >&3"), "", "sleep", stillOpen},
		"stderr":     {"exec 3>&2; " + daemon("sleep 1000; echo late >&3"), "", "sleep", stillOpen},
		"session":    {"exec setsid sh -c '(sleep 1000; echo late >>out)" + quietly + " : >out'", "out", "sleep", stillOpen},
		"unmade":     {daemon("sleep 1000; echo late >out"), "out", "sleep", container.CauseMissingOutput},
		"reader":     {": >out; sleep 1000 3<out &", "out", "sleep", 0},
		"private":    {python(listens + fmt.Sprintf(mapped, unix.MAP_PRIVATE)), "out", "python3", 0},
		"writer":     {"sleep 1000 >out &", "out", "sleep", stillOpen},
		"last":       {"for i in 1 2 3 4 5 6 7 8; do sleep 1000 & done; sleep 1000 >out &", "out", "sleep", stillOpen},
		"link":       {"ln -s /tmp/real out; exec 3>real; " + daemon("sleep 1000; echo late >&3"), "out", "sleep", stillOpen},
		"matched":    {"ln -s real out; sleep 1000 >real &", "out*", "sleep", stillOpen},
		"shared":     {python(listens + fmt.Sprintf(mapped, unix.MAP_SHARED)), "out", "python3", stillOpen},
		"leaderless": {python(leaderless), "out", "python3", stillOpen},
	}
	_, noPython := os.Stat("/usr/bin/python3")
	for id, story := range stories {
		if noPython != nil && story.listed == "python3" {
			delete(stories, id)
			continue
		}
		s := shell(story.script)
		s.SplitStderr, s.PackOutputs, s.Outputs, s.Deadline = id != "mixed", true, strings.Fields(story.output), time.Hour
		r.start(id, s)
	}
	if noPython == nil { // These differ in one thing each from "enclosed" and "teed".
		r.start("awaited", shell("("+serves+"sort >rows; cat rows) &"))
		r.start("parent", shell("bash -s <<'END' &\nexec sort < <("+strings.TrimSuffix(serves, "| ")+")\nEND"))
		r.start("mixed-tee", shell(logs+"tee log >&2 &"))
	}
	failed := shell("sleep 1000 >out & exit 42")
	failed.Outputs = []string{"out"}
	r.start("failed", failed)
	r.idle("entered", shell(":"))
	r.finish(r.exec("entered", host.ExecCommand{Argv: []string{"sh", "-c", "(sleep 1000; true)" + quietly + " : >done"}}))
	linuxtest.Eventually(t, "a deadline is lifted", func() bool { return r.get("late").Deadline == 0 && r.get("ticking").Deadline == 0 })
	r.awaitLeftovers()
	for id, story := range stories {
		end := r.end(id)
		right := end.Reason == container.Exited && end.ExitCode == 0
		if story.cause != 0 {
			named := slices.Contains([]container.ID{"unmade", "feeding", "writer", "last", "link", "matched", "shared", "leaderless"}, id)
			right = end.Reason == container.BadOutput && end.Cause == story.cause && strings.Contains(end.Detail, "the output out") == named
		}
		if waited := time.Duration(end.Usage.Ended-end.Usage.Started) * time.Millisecond; waited < 30*time.Second { // A daemon has 5 s.
			t.Errorf("%s was ended after %v", id, waited)
		}
		if !right || !strings.Contains(end.Detail, strconv.Quote(story.listed)) {
			t.Errorf("%s ended as %+v", id, end)
		}
	}
	r.expectEnd("failed", container.Exited, 42)
	r.expectEnd("entered", container.Exited, 0)
	for id, want := range map[container.ID]string{"filter": "a\nb\n", "enclosed": "1\n", "polling": "1\n", "beneath": "1\n"} {
		if _, ran := stories[id]; !ran {
			continue
		}
		if _, got := r.output(id); got != want {
			t.Errorf("%s: the filter behind an idle leftover gave %q", id, got)
		}
	}
	if noPython != nil {
		return
	}
	if end := r.end("parent"); end.Reason != container.BadOutput {
		t.Errorf("a filter that was killed with the server that it had started ended as %+v", end)
	}
	var cut, refused error
	if _, got := r.output("awaited"); r.end("awaited").Reason == container.Exited && !strings.HasSuffix(got, "1\n") {
		cut = fmt.Errorf("it exited with %d, and printed %q", r.end("awaited").ExitCode, got)
	}
	knownbug.Shows(t, "shell-dies-with-its-server", `exited with 0, and printed ""`, cut)
	if end := r.end("mixed-tee"); end.Reason != container.Exited {
		refused = fmt.Errorf("it ended as %v, for %v", end.Reason, end.Cause)
	}
	knownbug.Shows(t, "server-log-fails-its-task", "ended as bad_output, for output_still_open", refused)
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

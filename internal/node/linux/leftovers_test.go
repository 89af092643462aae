//go:build linux

package linux_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

func TestACommandsStreamsAreOpenOnlyForWriting(t *testing.T) {
	r := open(t, newNode(t, 1))
	// A link's mode is that of its open file. One that can be read polls as readable, which asyncio takes for a closed pipe.
	s := shell("exec stat -c %a /proc/self/fd/1 /proc/self/fd/2")
	for id, split := range map[container.ID]bool{"mixed": false, "split": true} {
		if s.SplitStderr = split; r.run(id, s) != "300\n300\n" {
			t.Errorf("the %s streams can be read", id)
		}
	}
}

func TestWhatALeftoverProcessHasInHandArrives(t *testing.T) {
	r := open(t, newNode(t, 2))
	numbers := func(n int) string {
		var all strings.Builder
		for i := range n {
			fmt.Fprintln(&all, i+1)
		}
		return all.String()
	}
	const fifo = "mkfifo pipe; "
	stories := map[container.ID][2]string{
		"tee":    {fifo + "tee log <pipe & seq 200000 >pipe", numbers(200000)},
		"late":   {"(sleep 1; echo late) &", "late\n"},
		"slow":   {"seq 8 | (while read n; do echo $n; test $n = 8 || sleep 1; done) &", numbers(8)},
		"daemon": {"sleep 1000 & " + fifo + "cat pipe & seq 200000 >pipe", numbers(200000)},
	}
	for id, story := range stories {
		r.start(id, shell(story[0]))
	}
	for id, story := range stories {
		r.expectEnd(id, container.Exited, 0)
		if _, got := r.output(id); got != story[1] {
			t.Errorf("%s has %d of its %d bytes", id, len(got), len(story[1]))
		}
	}
}

func TestALeftoverProcessThatOnlyTicksIsEndedAndCostsNoDeadline(t *testing.T) {
	r := open(t, newNode(t, 1))
	s := shell("while sleep 1; do echo tick; done &")
	s.Deadline = time.Hour
	r.start("monitor", s)
	linuxtest.Eventually(t, "its deadline is lifted", func() bool { return r.get("monitor").Deadline == 0 })
	r.expectEnd("monitor", container.Exited, 0)
}

func TestALeftoverProcessThatNeverFinishesItsInputFailsItsTaskByName(t *testing.T) {
	r := open(t, newNode(t, 1))
	r.start("endless", shell("seq 1000 | (sleep 1000) &"))
	time.Sleep(45 * time.Second) // The rest of its minute is within a test's patience.
	if end := r.end("endless"); end.Reason != container.OverDisk || !strings.Contains(end.Detail, "still at work") {
		t.Errorf("it ended as %+v", end)
	}
}

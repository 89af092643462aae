//go:build linux

package linux_test

import (
	"fmt"
	"strings"
	"testing"

	"sublet.example/sublet/container"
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
		"asleep": {fifo + "(sort pipe >sorted; sleep 8; cat sorted) & seq 9 >pipe", numbers(9)},
		"slow":   {"seq 8 | (while read n; do echo $n; test $n = 8 || sleep 1; done) &", numbers(8)},
		"daemon": {daemon("sleep 1000") + fifo + "cat pipe & seq 200000 >pipe", numbers(200000)},
	}
	for id, story := range stories {
		r.start(id, shell(story[0]))
	}
	r.awaitDaemons()
	for id, story := range stories {
		r.expectEnd(id, container.Exited, 0)
		if _, got := r.output(id); got != story[1] {
			t.Errorf("%s has %d of its %d bytes", id, len(got), len(story[1]))
		}
	}
}

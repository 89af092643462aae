//go:build linux

package linux_test

import (
	"testing"

	"sublet.example/sublet/container"
)

// A sort writes nothing until its input ends, which the idle helper keeps from happening.
func TestAFilterWhoseInputAnIdleHelperHoldsFinishes(t *testing.T) {
	r := open(t, newNode(t, 2))
	const rest = " & exec >pipe; sleep 1000 & echo b; echo a"
	stories := map[container.ID]string{
		"one":    "mkfifo pipe; (sort pipe >sorted; cat sorted)" + rest,
		"parent": "mkfifo pipe; { sort pipe >sorted; cat sorted; } | cat" + rest,
		"chain":  "mkfifo pipe; sort -r <pipe | sort" + rest,
	}
	for id, story := range stories {
		r.start(id, shell(story))
	}
	for id := range stories {
		r.expectEnd(id, container.Exited, 0)
		if _, got := r.output(id); got != "a\nb\n" {
			t.Errorf("%s gave %q", id, got)
		}
	}
}

func TestALeftoverLoopOfPipelinesIsEnded(t *testing.T) {
	r := open(t, newNode(t, 1))
	r.start("monitor", shell("while :; do sleep 1000 | cat; done &"))
	r.expectEnd("monitor", container.Exited, 0)
}

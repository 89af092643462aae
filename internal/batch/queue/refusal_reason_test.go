package queue

import (
	"fmt"
	"regexp"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/base/knownbug"
	"sublet.example/sublet/internal/batch/queue/queuetest"
)

func TestATaskThatEveryNodeRefusesSaysForWhat(t *testing.T) {
	w := newWorld(t, 1)
	w.refuse = container.NotAllowed // A node has this one answer for all three.
	w.settle()
	spec := *queuetest.JobSpec()(0)
	spec.Image, spec.User = "registry.example/job:1", "app"
	id := w.submit(&spec)
	w.settleFor(lastCall + time.Minute)
	w.want(id, Failed, 0)
	var broken error
	if why := w.task(id).End.Detail; len(regexp.MustCompile("image|user|mount").FindAllString(why, -1)) != 1 {
		broken = fmt.Errorf("it says %q", why)
	}
	knownbug.Shows(t, "refusal-names-no-cause", "this image, user or mount", broken)
}

package queue

import (
	"fmt"
	"regexp"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/batch/queue/queuetest"
)

func TestATaskThatEveryNodeRefusesSaysForWhat(t *testing.T) {
	for part, want := range map[container.Disallowed]string{container.ItsImage: "[image]", container.ItsUser: "[user]", container.ItsMount: "[mount]"} {
		w := newWorld(t, 1)
		w.refuse, w.disallowed = container.NotAllowed, part
		w.settle()
		spec := *queuetest.JobSpec()(0)
		spec.Image, spec.User = "registry.example/job:1", "app"
		id := w.submit(&spec)
		w.settleFor(lastCall + time.Minute)
		w.want(id, Failed, 0)
		if why := w.task(id).End.Detail; fmt.Sprint(regexp.MustCompile("image|user|mount").FindAllString(why, -1)) != want {
			t.Errorf("for %s it says %q", want, why)
		}
	}
}

//go:build linux

package daemon

import (
	"testing"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

func TestAnAgentSaysWhichPartOfASpecItRefuses(t *testing.T) {
	c := newCluster(t, 2)
	c.launch()
	for want, spec := range map[container.Disallowed]container.Spec{
		container.ItsImage: {Image: "registry.example/job:1"},
		container.ItsUser:  {User: "root"},
		container.ItsMount: {Mounts: []container.Mount{{Source: "/srv/typo", Target: "/tmp/in"}}},
	} {
		spec.Command, spec.Request = []string{"true"}, grant.Resources{CPU: grant.Core / 10, Memory: 64 * grant.MiB}
		linuxtest.Patiently(t, "a refusal of its "+want.Error(), func() bool {
			answer := c.answerTo(container.ID(want.Error()), &spec)
			return answer.Refusal == container.NotAllowed && answer.Disallowed == want
		})
	}
}

//go:build linux

package kubelet

import (
	"testing"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/cgroup"
)

func TestOnlyAKillThatIsNotAContainersOwnEndsItsPod(t *testing.T) {
	own := cgroup.OOMCounts{Kills: 1, Shortages: 1}
	for name, c := range map[string]struct {
		looks []cgroup.OOMCounts
		want  container.Reason // At the last look.
	}{
		"a container passes its limit twice":     {looks: []cgroup.OOMCounts{{}, own, own, {Kills: 2, Shortages: 2}}},
		"its processes die over two looks":       {looks: []cgroup.OOMCounts{own, {Kills: 3, Shortages: 1}}},
		"batch runs out":                         {[]cgroup.OOMCounts{{}, {Kills: 1}}, container.KernelOOM},
		"batch runs out after a container's own": {[]cgroup.OOMCounts{own, own, {Kills: 2, Shortages: 1}}, container.KernelOOM},
		"the pod passes its request":             {[]cgroup.OOMCounts{{Kills: 1, Shortages: 1, Own: 1}}, container.OverMemory},
	} {
		var watch oomWatch
		for i, counts := range c.looks {
			var want container.Reason
			if i == len(c.looks)-1 {
				want = c.want
			}
			if end, over := watch.judge(counts, grant.GiB); end.Reason != want || over != (want != 0) {
				t.Errorf("%s: look %d gave %+v", name, i, end)
			}
		}
	}
}

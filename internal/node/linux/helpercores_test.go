//go:build linux

package linux_test

import (
	"slices"
	"testing"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/linux"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

func TestDownloadsAndVictimsStayOffTheCoreThatAServiceHasToItself(t *testing.T) {
	n, all, core := twoCores(t)
	r := open(t, n, linux.Rule{Cgroup: "p*", Request: grant.Resources{CPU: grant.Core}})
	groups := []cgroup.Group{n.Scope.Downloads()}
	if err := groups[0].Make(); err != nil {
		t.Fatal(err)
	}
	if n.Scope.Parent.V2 { // On v1 a victim stays in batch's cpuset.
		groups = append(groups, n.Scope.Parent.Child(n.Scope.Name+"-dying"))
	}
	pinned(t, n, "pinned", cgroup.CPUs, all[:1])
	r.hasCPUs(all.Without(core))
	for _, g := range groups {
		linuxtest.Eventually(t, g.String()+" stays off it", func() bool {
			cpus, _ := g.Effective(cgroup.CPUs)
			return slices.Equal(cpus, all.Without(core))
		})
	}
}

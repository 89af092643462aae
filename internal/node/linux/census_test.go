//go:build linux

package linux

import (
	"os"
	"runtime"
	"slices"
	"testing"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/cgroup"
)

func TestALargeProcessIsAskedForItsMemoryPolicyOnce(t *testing.T) {
	heap := slices.Repeat([]byte{1}, int(cheapToAsk+grant.MiB))
	defer runtime.KeepAlive(heap)
	var last census
	var asked int
	for range 3 {
		c := counter{known: last.policies, census: census{policies: map[int]cgroup.Set{}}, ask: func(int) cgroup.Set { asked++; return cgroup.Set{1} }}
		var p processes
		if c.addProcess(&p, os.Getpid(), true); asked != 1 || !slices.Equal(p.bound, cgroup.Set{1}) {
			t.Fatalf("after %d questions, it is bound to %v", asked, p.bound)
		}
		last = c.census
	}
}

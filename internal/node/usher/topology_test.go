//go:build linux

package usher

import (
	"fmt"
	"slices"
	"testing"
	"testing/fstest"

	"sublet.example/sublet/internal/node/host"
)

// layout makes a machine of 128 CPUs from what each one's core, cache and NUMA node are.
func layout(core, cache, node func(cpu int) int) fstest.MapFS {
	sys := fstest.MapFS{}
	for cpu := range 128 {
		for name, n := range map[string]int{
			"topology/core_cpus_list": core(cpu), "cache/index0/shared_cpu_list": core(cpu), "cache/index3/shared_cpu_list": cache(cpu),
			fmt.Sprintf("node%d", node(cpu)): 0,
		} {
			sys[fmt.Sprintf("cpu%d/%s", cpu, name)] = &fstest.MapFile{Data: fmt.Append(nil, n)}
		}
	}
	return sys
}

func inRunsOf(n int) func(int) int { return func(cpu int) int { return cpu / n } }

func TestServicesAreMovedOnlyWhereThatWasMeasured(t *testing.T) {
	own, shared := inRunsOf(1), inRunsOf(128)
	for name, c := range map[string]struct {
		sys  fstest.MapFS
		cpus []int
		want host.Ushering
	}{
		"one cache":               {layout(own, shared, shared), []int{3, 4, 63}, host.MovesAll},
		"one thread of each core": {layout(inRunsOf(2), shared, shared), []int{0, 2, 4}, host.MovesAll},
		"hyperthreads":            {layout(inRunsOf(2), shared, shared), []int{0, 1, 2}, host.MovesBatch},
		"two caches":              {layout(own, inRunsOf(8), shared), []int{6, 7, 8}, host.MovesBatch},
		"two NUMA nodes":          {layout(own, shared, inRunsOf(8)), []int{6, 7, 8}, host.MovesBatch},
		"across 64":               {layout(own, shared, shared), []int{62, 63, 64}, host.MovesBatch},
		"four threads a core":     {layout(inRunsOf(4), shared, shared), []int{0, 1, 2, 3}, host.MovesNothing},
		"one CPU":                 {layout(own, shared, shared), []int{5}, host.MovesNothing},
		"no such CPU":             {layout(own, shared, shared), []int{5, 128}, host.MovesNothing},
	} {
		if got, why := safe(c.sys, c.cpus); got != c.want || (why == "") != (got == host.MovesAll) {
			t.Errorf("%s: got %d, because %q, want %d", name, got, why, c.want)
		}
	}
}

func TestATwinMayBeInAnotherHall(t *testing.T) {
	core := func(cpu int) int { return cpu % 64 }
	socket := func(cpu int) int { return core(cpu) / 32 }
	got, err := seats(layout(core, socket, socket), []int{1, 2, 33, 65, 66})
	want := []seat{{1, 1, 65, 2}, {2, 1, 66, 2}, {33, 33, 33, 1}, {65, 65, 1, 2}, {66, 65, 2, 2}}
	if err != nil || !slices.Equal(got, want) {
		t.Errorf("got %v and %v, want %v", got, err, want)
	}
}

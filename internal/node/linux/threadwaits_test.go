//go:build linux

package linux

import (
	"testing"
	"time"

	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

func TestAThreadIsStuckOnlyInOneLongWaitAndNotForEver(t *testing.T) {
	for name, c := range map[string]struct {
		sleepsEach uint64
		want       time.Duration
	}{"one wait": {0, stuckForGood - 2*host.Step}, "a new wait at each look": {1, 0}} {
		var waits threadWaits
		var stuck time.Duration
		for step := range uint64(100) {
			read := func(thread int) (uint64, bool) { return step * c.sleepsEach, thread == 5 }
			if waits.look(mono.Time(time.Duration(step)*host.Step), 2, func() []int { return []int{1, 2, 3, 4, 5} }, read) {
				stuck += host.Step
			}
		}
		if stuck != c.want {
			t.Errorf("%s: it was stuck for %v; want %v", name, stuck, c.want)
		}
	}
}

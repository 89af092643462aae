//go:build linux

package linux

import (
	"testing"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/cgroup"
)

func TestWhatAServiceReallyUses(t *testing.T) {
	for name, c := range map[string]struct {
		usage         cgroup.Usage
		request, want grant.Bytes
	}{
		"swapped pages":                 {cgroup.Usage{Charged: 100, Used: 100, Swapped: 380}, 1000, 480},
		"swap past the request":         {cgroup.Usage{Charged: 100, Used: 100, Swapped: 380}, 300, 300},
		"a heap past the request":       {cgroup.Usage{Charged: 500, Used: 400, Clean: 100, ActiveCache: 100}, 300, 400},
		"protection that is not in use": {cgroup.Usage{Charged: 100, Used: 100, Min: 900, Low: 900}, 1000, 100},
		"memory.min past the request":   {cgroup.Usage{Charged: 800, Used: 100, Clean: 700, Min: 600}, 300, 600},
		"memory.low past the request":   {cgroup.Usage{Charged: 800, Used: 100, Clean: 700, Low: 600}, 300, 300},
		"active cache that is dirty":    {cgroup.Usage{Charged: 300, Used: 250, Clean: 50, ActiveCache: 200}, 1000, 300},
		"refaults of long ago":          {cgroup.Usage{Charged: 500, Used: 100, Clean: 400, Refaulted: 5000}, 1000, 100},
	} {
		if got := new(workingSet).count(1, &c.usage, c.request); got != c.want {
			t.Errorf("%s: counted %d; want %d", name, got, c.want)
		}
	}
}

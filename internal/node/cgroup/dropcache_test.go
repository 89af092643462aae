//go:build linux

package cgroup

import (
	"errors"
	"testing"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/chore"
	"sublet.example/sublet/internal/base/knownbug"
)

func TestDroppingARunningContainersCacheGivesWayToServices(t *testing.T) {
	g := tree(t, map[string]string{"memory.usage_in_bytes": "1073741824\n", "memory.force_empty": ""})
	g.V2 = false
	broken := errors.New("it never asked what CPU is spare")
	defer chore.Pace(func() float64 { broken = nil; return 0 }, func() time.Duration { return 0 })()
	if err := g.DropCache(func() grant.Bytes { return 0 }); err != nil {
		t.Fatal(err)
	}
	knownbug.Shows(t, "cache-drops-take-no-rest", "never asked", broken)
}

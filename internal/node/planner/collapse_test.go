package planner

import (
	"slices"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/reclaim"
)

func TestSweepsThatHaveCostMuchGoOnOnlyWhereTheyAreWaitedFor(t *testing.T) {
	containers := []host.Container{
		{ID: "nearly-huge", Memory: 8 * grant.GiB, Huge: 8*grant.GiB - 20*grant.MiB, CPU: time.Minute},
		{ID: "cheap", Memory: grant.GiB, CPU: time.Minute, Swept: time.Second},
		{ID: "dear", Memory: 2 * grant.GiB, CPU: time.Minute, Swept: 5 * time.Second},
		{ID: "paused", Memory: grant.GiB, Swept: 5 * time.Second, Paused: true},
	}
	for room, want := range map[grant.Bytes][]container.ID{
		20 * grant.GiB: {"paused", "cheap", "nearly-huge"},
		grant.GiB:      {"paused", "dear", "cheap"},
	} {
		var d Decision
		d.Outlook.HugePages, d.Outlook.Room.Huge = 30*grant.GiB, room
		new(collapser).step(containers, &reclaim.Node{Tolerance: reclaim.Tolerance{Budget: 2}, Cost: 1}, &d)
		var got []container.ID
		for _, k := range d.Limits.Containers {
			got = append(got, k.ID)
		}
		if !slices.Equal(got, want) {
			t.Errorf("with room for %v, %v are swept", room, got)
		}
	}
}

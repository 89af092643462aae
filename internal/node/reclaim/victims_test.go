package reclaim

import (
	"slices"
	"testing"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
)

func size(cores, gib int) grant.Resources {
	return grant.Resources{CPU: grant.MilliCPU(cores) * grant.Core, Memory: grant.Bytes(gib) * grant.GiB}
}

func TestNoContainerIsSparedAtTheCostOfAHigherPriority(t *testing.T) {
	containers := []host.Container{{Request: size(1, 1)}, {Request: size(1, 4), Priority: 1}}
	if got := Victims(containers, size(0, 3), Request); !slices.Equal(got, []int{0, 1}) {
		t.Errorf("picked %v", got)
	}
	containers[1].Priority, containers[1].CPU = 0, time.Minute
	if got := Victims(containers, size(0, 3), Request); !slices.Equal(got, []int{1}) {
		t.Errorf("within one priority, picked %v", got)
	}
}

func TestAnOldTaskThatMostlyWaitsOutlivesAYoungOne(t *testing.T) {
	containers := []host.Container{{Request: size(1, 1), Ran: time.Minute}, {Request: size(1, 1), CPU: time.Second, Ran: 3 * time.Second}}
	if got := Victims(containers, size(0, 1), Request); !slices.Equal(got, []int{1}) {
		t.Errorf("picked %v", got)
	}
}

package harm_test

import (
	"testing"
	"time"

	"sublet.example/sublet/internal/lab/bench/harm"
	"sublet.example/sublet/internal/lab/kit/netfault"
	"sublet.example/sublet/internal/lab/scenario"
)

func TestOverlappingFaultsLastUntilEachIsUndone(t *testing.T) {
	const s = time.Second
	timeline := (&scenario.Scenario{Duration: time.Minute, Faults: []scenario.Fault{
		{At: 1 * s, Do: scenario.Partition, Target: scenario.Scheduler, For: 3 * s},
		{At: 2 * s, Do: scenario.Deafen, Target: scenario.Scheduler, For: 3 * s},
		{At: 3 * s, Do: scenario.Kill, Target: scenario.Scheduler, For: 3 * s},
	}}).Timeline()
	cut, deaf := netfault.Conditions{Deaf: true, Mute: true}, netfault.Conditions{Deaf: true}
	var faults harm.Faults
	for i, want := range []harm.State{{Net: cut}, {Net: cut}, {Net: cut, Dead: true}, {Net: deaf, Dead: true}, {Dead: true}, {}} {
		faults.Apply(&timeline[i])
		if got := faults.State(); got != want {
			t.Errorf("at %v: got %+v, want %+v", timeline[i].At, got, want)
		}
	}
}

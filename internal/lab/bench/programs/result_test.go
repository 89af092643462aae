package programs

import (
	"math"
	"slices"
	"testing"
	"time"

	"sublet.example/sublet/grant"
)

var short = Options{Node: grant.Resources{CPU: 4 * grant.Core}, WarmUp: 10 * time.Second, Phase: 10 * time.Second}

func TestHarvestIsFinishedWorkOverWhatTheServicesLeft(t *testing.T) {
	var r Result
	for at := range 50 {
		s := second{At: at, Services: 1, Batch: 2}
		if at >= 20 && at < 30 {
			s.Services, s.Batch = 3, 1
		}
		r.seconds = append(r.seconds, s)
	}
	for _, life := range [][2]int{{0, 5}, {5, 15}, {15, 35}, {35, 45}} { // None, a half, all and a half lie in the run.
		r.finished = append(r.finished, finish{from: time.Duration(life[0]) * time.Second, to: time.Duration(life[1]) * time.Second, cpu: 24 * time.Second})
	}
	r.account(&short, func(string) time.Duration { return 21 * time.Second })
	got, want := []float64{r.Harvest, r.Unused, r.Wasted, r.Ordinary.Batch, r.Step.Services, r.Slower[""]}, []float64{42.0 / 70, 20.0 / 70, 8.0 / 70, 2, 3, 6.0 / 70}
	if !slices.EqualFunc(got, want, func(a, b float64) bool { return math.Abs(a-b) < 1e-9 }) || r.Finished != 3 {
		t.Errorf("got %v with %d tasks, want %v with 3", got, r.Finished, want)
	}
}

func TestASpellIsTheLongestRunOfSlowSecondsAfterTheWarmUp(t *testing.T) {
	latencies := make([][]time.Duration, 45)
	for at := range latencies {
		latencies[at] = slices.Repeat([]time.Duration{time.Millisecond}, 100)
		if at < 10 || at >= 21 && at < 24 || at == 25 {
			latencies[at][0], latencies[at][1] = time.Second, time.Second
		}
	}
	if a := answer(&short, "web", 40*time.Millisecond, latencies); a.Spell != 3 || a.OrdinaryP99 != 1 {
		t.Errorf("got %+v", a)
	}
}

func TestContendersAreRead(t *testing.T) {
	for text, want := range map[string]Contender{
		"sublet+targets:/opt/old":    {way: sublet, programs: "/opt/old", targets: true},
		"cpu.idle:tasks=4:quota=0.9": {way: plainIdle, tasks: 4, quota: 0.9},
		"alone":                      {way: alone},
	} {
		var got Contender
		if want.text = text; got.UnmarshalText([]byte(text)) != nil || got != want {
			t.Errorf("%s was read as %#v", text, got)
		}
	}
	for _, text := range []string{"", "alone:1", "cpu.idle:tasks=0", "cpu.idle:quota=NaN", "cpu.idle:weight=1", "sublet+"} {
		if new(Contender).UnmarshalText([]byte(text)) == nil {
			t.Errorf("%q was taken", text)
		}
	}
}

func TestIdleCPUIsBlamedOnWhatHeldBatchBack(t *testing.T) {
	for name, c := range map[string]struct {
		moment
		want Missed
	}{
		"a limit under the grant": {moment{throttled: true, quota: 2, lent: lent{Target: 1, Allocated: 3}}, Missed{Margin: 1.75}},
		"the grant":               {moment{throttled: true, quota: 3, lent: lent{Target: 3, Allocated: 2}}, Missed{Grant: 1.75}},
		"no throttle":             {moment{quota: 4, lent: lent{Target: 4, Allocated: 3.5, Paused: 1}}, Missed{Paused: 0.5, Unfilled: 0.25, Threads: 1}},
	} {
		c.capacity, c.services, c.batch, c.overhead, c.want.Overhead = 8, 4, 2, 0.25, 0.25
		if got := c.missed(); got != c.want {
			t.Errorf("%s: got %+v, want %+v", name, got, c.want)
		}
	}
}

package programs

import (
	"context"
	"math"
	"sync/atomic"
	"testing"
	"time"

	"sublet.example/sublet/mono"
)

var twoKinds = map[string]time.Duration{"xz": 2 * time.Second, "java": 8 * time.Second}

func TestArrivalsBringTheirShareOfEachLevelsIdleCPU(t *testing.T) {
	o := short
	o.Batch, o.CPU, o.Arrivals, o.Phase, o.Rush = []string{"xz", "java"}, [levels]float64{0.45, 0.9}, 0.7, 10*time.Hour, 40*time.Hour
	f := feed{opts: &o, worth: twoKinds}
	for at, kind := range f.schedule(-time.Hour) {
		if at > o.length()+time.Hour {
			break
		}
		f.tasks = append(f.tasks, submission{kind: kind, from: at, to: at})
	}
	for level, got := range f.turnaround(twoKinds) {
		if math.Abs(got.Offered-0.7) > 0.02 {
			t.Errorf("the %s level was offered %v", levelNames[level], got.Offered)
		}
	}
	// 4.4 core-seconds are left before the rush, and 0.8 in each second of it.
	near(t, "a gap that reaches into the rush", (o.afterIdle(o.Phase-time.Second, 6*time.Second) - o.Phase).Round(time.Millisecond).Seconds(), 2)
}

func TestATaskThatNeverSucceedsCountsUntilTheEndOfTheRun(t *testing.T) {
	o := short
	o.Batch, o.AtOnce = []string{"xz"}, 2
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var calls, waiting atomic.Int64
	f := feed{opts: &o, worth: twoKinds}
	// One succeeds, one fails, and two fill the places until the run ends.
	f.do = func(ctx context.Context, _ string) (bool, error) {
		if n := calls.Add(1); n <= 2 {
			return n == 1, nil
		}
		if !f.awaited(time.Hour) || f.awaited(0) {
			t.Error("the run would not wait for just the tasks that count")
		}
		if waiting.Add(1) == 2 {
			stop()
		}
		<-ctx.Done()
		return false, ctx.Err()
	}
	if err := f.run(ctx, mono.Now(), 0); err != nil || len(f.tasks) != 4 {
		t.Fatalf("%v, with the tasks %+v", err, f.tasks)
	}
	never := 0
	for _, task := range f.tasks {
		if !task.succeeded && task.to >= f.tasks[3].from {
			never++
		}
	}
	if never != 3 {
		t.Errorf("got %+v", f.tasks)
	}
}

func TestTurnaroundIsOverEachKindsTimeAlone(t *testing.T) {
	f := feed{opts: &short, worth: twoKinds, tasks: []submission{
		{kind: "xz", from: -time.Second, to: time.Minute, succeeded: true},
		{kind: "xz", from: time.Second, to: 4 * time.Second, succeeded: true},
		{kind: "java", from: 2 * time.Second, to: 4 * time.Second, succeeded: true},
		{kind: "java", from: 25 * time.Second, to: 65 * time.Second},
		{kind: "xz", from: 19 * time.Second, to: 25 * time.Second, succeeded: true},
	}}
	got := f.turnaround(map[string]time.Duration{"xz": 2 * time.Second, "java": 2 * time.Second})
	got[ordinary].Offered, got[rush].Offered = 0, 0
	if want := [levels]Turnaround{{Tasks: 3, P50: 1.5, P95: 20, P99: 20, Never: 1}, {Tasks: 1, P50: 3, P95: 3, P99: 3}}; got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

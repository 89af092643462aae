package scenario

import (
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"sublet.example/sublet/api/apipb"
)

const (
	step    = 100 * time.Millisecond
	cpuLoad = "{points: [[0s, 0.5], [5m, 0.5], [5m1s, 0.9]]}"
)

func near(t *testing.T, what string, got, want, within float64) {
	t.Helper()
	if !(math.Abs(got-want) <= within) {
		t.Errorf("%s: got %.4f, want %.4f within %.4f", what, got, want, within)
	}
}

func cpuAt(s *Scenario, n Node, at time.Duration) float64 {
	shares := make([]float64, 3)
	s.Demands(n, step)[0].CPU.Step(at, shares)
	return shares[0]
}

func TestPointsAreJoinedHeldAndRepeated(t *testing.T) {
	s := mustEdit(t, cpuLoad, "{points: [[10s, 0.2], [20s, 0.6], [20s, 2]], repeat: 1m, max: 1.5}")
	d, shares := s.Demands(Node{}, step)[0].CPU, make([]float64, 3)
	for _, p := range []Point{{0, 0.2}, {15 * time.Second, 0.4}, {20 * time.Second, 1.5}, {59 * time.Second, 1.5}, {75 * time.Second, 0.4}} {
		d.Step(p.At, shares)
		near(t, p.At.String(), shares[2], p.Share, 1e-9)
	}
}

func TestSkewAndStaggerAreDrawnForEachNode(t *testing.T) {
	skewed := mustEdit(t, "nodes: 100", "nodes: 20000", cpuLoad, "{points: [[0s, 1]], skew: 0.3, max: 100}")
	late := mustEdit(t, cpuLoad, "{points: [[0s, 0], [10s, 1]], stagger: 4s}")
	var mean, logs, lateness, latest float64
	for _, n := range skewed.Nodes() {
		f, offset := cpuAt(skewed, n, 0), 10-10*cpuAt(late, n, 10*time.Second)
		mean, logs = mean+f/20000, logs+math.Pow(math.Log(f)+0.045, 2)/20000
		lateness, latest = lateness+offset/20000, max(latest, offset)
	}
	near(t, "mean factor", mean, 1, 0.01)
	near(t, "sigma", math.Sqrt(logs), 0.3, 0.01)
	near(t, "mean lateness", lateness, 2, 0.05)
	near(t, "most lateness", latest, 3.99, 0.01)
}

func TestNoiseSpikesAndWavesHaveTheirStatedShapes(t *testing.T) {
	const steps = 400_000
	play := func(load string) (first, second []float64) {
		d, shares := mustEdit(t, cpuLoad, "{points: [[0s, 5]], max: 100, "+load+"}").Demands(Node{}, step)[0].CPU, make([]float64, 3)
		for i := range steps {
			d.Step(time.Duration(i)*step, shares)
			first, second = append(first, shares[0]-5), append(second, shares[1]-5)
		}
		return first, second
	}
	product := func(a, b []float64) (mean float64) {
		for i := range b {
			mean += a[i] * b[i] / float64(len(b))
		}
		return mean
	}
	a, b := play("noise: {sd: 0.5, period: 2s}")
	near(t, "noise variance", product(a, a), 0.25, 0.01)
	near(t, "noise one period later", product(a, a[20:]), 0.25/math.E, 0.01)
	near(t, "noise of two replicas", product(a, b), 0, 0.01)

	a, b = play("spikes: {every: 10s, height: 0.4, length: 2s}")
	near(t, "mean of spikes", product(a, slices.Repeat([]float64{1}, steps)), 0.08, 0.004)
	if !slices.Equal(a, b) {
		t.Error("a node's replicas must share its spikes")
	}

	a, _ = play("wave: {amplitude: 0.2, period: 20s}")
	near(t, "wave half a period later", product(a, a[100:]), -0.02, 0.001)
}

func TestTracesLoopAndPairByName(t *testing.T) {
	s, err := edited(t, map[string]string{
		"cpu.csv": "\uFEFFseconds,a,b\r\n0,0.1,0.2\r\n,,\r\n\r\n10,0.3,0.4\r\n",
		"mem.csv": "seconds,b,a\n0,0.2,0.1\n10,0.4,0.3\n",
	}, cpuLoad, "{trace: {file: cpu.csv, speed: 2, gain: 2, start: 5s}}", "{points: [[0s, 0.5]]}", "{trace: {file: mem.csv}}")
	if err != nil {
		t.Fatal(err)
	}
	drawn := map[float64]bool{}
	cpu, memory := make([]float64, 3), make([]float64, 3)
	for _, n := range s.Nodes() {
		d := s.Demands(n, step)[0]
		d.CPU.Step(15*time.Second, cpu) // 35 s into the trace: halfway from its last row back to its first.
		d.Memory.Step(0, memory)
		for k := range cpu {
			near(t, "cpu", cpu[k], 2*(memory[k]+0.1), 1e-9)
			drawn[memory[k]] = true
		}
	}
	if len(drawn) != 2 {
		t.Errorf("drew %v", drawn)
	}
}

func TestArrivalsBurstsAndRunTimes(t *testing.T) {
	s := mustEdit(t, "36000", "360000")
	src := NewSource(s)
	near(t, "arrivals in 5m", float64(len(src.Due(5*time.Minute, 0))), 30000, 600)
	tasks := src.Due(time.Hour, 0)
	near(t, "the rest, with the burst", float64(len(tasks)), 30500, 600)
	var small, gib, cores float64
	for _, task := range tasks {
		d, ok := RunTime(task.Spec)
		if !ok || d > s.Batch.Lines[task.Line].Max || task.Arrived >= s.Duration {
			t.Fatalf("%+v runs for %v", task, d)
		}
		small += float64(1-task.Line) / float64(len(tasks))
		gib, cores = gib+task.Spec.Request.Memory.GiB()*d.Seconds(), cores+task.Spec.Request.CPU.Cores()*d.Seconds()
	}
	near(t, "share of the first line", small, 0.8, 0.01)
	near(t, "GiB a core", s.Batch.GiBPerCore(), gib/cores, 0.01)
	near(t, "bytes of a spec", float64(apipb.SpecSize(tasks[0].Spec)), 1100, 100)
}

func TestBacklogRefillsWithTheSameTasks(t *testing.T) {
	s := mustEdit(t, "36000", "backlog")
	eager, slow := NewSource(s), NewSource(s)
	a := slices.Concat(eager.Due(0, 0), eager.Due(time.Second, 190))
	b := slices.Concat(slow.Due(0, 195), slow.Due(time.Second, 195), slow.Due(time.Minute, 0))
	if len(a) != 210 || len(b) != 210 || !reflect.DeepEqual(a[209].Spec, b[209].Spec) {
		t.Errorf("%d and %d tasks, or they differ", len(a), len(b))
	}
	if n := len(eager.Due(s.Duration, 0)); n != 500 {
		t.Errorf("%d tasks at the end; only the burst was still due", n)
	}
}

func TestTasksDrawHowHugeTheyCanBecomeUnlessTheirLineSays(t *testing.T) {
	s := mustEdit(t, "containers: 500", "containers: 20000", "sigma: 0.8", "huge: 0")
	drawn, counts := 0.0, map[float64]float64{}
	for _, task := range NewSource(s).Due(s.Duration, 0) {
		if share := HugeShare(task.Spec); task.Line == 0 {
			drawn, counts[share] = drawn+1, counts[share]+1
		} else if share != 0 {
			t.Fatalf("a task of the second line can reach %v", share)
		}
	}
	for share, want := range map[float64]float64{0.97: 0.65, 0.8: 0.2, 0.12: 0.15} {
		near(t, "the tasks that reach a share", counts[share]/drawn, want, 0.01)
	}
}

func TestEachSizeInAFileIsALine(t *testing.T) {
	s, err := edited(t, map[string]string{"t.csv": "cpu_cores,memory_mib,seconds\n1,1024,10\n0.5,2048,7200\n1,1024,30\n1,1024,20\n"},
		"tasks:\n", "tasks: {file: t.csv, max_duration: 1m}\n", "    - {share", "#")
	if err != nil {
		t.Fatal(err)
	}
	if l := s.Batch.Lines; len(l) != 2 || l[0].Share != 0.75 || l[1].Times[0] != time.Minute {
		t.Errorf("%+v", l)
	}
	near(t, "GiB a core", s.Batch.GiBPerCore(), (60+120)/(60+30.0), 1e-9)
}

func TestFaultsRepeatAndAreUndoneInOrder(t *testing.T) {
	s := mustEdit(t)
	events := s.Timeline()
	var times []string
	for _, e := range events {
		times = append(times, e.At.String())
	}
	if want := []string{"1m0s", "1m5s", "5m0s", "5m2s", "5m5s", "5m22s", "9m0s", "9m5s"}; !slices.Equal(times, want) {
		t.Fatalf("got %v, want %v", times, want)
	}
	if do, undo := events[0], events[1]; do.Undo || !undo.Undo || do.ID != undo.ID || len(slices.Compact(do.Nodes)) != 10 ||
		!slices.Equal(do.Nodes, undo.Nodes) || slices.Equal(do.Nodes, events[2].Nodes) {
		t.Errorf("%+v, then %+v", do, undo)
	}
	if !reflect.DeepEqual(events, s.Timeline()) {
		t.Error("one seed gave two timelines")
	}
	for target, want := range map[Target][]int{Leader: {1}, Follower: {0, 2}, Brokers: {0, 1, 2}} {
		e := Event{Fault: Fault{Target: target, Share: 1}}
		if got := e.PickBrokers(3, 1); !slices.Equal(got, want) {
			t.Errorf("%s: got %v, want %v", target, got, want)
		}
	}
}

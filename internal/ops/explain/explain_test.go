package explain

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/broker/policy"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/planner"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/v1"
)

func equal[T comparable](t *testing.T, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Errorf("%s: got %v, want %v", what, got, want)
	}
}

func size(cores, gib int64) grant.Resources {
	return grant.Resources{CPU: grant.MilliCPU(cores) * grant.Core, Memory: grant.Bytes(gib) * grant.GiB}
}

func TestWords(t *testing.T) {
	for _, c := range [][2]string{
		{Count(999), "999"}, {Count(1234567), "1,234,567"}, {Count(-123456), "-123,456"}, {Plural(1, "node"), "1 node"},
		{Cores(250), "0.25"}, {Cores(12_340), "12.3"}, {Cores(640_000_000), "640,000"},
		{Memory(0), "0"}, {Memory(1536 * grant.MiB), "1.5Gi"}, {Memory(20_000 * 128 * grant.GiB), "2.44Pi"},
		{Both(size(1, 0)), "1 core and no memory"}, {Both(size(0, 0)), "nothing"}, {Percent(int64(1), 0), "0%"},
		{Span(10 * time.Minute), "10m"}, {Span(90 * time.Second), "1m30s"}, {Span(50 * time.Hour), "2d2h"},
	} {
		equal(t, "words", c[0], c[1])
	}
}

func TestTheArithmeticAddsUpWhateverTheReadings(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	draw := func() grant.Resources { return size(random.Int64N(40), random.Int64N(140)) }
	for range 2000 {
		n := Node{
			Capacity: size(32, 128), Uses: []Step{{Amount: draw()}, {Amount: draw()}}, Reserve: draw(), Offer: draw(), Target: draw(),
			Allocated: draw(), OfferBound: link.Bound(random.IntN(8)).String(), TargetBound: policy.Bound(random.IntN(11)).String(),
		}
		var sum grant.Resources
		for _, s := range n.Steps() {
			equal(t, s.Name+" is not negative", grant.Resources{}.Fits(s.Amount), true)
			switch s.Sign {
			case "-":
				sum = sum.Sub(s.Amount)
			case "=":
				equal(t, s.Name, s.Amount, sum)
			default:
				sum = sum.Add(s.Amount)
			}
		}
		equal(t, "a step binds", slices.ContainsFunc(n.Steps(), func(s Step) bool { return s.Binds }), true)
	}
}

func TestTheLimitThatBindsIsTheLastOnTheWay(t *testing.T) {
	for _, c := range []struct {
		offer               grant.Resources
		own, fleet          string
		bound, bindingSteps string
	}{
		{size(8, 8), "idle", "none", "idle", "services reserve"},
		{size(8, 8), "latency", "none", "latency", "held back"},
		{size(8, 8), "latency", "cap", "cap", "fleet policy"},
		{size(0, 0), "blind", "cordon", "cordon", "fleet policy"},
		{size(8, 8), "idle", BoundLease, BoundLease, "fleet policy"},
		{size(0, 0), "switched_off", BoundLease, "switched_off", "held back"},
	} {
		n := Node{Uses: []Step{{Name: "services"}}, Offer: c.offer, OfferBound: c.own, TargetBound: c.fleet}
		var binding []string
		for _, s := range n.Steps() {
			if s.Binds {
				binding = append(binding, s.Name)
			}
		}
		equal(t, "the bound", n.Bound(), c.bound)
		equal(t, "the steps that bind", strings.Join(binding, " "), c.bindingSteps)
	}
}

func TestEveryNameHasAnExplanation(t *testing.T) {
	for n := uint8(1); n < 100; n++ {
		for name, text := range map[string]string{
			link.Bound(n).String(): offerBounds[link.Bound(n).String()], policy.Bound(n).String(): targetBounds[policy.Bound(n).String()],
			container.Reason(n).String(): endings[container.Reason(n)].what, container.Refusal(n).String(): refusals[container.Refusal(n)],
		} {
			equal(t, name+" has one", name == "unknown" || text != "", true)
		}
	}
}

// The lending rule writes a detail as free text, and Container takes it apart. This holds the two together.
func TestARealKillsDetailGivesTheReadingsAndTheChoice(t *testing.T) {
	rule, victim := planner.New(nil), host.Container{ID: "c", Request: size(2, 60), Memory: 60 * grant.GiB}
	victim.Phase = host.Live
	var d planner.Decision
	for step := 1; len(d.Evict) == 0 && step < 128; step++ {
		service := host.Service{Name: "checkout", Request: size(16, 120), Memory: grant.Bytes(step) * grant.GiB}
		sample := host.Sample{At: mono.Time(0).Add(time.Duration(step) * host.Step), Capacity: size(32, 128), Services: []host.Service{service}}
		rule.Decide(&planner.Inputs{Sample: &sample, Containers: []host.Container{victim}}, &d)
	}
	if len(d.Evict) == 0 {
		t.Fatal("nothing was evicted")
	}
	story := Container(container.Record{ID: "c", State: container.Ended, End: d.Evict[0].Why})
	for _, want := range []string{"c was killed to give memory back", "{Readings services held", "{Why this one it ", "priority 0"} {
		if !strings.Contains(fmt.Sprint(story), want) {
			t.Errorf("%v lacks %q", story, want)
		}
	}
}

func TestAKillForCPUNamesTheServiceThatGrewAndNotTheLargest(t *testing.T) {
	rule, victim := planner.New(nil), host.Container{ID: "c", Request: size(8, 1), Phase: host.Live}
	sample := host.Sample{Capacity: size(32, 128), Services: []host.Service{{Name: "search", Instance: 1}, {Name: "checkout", Instance: 2}}}
	var d planner.Decision
	for step := 1; len(d.Evict) == 0 && step < 3000; step++ {
		sample.At = sample.At.Add(host.Step)
		sample.Services[0].CPU += 20 * host.Step
		if sample.Services[1].CPU += host.Step; step > 600 {
			sample.Services[1].CPU += 11 * host.Step
		}
		rule.Decide(&planner.Inputs{Sample: &sample, Containers: []host.Container{victim}}, &d)
	}
	if len(d.Evict) == 0 || !strings.Contains(d.Evict[0].Why.Detail, "; checkout grew most; it ") {
		t.Errorf("got %v", d.Evict)
	}
}

func TestHealth(t *testing.T) {
	for want, change := range map[string]func(*pb.GetStatusResponse){
		"":                                func(*pb.GetStatusResponse) {},
		"problem ledger: no leader":       func(s *pb.GetStatusResponse) { s.LedgerProblems = []string{"no leader"} },
		"problem pool p HAS NO SCHEDULER": func(s *pb.GetStatusResponse) { s.Pools[0].SchedulerAlive = false },
		"note broker b is shutting down":  func(s *pb.GetStatusResponse) { s.Brokers[0].Ready, s.Brokers[0].Leaving = false, true },
		"warning pool p has no scheduler": func(s *pb.GetStatusResponse) { s.Pools[0].SchedulerAlive, s.Pools[0].SessionNumber = false, 0 },
		"warning pool p is stopped":       func(s *pb.GetStatusResponse) { s.Pools[0].Stopped = true },
		"note pool p holds about the total": func(s *pb.GetStatusResponse) {
			s.Pools[0].Total, s.Totals.Allocated = &pb.Resources{CpuMillis: 100}, &pb.Resources{CpuMillis: 95, MemoryBytes: 7}
		},
		"note pool p is cordoned":                         func(s *pb.GetStatusResponse) { s.Pools[0].Cordoned = true },
		"warning broker b holds 95 of its":                func(s *pb.GetStatusResponse) { s.Brokers[0].Links = 95 },
		"warning no node is linked":                       func(s *pb.GetStatusResponse) { s.Totals.Nodes, s.Pools[0].SchedulerAlive = 0, false },
		"problem 100 nodes are missing: a, b and 98 more": func(s *pb.GetStatusResponse) { *s.MissingNodes, s.FirstMissing = 100, []string{"a", "b"} },
		"note 1 node is cordoned and away":                func(s *pb.GetStatusResponse) { *s.MissingNodes, s.MissingCordoned = 1, 1 },
		"warning the ledger did not say":                  func(s *pb.GetStatusResponse) { s.MissingNodes = nil },
		"problem 2 nodes can start no container":          func(s *pb.GetStatusResponse) { s.Totals.NodesByBound = map[string]uint32{"idle": 1, "cant_start": 2} },
		// It can't know of the scheduler, and must not blame it.
		"problem broker b is not ready": func(s *pb.GetStatusResponse) { s.Brokers[0].Ready, s.Pools[0].SchedulerAlive = false, false },
	} {
		totals := &pb.Totals{Nodes: 3}
		s := &pb.GetStatusResponse{
			MissingNodes: new(uint32), Totals: totals, Brokers: []*pb.BrokerStatus{{Name: "b", Ready: true, MaxLinks: 100}},
			Pools: []*pb.Pool{{Name: "p", Totals: totals, SessionNumber: 1, SchedulerAlive: true}},
		}
		change(s)
		got := Health(s)
		if len(got) != min(1, len(want)) || want != "" && !strings.HasPrefix(got[0].Level.String()+" "+got[0].Text, want) {
			t.Errorf("got %v, want only %q", got, want)
		}
	}
}

func TestASplitNeverExceedsTheCapacity(t *testing.T) {
	to := apipb.ResourcesTo
	got := SplitOf(&pb.Totals{Capacity: to(size(32, 100)), Services: to(size(30, 40)), Batch: to(size(5, 10)), Target: to(size(9, 50))})
	equal(t, "split", got, Split{Capacity: size(32, 100), Services: size(30, 40), Batch: size(2, 10), Unused: size(0, 40), Idle: size(0, 10)})
}

func TestOvercommitIsNotPutDownToTheServices(t *testing.T) {
	var added []string
	for _, s := range (Node{Capacity: size(1, 8), Offer: size(2, 8), Target: size(2, 8)}).Steps() {
		if s.Sign == "+" {
			added = append(added, s.Name)
		}
	}
	equal(t, "what is added", strings.Join(added, ", "), "overcommit")
}

func TestOneNodesOvercommitHidesNoOthersIdleCores(t *testing.T) {
	to := apipb.ResourcesTo
	got := SplitOf(&pb.Totals{Capacity: to(size(64, 0)), Services: to(size(20, 0)), Batch: to(size(15, 0)), Target: to(size(50, 0)), Unlent: to(size(22, 0))})
	equal(t, "split", got, Split{Capacity: size(64, 0), Services: size(20, 0), Batch: size(15, 0), Unused: size(7, 0), Idle: size(22, 0)})
}

func TestPressureShowsTheFewThatSuffer(t *testing.T) {
	totals := &pb.Totals{NodesByPressure: []uint32{0: 0, 2: 98, 40: 2}}
	equal(t, "the median", Pressure(totals, 0.5), 2)
	equal(t, "the tail", Pressure(totals, 0.99), 40)
	equal(t, "no nodes", Pressure(nil, 0.99), 0)
}

package baseline

import (
	"context"
	"errors"
	"math"
	"strconv"
	"strings"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/planner"
)

// node runs a policy beside one service on 64 cores and 100 GiB. Batch uses all that it may, and dies at once.
type node struct {
	policy     planner.Policy
	sample     host.Sample
	containers []host.Container
	decision   planner.Decision
	killed     []container.ID
}

func size(cores, gib float64) grant.Resources {
	return grant.Resources{CPU: grant.MilliCPU(math.Round(cores * 1000)), Memory: grant.Bytes(gib * float64(grant.GiB))}
}

func newNode(t *testing.T, policy string) *node {
	t.Helper()
	maker, err := Lookup(policy, "test")
	if err != nil {
		t.Fatal(err)
	}
	return &node{policy: maker(nil), sample: host.Sample{At: 1, Capacity: size(64, 100), Services: []host.Service{{Instance: 1, Request: size(60, 90)}}}}
}

func (n *node) start(requests ...grant.Resources) {
	for _, r := range requests {
		n.containers = append(n.containers, host.Container{ID: container.ID(strconv.Itoa(len(n.containers))), Request: r, Memory: r.Memory})
	}
}

func (n *node) run(d time.Duration, use grant.Resources) {
	s := &n.sample
	for range d / host.Step {
		held := requests(n.containers)
		s.At, s.BatchMemory, s.Services[0].Memory = s.At.Add(host.Step), held.Memory, use.Memory
		s.Services[0].CPU += host.Step * time.Duration(use.CPU) / 1000
		s.BatchCPU += host.Step * time.Duration(min(held.CPU, n.decision.Limits.CPU)) / 1000
		n.decision.Evict = nil
		n.policy.Decide(&planner.Inputs{Sample: s, Containers: n.containers}, &n.decision)
		for _, e := range n.decision.Evict {
			i, _ := strconv.Atoi(string(e.ID))
			n.containers[i].Phase, n.killed = host.Gone, append(n.killed, e.ID)
		}
	}
}

func (n *node) want(t *testing.T, when string, offer grant.Resources, limit float64, killed string) {
	t.Helper()
	d, ids := &n.decision, ""
	for _, id := range n.killed {
		ids += string(id)
	}
	if off := d.Offer.Beyond(offer).Max(offer.Beyond(d.Offer)); !off.Fits(size(0.01, 0.01)) || d.Limits.CPU != size(limit, 0).CPU || ids != killed {
		t.Errorf("%s: it offers %v under a cap of %v and killed %q; want %v, %v and %q", when, d.Offer, d.Limits.CPU, ids, offer, limit, killed)
	}
}

var night, rush = size(28.8, 40), size(54.4, 40) // 45% and 85% of the CPU.

func TestPlainIdleSetsNoLimitAndKillsNothing(t *testing.T) {
	n := newNode(t, "cpu.idle")
	n.start(size(32, 50))
	n.run(time.Minute, night)
	n.want(t, "at night", size(64, 58), 64, "")
	n.run(time.Minute, size(63, 90))
	n.want(t, "when the services want it all", size(64, 8), 64, "")
}

func TestStaticLendsOnlyWhatIsNotRequested(t *testing.T) {
	n := newNode(t, "static")
	n.start(size(2, 4), size(2, 4))
	n.run(time.Minute, size(1, 1))
	n.want(t, "with idle services", size(4, 10), 4, "")
	n.sample.Services = append(n.sample.Services, host.Service{Instance: 2, Request: size(2, 1)})
	n.run(time.Second, size(1, 1))
	n.want(t, "with a new service", size(2, 9), 2, "1")
}

func TestKoordinatorCutsAtOnceAndAdvertisesSlowly(t *testing.T) {
	n := newNode(t, "koordinator")
	n.run(1100*time.Millisecond, night)
	n.want(t, "after a tick", size(9.6, 25), 7, "")
	n.run(10*time.Minute, night)
	n.want(t, "at night", size(9.6, 25), 13, "")
	n.run(time.Second, rush)
	n.want(t, "a tick into the rush", size(9.6, 25), 2, "")
	n.run(59*time.Second, rush)
	n.want(t, "a minute into it", size(9.6-25.6/5, 25), 2, "")
	n.run(time.Minute, rush)
	n.want(t, "two minutes into it", size(0, 25), 2, "")
}

func TestKoordinatorsQuotaSkipsSmallChangesAndHasAFloor(t *testing.T) {
	n := newNode(t, "koordinator:quota=1,suppress=80")
	n.run(time.Minute, night)
	n.run(2*time.Second, size(29.3, 40))
	n.want(t, "after a change under 1%", size(9.6, 25), 22.4, "")
	n.run(2*time.Second, rush)
	n.want(t, "in the rush", size(9.6, 25), 0.02, "")
}

func TestKoordinatorEvictsStarvedWorkOnlyOnTheMinutesMean(t *testing.T) {
	n := newNode(t, "koordinator:cpu=0")
	n.start(size(2, 1), size(2, 1), size(2, 1), size(2, 1), size(2, 1))
	n.run(2*time.Minute, night)
	n.run(35*time.Second, rush)
	n.want(t, "while the mean cap is over 60%", size(0, 25), 2, "")
	n.run(20*time.Second, rush)
	n.want(t, "once batch has also used 90% of it", size(0, 25), 2, "432")
}

func TestKoordinatorEvictsTheLargestForMemoryAndThenCoolsDown(t *testing.T) {
	n := newNode(t, "koordinator:memory=0")
	n.start(size(1, 2), size(1, 8), size(1, 4))
	n.run(10*time.Second, size(28.8, 55.9))
	n.want(t, "at 69%", size(9.6, 0), 13, "")
	n.run(time.Second, size(28.8, 56))
	n.want(t, "at 70%", size(9.6, 0), 13, "1")
	n.run(2*time.Second, size(28.8, 90))
	n.want(t, "in the cool-down", size(9.6, 0), 13, "1")
	n.run(2*time.Second, size(28.8, 90))
	n.want(t, "after it", size(9.6, 0), 13, "120")
}

func TestKatalystKeepsItsFloorAndStepsItsReport(t *testing.T) {
	n := newNode(t, "katalyst")
	n.start(size(12, 1), size(10, 1))
	n.run(2*time.Minute+1100*time.Millisecond, night)
	n.want(t, "at night", size(24, 51), 24, "")
	n.run(5*time.Second, rush)
	n.want(t, "a tick into the rush", size(24, 51), 14, "")
	n.run(25*time.Second, rush)
	n.want(t, "at the next report", size(20, 51), 4, "")
	n.run(3*time.Minute, rush)
	n.want(t, "at its floor", size(4, 51), 4, "0")
}

func TestEveryPolicyIsFoundAndABadNameIsExplained(t *testing.T) {
	for _, name := range append(Names, DefaultThresholds.String()) {
		if _, err := Lookup(name, "unseen"); err != nil {
			t.Error(err)
		}
	}
	for name, want := range map[string]string{
		"borg": "not one of", "koordinator:speed=1": `"speed" is not a threshold`, "koordinator:cpu=101": "cpu must be", "koordinator:": "not a threshold",
	} {
		if _, err := Lookup(name, ""); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", name, err, want)
		}
	}
}

func TestAnUnsweptScenarioGetsRushsThresholds(t *testing.T) {
	if tunedFor("unseen") != tuned["rush"] || tunedFor("day") == tuned["rush"] || tuned["rush"] == DefaultThresholds {
		t.Errorf("got %v for an unseen scenario, and %v for day", tunedFor("unseen"), tunedFor("day"))
	}
}

func TestSweepClimbsToTheEdgeOfTheGuards(t *testing.T) {
	// Every guard holds up to the first CPU, which may be none at all, and the services' up to 73.
	for allUpTo, wantCPU := range map[int]int{42: 42, -1: 73} {
		best, err := Sweep(t.Context(), 4, func(_ context.Context, t Thresholds) (Trial, error) {
			services := float64(max(0, t.CPU-73) + max(0, t.Memory-81))
			return Trial{t, float64(t.CPU + t.Memory), [...]float64{services, services + float64(max(0, t.CPU-allUpTo))}}, nil
		})
		if err != nil || best.CPU > wantCPU || best.CPU < wantCPU-2 || best.Memory > 81 || best.Memory < 79 {
			t.Errorf("with every guard held up to %d: got %+v, %v", allUpTo, best, err)
		}
	}
	failed := errors.New("failed")
	if _, err := Sweep(t.Context(), 4, func(context.Context, Thresholds) (Trial, error) { return Trial{}, failed }); !errors.Is(err, failed) {
		t.Errorf("got %v", err)
	}
}

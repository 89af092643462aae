package replay

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/lab/judge/report"
)

// cpuTrial has two nodes whose tasks need next to no memory, under a load of the given points.
func cpuTrial(overcommit bool, duration, points string) Trial {
	return Trial{MayStandEmpty: true, Scenario: fmt.Sprintf(`name: cpu
overcommit: %v
seed: 1
duration: %s
warmup: 1m
fleet:
  - name: web
    nodes: 2
    cpu: 16
    memory: 64Gi
    services:
      - {name: web, cpu_request: 16, memory_request: 32Gi, p99_target: 40ms, cpu: {points: %s}, memory: {points: [[0s, 0.5]]}}
batch:
  threads_per_core: 1
  per_hour: backlog
  tasks:
    - {share: 1, cpu: 1, memory: 64Mi, median: 3m, sigma: 0.3, max: 5m}
`, overcommit, duration, points)}
}

// cpuBound plays a cpuTrial, and requires the guards of waiting to hold.
func cpuBound(t *testing.T, overcommit bool, duration, points string) *report.Report {
	t.Helper()
	r, err := cpuTrial(overcommit, duration, points).Run(t.Context(), Options{})
	if err != nil {
		t.Fatal(err)
	}
	ofWaiting := []string{"calm_slowdown.p99", "starved_when_calm", "starts_when_squeezed", "longest_held_s"}
	for _, broken := range r.BrokenGuards() {
		if slices.Contains(ofWaiting, broken) {
			t.Errorf("it broke the guard %s: %+v", broken, r.Guards)
		}
	}
	return r
}

func TestContainersWaitOutASurgeAndFillTheIdleCores(t *testing.T) {
	const surge = "[[0s, 0.45], [3m, 0.45], [3m1s, 0.9], [6m, 0.9], [6m1s, 0.45]]"
	with, without := cpuBound(t, true, "9m", surge), cpuBound(t, false, "9m", surge)
	if with.Containers.Killed > 0 || without.Containers.Killed == 0 {
		t.Errorf("%d were killed with overcommit, and %d without", with.Containers.Killed, without.Containers.Killed)
	}
	if with.Harvest < 0.75 || with.Harvest < 1.5*without.Harvest {
		t.Errorf("the harvest is %.2f with overcommit, and %.2f without", with.Harvest, without.Harvest)
	}
}

func TestASurgeThatOutlastsTheirPatienceMovesThem(t *testing.T) {
	r := cpuBound(t, true, "16m", "[[0s, 0.45], [3m, 0.45], [3m1s, 0.93]]")
	if r.KilledByReason["reclaimed_cpu"] == 0 || r.LongestHeld < 480 {
		t.Errorf("they were held for %.0f s, and the kills are %v", r.LongestHeld, r.KilledByReason)
	}
}

func TestALoadJustUnderTwoThirdsLeavesEachContainerAThird(t *testing.T) {
	r := cpuBound(t, true, "7m", "[[0s, 0.4], [3m, 0.4], [3m1s, 0.66]]")
	if r.Containers.Killed > r.Containers.Acknowledged/4 {
		t.Errorf("the containers are %+v", r.Containers)
	}
}

func TestNoPromiseBreaksInAPoolThatOvercommits(t *testing.T) {
	for _, seed := range []uint64{8, 9, 28, 34, 120} { // Each once started work on cores that were not idle.
		plain := DrawSurge(seed)
		for _, trial := range []Trial{plain, plain.Hostile(), plain.withKinderKernel(), plain.withKinderKernel().Hostile()} {
			if _, err := trial.Run(t.Context(), Options{}); err != nil {
				t.Errorf("seed %d: %v", seed, err)
			}
		}
	}
}

// With no probe, the quota leaves unlike services much of the idle CPU. What it does allow must still be filled.
func TestTheOfferRisesUnderAQuotaToo(t *testing.T) {
	r, err := Trial{Scenario: `name: unprobed
seed: 1
duration: 5m
warmup: 1m
fleet:
  - name: web
    nodes: 2
    cpu: 8
    memory: 32Gi
    probe: false
    services:
      - {name: fast, cpu_request: 1, memory_request: 8Gi, p99_target: 20ms, work: 1ms, cpu: {points: [[0s, 0.5]]}, memory: {points: [[0s, 0.5]]}}
      - {name: slow, cpu_request: 7, memory_request: 8Gi, p99_target: 400ms, cpu: {points: [[0s, 0.5]]}, memory: {points: [[0s, 0.5]]}}
batch:
  per_hour: backlog
  tasks:
    - {share: 1, cpu: 1, memory: 64Mi, median: 30s, sigma: 0.3, max: 2m}
`}.Run(t.Context(), Options{})
	if err != nil {
		t.Fatal(err)
	}
	if r.Harvest < 0.6 {
		t.Errorf("the harvest is %.2f", r.Harvest)
	}
}

func TestAFleetPolicySetsTheTermsThatARunIsPlayedAndJudgedBy(t *testing.T) {
	trial := cpuTrial(true, "5m", "[[0s, 0.3], [90s, 0.3], [91s, 0.9], [290s, 0.9], [291s, 0.3]]")
	for rule, patience := range map[string]time.Duration{"overcommit: false": 0, "patience: 2m": 2 * time.Minute, "grace: 1m": grant.DefaultPatience} {
		trial.Mischief.Policies = []PolicyChange{{Source: "pools: [{name: default, " + rule + "}]"}}
		r, err := trial.Run(t.Context(), Options{})
		if err != nil {
			t.Fatalf("%s: %v", rule, err)
		}
		var limit float64
		if i := slices.IndexFunc(r.Guards, func(g report.Guard) bool { return g.Name == "longest_held_s" || g.Name == "held_unearned_s" }); i >= 0 {
			limit = r.Guards[i].Limit
		}
		if killed := r.KilledByReason["reclaimed_cpu"]; limit != patience.Seconds() || (killed == 0) != (patience == grant.DefaultPatience) {
			t.Errorf("%s: containers might be held for %v s, and %d were killed for CPU", rule, limit, killed)
		}
	}
}

func TestAnAgentsRestartGivesNoContainerANewPatience(t *testing.T) {
	trial := cpuTrial(true, "16m", "[[0s, 0.45], [3m, 0.45], [3m1s, 0.93]]")
	trial.Scenario += "faults:\n  - {at: 10m, do: kill, target: agents, share: 1, for: 1s}\n"
	for _, trial.Mischief.Policies = range [][]PolicyChange{tenMinutesStated, nil} {
		r, err := trial.Run(t.Context(), Options{})
		if err != nil {
			t.Fatal(err)
		}
		held := r.LongestHeld
		if trial.Mischief.Policies == nil {
			held = r.HeldUnearned
		}
		if held < 480 || held > grant.DefaultPatience.Seconds() {
			t.Errorf("under %v they were held for %.0f s, and %.0f s past what they had earned", trial.Mischief.Policies, r.LongestHeld, r.HeldUnearned)
		}
	}
}

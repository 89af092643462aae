package replay

import (
	"fmt"
	"strings"
	"testing"

	"sublet.example/sublet/internal/base/knownbug"
	"sublet.example/sublet/internal/lab/scenario"
)

// largeNode is one whose services have requested all of its CPU, and nearly all of its memory.
func largeNode(duration, loads string) Trial {
	return Trial{MayStandEmpty: true, Scenario: fmt.Sprintf(`name: large
seed: 1
duration: %s
warmup: 1m
fleet:
  - name: large
    nodes: 2
    cpu: 32
    memory: 128Gi
    start_hook: true
    services:
      - {name: web, cpu_request: 32, memory_request: 126Gi, p99_target: 40ms, %s}
batch:
  per_hour: backlog
  tasks:
    - {share: 1, cpu: 1, memory: 3Gi, median: 2m, sigma: 0.9, max: 10m}
`, duration, loads)}
}

func TestAServiceThatLeavesUnderThreePercentIdleCatchesUpInTime(t *testing.T) {
	surge := func(cpu string) error {
		_, err := largeNode("110s", fmt.Sprintf(`work: 1ms, cpu: {points: [[0s, 0.3], [90s, 0.3], [90.1s, %s]], max: 1},
         memory: {points: [[0s, 0.2], [90s, 0.2], [91s, 1]]}`, cpu)).Run(t.Context(), Options{})
		return err
	}
	if err := surge("0.97"); err != nil {
		t.Errorf("within the envelope's assumption: %v", err)
	}
	if err := surge("0.995"); err != nil {
		t.Errorf("beside the usual tasks: %v", err)
	}
	small := afterGradualGrowth("[[0s, 0.4], [80s, 0.4], [80.001s, 1]]", "[[0s, 0.2], [80s, 0.2], [80.001s, 1]]")
	small.Scenario = strings.NewReplacer("max: 0.97", "max: 0.99", "work: 3ms", "work: 1ms").Replace(small.Scenario)
	_, err := small.Run(t.Context(), Options{})
	knownbug.Shows(t, "late-catch-up-when-full", "^restore on ", err)
}

func TestAServiceThatTakesMemoryFasterThanAssumedCatchesUpInTime(t *testing.T) {
	if err := largeNode("110s", `work: 1ms, cpu: {points: [[0s, 0.3], [90s, 0.3], [90.1s, 0.97]], max: 1},
         memory: {points: [[0s, 0.2], [90s, 0.2], [90.001s, 1]]}`).runOnEachMachine(t); err != nil {
		t.Error(err)
	}
}

func TestAHoveringLoadTurnsAGrantAtMostTwentyTimesAnHour(t *testing.T) {
	r, err := largeNode("31m", `cpu: {points: [[0s, 0.65]], wave: {amplitude: 0.2, period: 20s}, noise: {sd: 0.04, period: 3s}, max: 0.94},
         memory: {points: [[0s, 0.55]]}`).Run(t.Context(), Options{})
	if err != nil {
		t.Fatal(err)
	}
	if r.ReversalsPerNodeHour > 20 {
		t.Errorf("%.0f reversals and %.0f kills a node-hour", r.ReversalsPerNodeHour, r.KillsPerNodeHour)
	}
}

func TestAnUnprobedServiceThatOnlyJustMeetsItsTargetAloneMeetsItBesideBatch(t *testing.T) {
	_, err := DrawSurge(6400230).WithoutOvercommit().Run(t.Context(), Options{})
	knownbug.Shows(t, "unprobed-service-near-its-target", "^restore on rollout-", err)
}

func TestAWipedNodeLendsAgainSoonAfterTheLastFault(t *testing.T) {
	for _, seed := range []uint64{881666, 901608} {
		if _, err := Draw(seed).WithoutOvercommit().Run(t.Context(), Options{}); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

func TestTheEnvelopeAloneKeepsThePromisesUnderAHostilePlanner(t *testing.T) {
	for _, seed := range []uint64{12200043, 12200887} {
		if _, err := DrawSurge(seed).Hostile().onKinderMachine().Run(t.Context(), Options{}); err != nil {
			t.Error(err)
		}
	}
}

func TestVictimsWithSmallPagesAreGoneBeforeTheLeaseHasFaded(t *testing.T) {
	if _, err := Draw(3408770).onKinderMachine().Run(t.Context(), Options{}); err != nil {
		t.Errorf("with pages that were made huge: %v", err)
	}
	if _, err := Draw(3408770).WithoutOvercommit().onColdHost().Run(t.Context(), Options{}); err != nil {
		t.Error(err)
	}
}

func TestSweepsKeepWithinTheGrantOfAnAgentThatHasJustRestarted(t *testing.T) {
	if _, err := Draw(3414846).WithoutOvercommit().onColdHost().Run(t.Context(), Options{}); err != nil {
		t.Error(err)
	}
}

func TestARunOfLuckyReadingsDoesNotLetAHostilePlannerOverlend(t *testing.T) {
	for _, seed := range []uint64{52000205, 52000260} {
		if _, err := DrawSurge(seed).Hostile().Run(t.Context(), Options{}); err != nil {
			t.Error(seed, err)
		}
	}
}

func TestTheKeepersLastTwoBatchesOfKillsDoNotJoin(t *testing.T) {
	if _, err := DrawSurge(54000218).Run(t.Context(), Options{}); err != nil {
		t.Error(err)
	}
}

func TestAHostilePlannerCannotHurryKillsWithoutEnd(t *testing.T) {
	if _, err := DrawSurge(82000116).WithUshers(scenario.UshersAll).Hostile().Run(t.Context(), Options{}); err != nil {
		t.Error(err)
	}
}

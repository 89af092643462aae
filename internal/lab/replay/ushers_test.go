package replay

import (
	"reflect"
	"slices"
	"testing"

	"sublet.example/sublet/internal/lab/scenario"
)

func TestUshersChangeNothingElseOfATrial(t *testing.T) {
	struck := map[scenario.Action]bool{}
	for seed := range uint64(90) {
		trial := []func(uint64) Trial{Draw, DrawSurge, DrawRush}[seed%3](seed)
		without, _ := scenario.Parse("test", []byte(trial.Scenario))
		with, err := scenario.Parse("test", []byte(trial.WithUshers(scenario.UshersAll).Scenario))
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		ofUshers := with.Faults[len(without.Faults):]
		for _, f := range ofUshers {
			struck[f.Do] = f.Target == scenario.Ushers
		}
		without.SetUshers(scenario.UshersAll)
		if without.Faults = slices.Concat(without.Faults, ofUshers); !slices.Equal(with.Faults, without.Faults) || !reflect.DeepEqual(with.Fleet, without.Fleet) {
			t.Errorf("seed %d draws %+v in place of %+v", seed, with, without)
		}
	}
	if !struck[scenario.Kill] || !struck[scenario.Pause] || !struck[scenario.Hinder] {
		t.Errorf("their faults were %v", struck)
	}
}

// On these small nodes, a service with no declared target only just meets it alone. Ushers don't end the doubt about that.
func TestUshersKeepThePromisesBesideUnlikeServicesThatDeclareNoTargets(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{931338, 931594} {
		if _, err := DrawSurge(seed).WithUshers(scenario.UshersAll).Run(t.Context(), Options{}); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// Without a quota on a full machine, a little batch joined two slowdowns into one that was too long.
func TestUshersLeaveAHostilePlannerNoCoresOfAFullMachine(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{950113, 950186} {
		if _, err := DrawSurge(seed).WithUshers(scenario.UshersAll).Hostile().Run(t.Context(), Options{}); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

func TestHinderedUshersAreFoundOutOnAFullMachine(t *testing.T) {
	t.Parallel()
	if _, err := DrawSurge(960145).WithUshers(scenario.UshersAll).Run(t.Context(), Options{}); err != nil {
		t.Error(err)
	}
}

// Hindered ushers leave little overdue on a small node that is half idle, though its services miss their targets.
func TestHinderedUshersAreFoundOutOnAHalfIdleMachine(t *testing.T) {
	t.Parallel()
	if _, err := DrawSurge(91600099).WithUshers(scenario.UshersAll).Run(t.Context(), Options{}); err != nil {
		t.Error(err)
	}
}

// Batch has 3 cores of 160, too few for a spell, and each lucky reading gave the shield back for one bad step.
func TestHinderedUshersAreNotTriedAgainWithinASecond(t *testing.T) {
	t.Parallel()
	if _, err := DrawSurge(93000965).WithUshers(scenario.UshersAll).Run(t.Context(), Options{}); err != nil {
		t.Error(err)
	}
}

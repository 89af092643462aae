package replay

import (
	"fmt"
	"testing"
	"time"

	"sublet.example/sublet/internal/base/knownbug"
	"sublet.example/sublet/internal/lab/scenario"
)

// crowdedIn is a node whose agent freezes. Its service takes nearly all of its memory, and a new one requests the rest of its CPU.
type crowdedIn struct {
	seed                           uint64
	cores                          int
	oldCPU                         float64
	newMiB                         int
	frozenAt, growsAt, grownAt, at time.Duration
}

func (c crowdedIn) trial() Trial {
	const like = "work: 2ms, p99_target: 40ms"
	return Trial{Seed: c.seed, MayStandEmpty: true, Scenario: fmt.Sprintf(`name: crowded
seed: %d
duration: 42s
warmup: 10s
fleet:
  - name: web
    nodes: 4
    cpu: %d
    memory: %dGi
    services:
      - {name: old, cpu_request: %.3f, memory_request: %dMi, %s,
         cpu: {points: [[0s, 0.5], [20s, 0.5], [21s, 0.93]]}, memory: {points: [[0s, 0.2], [%v, 0.2], [%v, 0.97]]}}
      - {name: new, cpu_request: %.3f, memory_request: %dMi, %s, from: %v, cpu: {points: [[0s, 0.92]]}, memory: {points: [[0s, 0.98]]}}
batch:
  born_huge: true
  per_hour: backlog
  tasks:
    - {share: 1, cpu: 0.125, memory: 512Mi, median: 80s, sigma: 0.5, max: 4m, huge: 0}
faults:
  - {at: %v, do: pause, target: agents, share: 1, for: 20s}
`, c.seed+1, c.cores, 4*c.cores, c.oldCPU, 3000*c.cores, like, c.growsAt, c.grownAt,
		float64(c.cores)-c.oldCPU-0.002, c.newMiB, like, c.at, c.frozenAt)}
}

// On two cores, two victims together cost over twice what they would in turn.
func TestTheKeeperSparesForALaterBatchWhatIsCheapToFreeAlone(t *testing.T) {
	c := crowdedIn{seed: 1206, cores: 2, oldCPU: 1.4, newMiB: 800, frozenAt: 19_000 * ms, growsAt: 23_033 * ms, grownAt: 23_533 * ms, at: 24_730 * ms}
	if _, err := c.trial().Run(t.Context(), Options{}); err != nil {
		t.Error(err)
	}
}

func TestTheKeepersKillsForANewServiceDoNotJoinThoseForASurge(t *testing.T) {
	c := crowdedIn{seed: 1223, cores: 8, oldCPU: 6.8, newMiB: 3200, frozenAt: 19_000 * ms, growsAt: 24_428 * ms, grownAt: 24_429 * ms, at: 26_003 * ms}
	_, err := c.trial().Hostile().Run(t.Context(), Options{})
	knownbug.Shows(t, "keeper-misjudges-a-start", `^restore on web-\d at 24\.`, err)
}

// Each agent dies after its first step, and the next begins before the keeper would take over.
func TestAnAgentThatKeepsRestartingLetsANewServiceGo(t *testing.T) {
	_, err := DrawSurge(95003625).WithUshers(scenario.UshersAll).Run(t.Context(), Options{})
	knownbug.Shows(t, "crash-loop-blocks-a-start", `^restore on rollout-1 at 89\.`, err)
}

// The agent would have killed at the jump of the load, since a surge of memory a second later could not be borne.
func TestTheKeeperKillsAheadOfASurgeThatFollowsAJumpOfTheLoad(t *testing.T) {
	_, err := DrawSurge(95004408).WithUshers(scenario.UshersAll).Run(t.Context(), Options{})
	knownbug.Shows(t, "keeper-sees-no-jump", `^restore on jump-\d at 104\.`, err)
}

package replay

import (
	"fmt"
	"strings"
	"testing"
)

// The running service takes the rest of its request at once, and both use 97% of the CPU, while the new one's victims are still dying.
func TestASurgeJustAsAHoldEndsIsRestoredInTime(t *testing.T) {
	for lag := 0; lag <= 500; lag += 100 {
		t.Run(fmt.Sprint(lag, "ms"), func(t *testing.T) {
			t.Parallel()
			jump := fmt.Sprintf("[%dms, %%[1]v], [%dms, 1]]", 45_000+lag, 45_001+lag)
			load := func(before float64) string { return fmt.Sprintf("points: [[0s, %[1]v], "+jump, before) }
			_, err := Trial{MayStandEmpty: true, Scenario: fmt.Sprintf(`name: hold
seed: %d
duration: 50s
warmup: 10s
fleet:
  - name: web
    nodes: 6
    cpu: 32
    memory: 112Gi
    services:
      - {name: old, cpu_request: 16, memory_request: 48Gi, p99_target: 40ms, until: 49s, cpu: {%s, max: 0.97}, memory: {%s}}
      - {name: new, cpu_request: 16, memory_request: 56Gi, p99_target: 40ms, from: 45s, cpu: {points: [[0s, 0.97]]}, memory: {points: [[0s, 1]]}}
batch:
  per_hour: backlog
  tasks:
    - {share: 0.4, cpu: 1, memory: 4Gi, median: 40s, sigma: 0, max: 40s, huge: 0.12}
    - {share: 0.5, cpu: 2, memory: 10Gi, median: 40s, sigma: 0, max: 40s, huge: 0.8}
    - {share: 0.1, cpu: 4, memory: 36Gi, median: 40s, sigma: 0, max: 40s, huge: 0.97}
`, lag+1, load(0.5), load(0.8))}.Run(t.Context(), Options{})
			if err != nil {
				t.Error(err)
			}
		})
	}
}

// The agent kills for the first of two new services, and dies. The second would take the cores that the first needs for its queue.
func TestTheKeepersKillsForANewServiceDoNotProlongTheWaitOfTheLast(t *testing.T) {
	const load = "cpu: {points: [[0s, 0.94]]}, memory: {points: [[0s, 0.88]]}"
	_, err := Trial{MayStandEmpty: true, Scenario: fmt.Sprintf(`name: holds
seed: 1
duration: 60s
warmup: 10s
fleet:
  - name: web
    nodes: 12
    cpu: 2
    memory: 24Gi
    services:
      - {name: first, from: 40.3s, cpu_request: 0.998, memory_request: 9Gi, work: 5ms, p99_target: 100ms, %[1]s}
      - {name: second, from: 41.13s, cpu_request: 1, memory_request: 9Gi, work: 1ms, p99_target: 13ms, %[1]s}
batch:
  born_huge: false
  per_hour: backlog
  tasks:
    - {share: 1, cpu: 0.125, memory: 512Mi, median: 80s, sigma: 0.9, max: 4m, huge: 0}
faults:
  - {at: 40.551s, do: kill, target: agents, share: 1, for: 8s}
`, load)}.Run(t.Context(), Options{})
	if err != nil {
		t.Error(err)
	}
}

// The keeper's last batch leaves a backlog, 14 s after the agent froze. The new service would take the cores that work it off.
func TestANewServiceWaitsForTheBacklogOfKillsThatWereNotForIt(t *testing.T) {
	for from := 43_900; from <= 44_400; from += 100 {
		_, err := Trial{MayStandEmpty: true, Scenario: fmt.Sprintf(`name: backlog
seed: 1
duration: 50s
warmup: 10s
fleet:
  - name: web
    nodes: 4
    cpu: 8
    memory: 32Gi
    services:
      - {name: old, cpu_request: 5.6, memory_request: 16000Mi, %[1]s}
      - {name: new, cpu_request: 2.398, memory_request: 16000Mi, %[1]s, from: %[2]dms}
batch:
  born_huge: false
  per_hour: backlog
  tasks:
    - {share: 1, cpu: 0.125, memory: 256Mi, median: 80s, sigma: 0.5, max: 4m, huge: 0}
faults:
  - {at: 30s, do: pause, target: agents, share: 1, for: 20s}
`, "work: 2ms, p99_target: 40ms, cpu: {points: [[0s, 0.93]]}, memory: {points: [[0s, 0.5]]}", from)}.Run(t.Context(), Options{})
		if err != nil {
			t.Errorf("with a start at %d ms: %v", from, err)
		}
	}
}

func TestTheKeepersKillsBetweenTheStepsOfAStutteringAgentDoNotJoinItsHold(t *testing.T) {
	for _, luck := range []uint64{39, 123, 182} {
		trial := DrawSurge(50000187).Hostile()
		head, _, _ := strings.Cut(trial.Scenario, "  - name: jump")
		_, rollout, _ := strings.Cut(trial.Scenario, "  - name: rollout")
		shorter := strings.NewReplacer("seed: 50000187", fmt.Sprint("seed: ", luck), "duration: 5m0s", "duration: 2m5s")
		trial.Seed, trial.Scenario = luck, shorter.Replace(head+"  - name: rollout"+rollout)
		if _, err := trial.Run(t.Context(), Options{}); err != nil {
			t.Errorf("with luck %d: %v", luck, err)
		}
	}
}

package replay

import (
	"strings"
	"testing"
)

func TestLongTasksThatASteadilyBusyNodeAdmitsFinish(t *testing.T) {
	for _, cpu := range []string{"0.5", "0.8"} {
		trial := largeNode("14m", `cpu: {points: [[0s, `+cpu+`]], noise: {sd: 0.04, period: 3s}, max: 0.9}, memory: {points: [[0s, 0.2]]}`)
		trial.Scenario = strings.NewReplacer("nodes: 2", "nodes: 1", "memory: 3Gi, median: 2m, sigma: 0.9", "memory: 64Mi, median: 8m").Replace(trial.Scenario)
		r, err := trial.Run(t.Context(), Options{})
		if err != nil {
			t.Fatal(err)
		}
		if r.Containers.Killed > 0 || r.Containers.Finished == 0 {
			t.Errorf("beside %s, %d finished, and the kills were %v, after waits of %.0f s", cpu, r.Containers.Finished, r.KilledByReason, r.LongestHeld)
		}
	}
}

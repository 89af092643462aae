package replay

import (
	"fmt"
	"strings"
	"testing"

	"sublet.example/sublet/internal/base/knownbug"
)

func TestLongTasksThatASteadilyBusyNodeAdmitsFinish(t *testing.T) {
	atLoad := func(cpu string) error {
		trial := largeNode("14m", `cpu: {points: [[0s, `+cpu+`]], noise: {sd: 0.04, period: 3s}, max: 0.9}, memory: {points: [[0s, 0.2]]}`)
		trial.Scenario = strings.NewReplacer("nodes: 2", "nodes: 1", "memory: 3Gi, median: 2m, sigma: 0.9", "memory: 64Mi, median: 8m").Replace(trial.Scenario)
		r, err := trial.Run(t.Context(), Options{})
		if err != nil {
			t.Fatal(err)
		}
		if r.Containers.Killed > r.Containers.Finished {
			return fmt.Errorf("%d finished, and the kills were %v, after waits of %.0f s", r.Containers.Finished, r.KilledByReason, r.LongestHeld)
		}
		return nil
	}
	if err := atLoad("0.5"); err != nil {
		t.Errorf("on a calm node: %v", err)
	}
	knownbug.Shows(t, "busy-node-outlasts-patience", `\[reclaimed_cpu:\d+\], after waits of 59\d s`, atLoad("0.8"))
}

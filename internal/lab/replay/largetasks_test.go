package replay

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"sublet.example/sublet/internal/base/knownbug"
)

func TestTwoTasksInThreeFinishOnALargeNodeWhoseLoadJumps(t *testing.T) {
	text, err := os.ReadFile("../../../scenarios/large-nodes.yaml")
	if err != nil {
		t.Fatal(err)
	}
	r, err := Trial{MayStandEmpty: true, Scenario: strings.Replace(string(text), "nodes: 100", "nodes: 1", 1)}.Run(t.Context(), Options{})
	if err != nil {
		t.Fatal(err)
	}
	var broken error
	if 2*r.Containers.Killed > r.Containers.Finished {
		broken = fmt.Errorf("%d finished, and the kills were %v", r.Containers.Finished, r.KilledByReason)
	}
	knownbug.Shows(t, "large-nodes-kill-half", `reclaimed_memory:\d\d`, broken)
}

package replay

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"sublet.example/sublet/internal/base/knownbug"
)

func TestLargeNodesFinishTwoStartsInThreeAndTheirShareOfTheLargestTasks(t *testing.T) {
	text, err := os.ReadFile("../../../scenarios/large-nodes.yaml")
	if err != nil {
		t.Fatal(err)
	}
	asInTheFigures := strings.NewReplacer("nodes: 100", "nodes: 8", "seed: 1", "seed: 8123")
	r, err := Trial{MayStandEmpty: true, Scenario: asInTheFigures.Replace(string(text))}.Run(t.Context(), Options{})
	if err != nil {
		t.Fatal(err)
	}
	var killed error
	if 2*r.Containers.Killed > r.Containers.Finished {
		killed = fmt.Errorf("%d finished, and the kills were %v", r.Containers.Finished, r.KilledByReason)
	}
	knownbug.Shows(t, "large-nodes-kill-half", `reclaimed_memory:\d\d`, killed)
	if slices.Contains(r.BrokenGuards(), "largest_tasks_finish_ratio") {
		t.Errorf("the largest tasks had %.2f of their share", r.LargestFinishRatio)
	}
}

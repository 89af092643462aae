//go:build linux

package record_test

import (
	"slices"
	"testing"

	"sublet.example/sublet/internal/lab/audit/record"
)

// The sample has a line that a kill cut short in its middle, and one at its end.
func TestReadOpensASavedSample(t *testing.T) {
	events, err := record.Read("testdata")
	if err != nil {
		t.Fatal(err)
	}
	if len(events) != 3 || events[0].Ask.Request.CPU != 25 || !events[1].Life.Started || !slices.Equal(events[2].Fault.Targets, []string{"a"}) {
		t.Errorf("got %+v", events)
	}
}

func TestVersionsCompareAsNumbers(t *testing.T) {
	inOrder := []string{"", "c.9.10", "c.10.9", "c.10.10"}
	for i, a := range inOrder {
		for j, b := range inOrder {
			if record.Older(a, b) != (i < j) {
				t.Errorf("Older(%q, %q) is wrong", a, b)
			}
		}
	}
}

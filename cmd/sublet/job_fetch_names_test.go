package main

import (
	"errors"
	"testing"

	"sublet.example/sublet/internal/ops/results"
)

func TestAFetchFailsIfOneOutputIsAFileWhereAnotherNeedsAFolder(t *testing.T) {
	for _, inner := range []string{"/out/a.csv", "/out/d/*.csv", "/out/d/"} {
		outputs, err := fetchedAs([]string{"out", "output", inner}, true)
		if _, kept := outputs["/out"]; kept || len(outputs) != 4 || !errors.Is(err, results.PlaceTakenError{Of: "out", By: inner}) {
			t.Errorf("out and %s give %v and %v", inner, outputs, err)
		}
	}
}

package main

import (
	"path/filepath"
	"testing"
)

func TestHollowNodesRunTheJobsOfTeamsAcrossZones(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	out := filepath.Join(dir, "out.json")
	args := []string{"bench", "testdata/short-tasks.yaml", "--broker-cores=0", "--hollow=19", "--teams=5", "--zone-round-trip=10ms", "--report", out}
	if output, err := subletIn(t, dir, args...).CombinedOutput(); err != nil {
		t.Fatalf("%v:\n%s", err, output)
	}
	const mostOfOneNode = 15 * 2 // Its memory holds two tasks, and each takes a second.
	if r := readBenchReport(t, out); r.Containers.Finished <= mostOfOneNode {
		t.Errorf("the one full node could have done all of the work: %+v", r)
	}
}

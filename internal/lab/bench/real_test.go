package bench

import (
	"testing"
	"time"

	"sublet.example/sublet/internal/lab/bench/metal"
	"sublet.example/sublet/internal/pki"
)

// The scheduler's part names the program that a real node's part must run.
func TestPartsWhoseClocksDifferKeepTheirProgramsInOnePlace(t *testing.T) {
	ca, err := pki.NewCA()
	if err != nil {
		t.Fatal(err)
	}
	dir := t.TempDir()
	if err := ca.Save(dir); err != nil {
		t.Fatal(err)
	}
	programs := func(index, port int, start time.Time) string {
		r, err := New(Options{
			Source: Source{Path: "../../../scenarios/rush-100k-mixed.yaml", Scale: 0.05}, Policy: "sublet", Brokers: 1, Real: &metal.Style{},
			Part: &Part{Index: index, Hosts: hostNames(5), Port: port, Start: start, CA: dir, RealGroup: "small"},
		})
		if err != nil {
			t.Fatal(err)
		}
		return r.tasks.Programs
	}
	start := time.Date(2030, 1, 2, 15, 4, 5, 0, time.UTC)
	first := programs(0, 7000, start)
	if other := programs(2, 7000, start.Add(-50*time.Millisecond)); other != first {
		t.Errorf("one part has %s, and another %s", first, other)
	}
	if programs(0, 8000, start) == first {
		t.Errorf("a run on other ports also has %s", first)
	}
}

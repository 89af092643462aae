package programs

import (
	"strings"
	"testing"
)

func TestTheSummaryHasTheMedianAndRangeOfTheRunsThatCount(t *testing.T) {
	var results []Result
	for run, kept := range []float64{0.9, 0.7, 0.1, 0.8} {
		for name, p99 := range map[string]float64{"alone": 10, "alone+ushers": 5, "sublet": 10 * kept} {
			r := Result{Run: run, Services: []Answer{{P99: [levels]float64{p99, 2 * p99}}, {P99: [levels]float64{1, 0.5 * p99}, Breach: run}}}
			if err := r.Contender.UnmarshalText([]byte(name)); err != nil {
				t.Fatal(err)
			}
			if name == "sublet" {
				r.Kept, r.Missed[ordinary].Agent, r.Missed[rush].Ushers, r.Services[1].P99[ordinary] = kept, 0.01, 0.02, 0.5
				r.Ushers = [levels]Ushers{{All: 1, Cores: 0.1}, {All: 0.5, Cores: 0.1}}
			}
			if kept < 0.5 {
				r.Void = "why"
			}
			results = append(results, r)
		}
	}
	var out strings.Builder
	if err := Print(&out, results); err != nil {
		t.Fatal(err)
	}
	_, summary, _ := strings.Cut(strings.Join(strings.Fields(out.String()), " "), "SUMMARY")
	for _, want := range []string{
		"RUNS USHERS KEPT RUSH P99 RUSH OF USHERED RUSH BREACH OWN CPU KILLS",
		"sublet 3+1* all 75% 0.800 (0.700-0.900) 0.00 0.80 (0.70-0.90) 0.80 (0.70-0.90) 1.60 (1.40-1.80) 1.60 (1.40-1.80) 1 (0-3) 0.030 0",
		"alone+ushers 3+1* none - - 1.00 0.50 - - 1 (0-3) 0.000 -",
	} {
		if !strings.Contains(summary, want) {
			t.Errorf("no %q in:\n%s", want, &out)
		}
	}
}

func TestServicesWithUshersAreNotTheServicesAlone(t *testing.T) {
	o := Options{Contenders: []Contender{{text: "alone+ushers", way: alone, ushers: "all"}}}
	if all := o.lineUp(); len(all) != 2 || !all[0].bare() {
		t.Errorf("got %v", all)
	}
}

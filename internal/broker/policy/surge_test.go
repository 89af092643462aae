package policy

import (
	"strings"
	"testing"

	"sublet.example/sublet/grant"
)

func TestAPoolMayStateItsWorstSurge(t *testing.T) {
	parse := func(surge string) (*Policy, error) {
		return Parse("pools: [{name: default, worst_surge: {" + surge + "}}]")
	}
	p, err := parse("cpu: 90%, memory_growth: 512Mi")
	if want := (grant.Surge{CPUPercent: 90, Growth: 512 * grant.MiB}); err != nil || p.Pools()[0].Sharing().Surge != want {
		t.Fatalf("got %+v, %v", p, err)
	}
	for surge, key := range map[string]string{
		"memory_growth: 1Gi": "cpu", "cpu: 99%, memory_growth: 1Gi": "cpu", "cpu: 90%": "memory_growth", "cpu: 90%, memory_growth: 1": "memory_growth",
	} {
		if _, err := parse(surge); err == nil || !strings.Contains(err.Error(), "worst_surge."+key) {
			t.Errorf("%s: got %v", surge, err)
		}
	}
}

package policy

import (
	"strings"
	"testing"
)

func TestLiftedNamesWhatAReplacementWouldOpen(t *testing.T) {
	const closed = "{stop: true, pools: [{name: a, stop: true, cordon: true}], nodes: [{name: m}, {name: n, drain_by: 2030-01-01T00:00:00Z}]}"
	for next, want := range map[string]string{
		closed: "",
		"{}":   "the fleet's stop switch, the stop switch of pool a, the cordon of pool a, the cordon of m, the drain of n",
		strings.Replace(closed, "2030", "2031", 1):                                       "the drain of n",
		strings.Replace(closed, "name: m", "name: m, drain_by: 2031-01-01T00:00:00Z", 1): "",
	} {
		before, _ := Decode(closed)
		after, _ := Decode(next)
		equal(t, next, strings.Join(before.Lifted(after), ", "), want)
	}
}

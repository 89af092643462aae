package scenario

import (
	"fmt"
	"testing"
)

func TestTheFlagForUshersBeatsTheFileWhichBeatsTheDefault(t *testing.T) {
	for flag, want := range map[Ushering]string{"": "all off", UshersBatch: "batch batch"} {
		s, err := Parse("test", []byte(`
name: test
duration: 1m
fleet: [{name: a, nodes: 1, cpu: 8, memory: 16Gi}, {name: b, nodes: 1, cpu: 8, memory: 16Gi, ushers: off}]
batch: {per_hour: backlog, tasks: [{share: 1, cpu: 1, memory: 2Gi, median: 1m}]}
faults: [{at: 1s, do: hinder, target: ushers, group: a}]`))
		if err != nil {
			t.Fatal(err)
		}
		s.SetUshers(flag)
		if got := fmt.Sprintf("%s %s", s.Fleet[0].Ushers, s.Fleet[1].Ushers); got != want {
			t.Errorf("with the flag %q the groups have %s, not %s", flag, got, want)
		}
	}
}

package policy

import (
	"reflect"
	"strings"
	"testing"

	"sublet.example/sublet/grant"
)

func TestTeamsAreReadAndBadOnesAreNamed(t *testing.T) {
	parse := func(teams string) (*Policy, error) { return Parse("pools: [{name: default, teams: [" + teams + "]}]") }
	p, err := parse(`{name: a, members: [a, ci], weight: 1.5, quota: {cpu: 500m}, max_priority: 0}, {name: "*"}`)
	want := []Team{{"a", []string{"a", "ci"}, 1.5, grant.Total{CPU: 500}, new(int32(0))}, {Name: OtherTeams, Weight: 1}}
	if err != nil || !reflect.DeepEqual(p.Pool(DefaultPool).Teams(), want) {
		t.Fatal(p, err)
	}
	for teams, says := range map[string]string{
		"{name: a, weight: 0}":               "teams[0].weight",
		"{name: a, weight: NaN}":             "teams[0].weight",
		"{name: a, max_priority: high}":      "teams[0].max_priority",
		"{name: a, quota: {memory: 50%}}":    "teams[0].quota.memory",
		"{weight: 2}":                        "teams[0].name",
		"{name: a}, {name: b, members: [a]}": `"a" already belongs to team "a"`,
		`{name: "*", members: [a]}`:          "teams[0].members",
	} {
		if _, err := parse(teams); err == nil || !strings.Contains(err.Error(), says) {
			t.Errorf("%s: %v", teams, err)
		}
	}
}

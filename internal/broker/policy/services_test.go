package policy

import (
	"errors"
	"os"
	"strings"
	"testing"
)

func TestABadServiceIsRefusedByField(t *testing.T) {
	for source, want := range map[string]string{
		"services: [{target: 1s}]":                                      "services[0].name",
		"services: [{name: a}, {name: a}]":                              "services[1].name",
		"services: [{name: a, target: 40}]":                             "services[0].target",
		"services: [{name: a, worst_surge: soon}]":                      "services[0].worst_surge",
		"services: [{name: a, worst_surge: {cpu: 90%}}]":                "services[0].worst_surge.memory_growth",
		"services: [{name: a, lend: maybe}]":                            "services[0].lend",
		"services: [{name: a, probe: 'http://:80/'}]":                   "services[0].probe",
		"services: [{name: a, target: 1s, probe: 'exec:/bin/true'}]":    "services[0].probe",
		"services: [{name: a, target: 1s, probe: 'http://b.test:80/'}]": "services[0].probe",
	} {
		_, err := Parse(source)
		if bad, ok := errors.AsType[*FieldError](err); !ok || bad.Field != want {
			t.Errorf("%s: got %v, want an error in %q", source, err, want)
		}
	}
}

func TestAnEditKeepsEitherFormOfAWorstSurge(t *testing.T) {
	const source = "pools: [{name: default, worst_surge: learned}] # Why.\nservices: [{name: a, lend: false, worst_surge: {cpu: 90%, memory_growth: 1Gi}}]\n"
	d, err := Decode(source + "stop: true\n")
	equal(t, "error", err, nil)
	d.Stop = false
	equal(t, "the edit", d.Over(source+"stop: true\n"), source)
}

func TestThePoliciesOnThePageOfServicesAreValid(t *testing.T) {
	page, err := os.ReadFile("../../../docs/services.md")
	equal(t, "error", err, nil)
	policies := 0
	for _, block := range strings.Split(string(page), "```yaml\n")[1:] {
		if source, _, _ := strings.Cut(block, "```"); !strings.Contains(source, "annotations:") {
			parse(t, source)
			policies++
		}
	}
	equal(t, "it has examples", policies > 0, true)
}

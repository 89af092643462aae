// Package baseline holds the lending rules that Sublet is compared with. Each is our rendering of another system's
// published rules, run by our agent over our protocol. None is that system's program, and none has
// Sublet's envelope.
//
// Those systems take minutes to gather their first readings. A run is too short for that, so each rule here starts
// as if the machine had always looked as it does in the first second.
package baseline

import (
	"fmt"
	"slices"
	"strings"

	"sublet.example/sublet/internal/node/planner"
)

// Names lists the policies, Sublet's own first.
var Names = []string{"sublet", "cpu.idle", "static", "koordinator", "koordinator-tuned", "katalyst"}

// IsPeer reports whether a policy is one of the baselines.
func IsPeer(name string) bool {
	return slices.Contains(Names[1:], name) || strings.HasPrefix(name, thresholdsPrefix)
}

// Lookup returns the policy of the given name. Only koordinator-tuned depends on the scenario's name.
// "koordinator:cpu=80,suppress=85" is Koordinator with those [Thresholds] changed.
func Lookup(name, scenario string) (planner.Maker, error) {
	switch name {
	case "sublet":
		return planner.New, nil
	case "cpu.idle":
		return func([]byte) planner.Policy { return plainIdle{} }, nil
	case "static":
		return func([]byte) planner.Policy { return static{} }, nil
	case "koordinator":
		return DefaultThresholds.maker(), nil
	case "koordinator-tuned":
		return tunedFor(scenario).maker(), nil
	case "katalyst":
		return func([]byte) planner.Policy { return &katalyst{} }, nil
	}
	changes, ok := strings.CutPrefix(name, thresholdsPrefix)
	if !ok {
		return nil, fmt.Errorf("policy: %q is not one of %s", name, strings.Join(Names, ", "))
	}
	t, err := parseThresholds(changes)
	if err != nil {
		return nil, fmt.Errorf("policy: %w", err)
	}
	return t.maker(), nil
}

//go:build linux

package status

import (
	"fmt"
	"slices"

	"sublet.example/sublet/internal/node/linux"
)

// What a node loses if [LacksTarget], and the remedy.
const (
	NoTargetCost = "unlike services share this node, and one has no latency target, so batch gets less of a busy machine"
	NoTargetFix  = "add its p99 goal to each rule, as in target=40ms"
)

// LacksTarget reports whether the envelope must allow for a service with short requests behind one with long ones.
func LacksTarget[S any](services []S, describe func(S) (workload string, hasTarget bool)) bool {
	var workloads []string
	lacks := false
	for _, s := range services {
		workload, hasTarget := describe(s)
		workloads, lacks = append(workloads, workload), lacks || !hasTarget
	}
	return lacks && len(slices.Compact(workloads)) > 1
}

// UnhookedCost says what a missing hook costs.
func UnhookedCost(u linux.Unhooked) string {
	return fmt.Sprintf("%s could start at any time and want %v at once, so the node lends only what it could take back then", u.Name, u.Request)
}

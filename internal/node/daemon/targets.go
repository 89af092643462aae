//go:build linux

package daemon

import (
	"slices"

	"sublet.example/sublet/internal/node/linux"
)

const (
	noTargetCost = "unlike services share this node, and one has no latency target, so batch gets less of a busy machine"
	noTargetFix  = "add its p99 goal to each rule, as in target=40ms"
)

// lacksTarget reports whether the envelope must allow for a service with short requests behind one with long ones.
func lacksTarget[S any](services []S, describe func(S) (workload string, hasTarget bool)) bool {
	var workloads []string
	lacks := false
	for _, s := range services {
		workload, hasTarget := describe(s)
		workloads, lacks = append(workloads, workload), lacks || !hasTarget
	}
	return lacks && len(slices.Compact(workloads)) > 1
}

func (d *doctor) checkTargets(services []linux.Found) {
	lacks := lacksTarget(services, func(s linux.Found) (string, bool) { return s.Workload, s.Probe != nil })
	d.note("targets", "no service needs a wider margin for want of one", unless(!lacks, noTargetCost), Warning, noTargetFix)
}

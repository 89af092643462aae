//go:build linux

package daemon

import (
	"sublet.example/sublet/internal/node/linux"
	"sublet.example/sublet/internal/node/status"
)

func (d *doctor) checkTargets(services []linux.Found) {
	lacks := status.LacksTarget(services, func(s linux.Found) (string, bool) {
		return s.Workload, s.Probe != nil || s.Stated != nil && s.Stated.Target > 0
	})
	d.note("targets", "no service needs a wider margin for want of one", unless(!lacks, status.NoTargetCost), Warning, status.NoTargetFix)
}

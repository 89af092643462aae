//go:build linux

package kubelet

import (
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/cgroup"
)

// oomWatch tells the kernel's kills apart. A container that passes its own limit is the kubelet's business, as on any node.
type oomWatch struct {
	last      cgroup.OOMCounts
	explained cgroup.OOMCounts // As of the last quiet look after a kill. One shortage can kill over two looks.
}

// judge takes each reading of a pod's counts, and returns the pod's end if they show one.
func (w *oomWatch) judge(now cgroup.OOMCounts, request grant.Bytes) (_ container.End, over bool) {
	killed := now.Kills > w.last.Kills
	if !killed && now.Kills > w.explained.Kills {
		w.explained = w.last
	}
	w.last = now
	switch {
	case killed && now.Own > w.explained.Own:
		return container.End{Reason: container.OverMemory, Detail: "its containers and their files in memory needed more than its " + request.String()}, true
	case killed && now.Shortages == w.explained.Shortages:
		return container.End{Reason: container.KernelOOM, Detail: "it was within its limits, but batch or the machine ran out of memory"}, true
	}
	return container.End{}, false
}

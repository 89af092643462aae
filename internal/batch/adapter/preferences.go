package adapter

import (
	"slices"

	corev1 "k8s.io/api/core/v1"
	resourcehelper "k8s.io/component-helpers/resource"
	scheduling "k8s.io/component-helpers/scheduling/corev1"
	"k8s.io/klog/v2"

	"sublet.example/sublet/client/session"
	"sublet.example/sublet/internal/kube/lentpod"
	"sublet.example/sublet/mono"
)

// Only kube-scheduler can weigh a pod's preferences, and it scores nodes only if it is left more than one. So a pod that has any gets an
// open offer: it has no nominee, the scheduler is given every node with room, and the kept room moves to the one that it picks.

// hasPreferences reports whether a pod has preferred affinity of any kind, or soft spreading.
func hasPreferences(spec *corev1.PodSpec) bool {
	soft := func(c corev1.TopologySpreadConstraint) bool { return c.WhenUnsatisfiable == corev1.ScheduleAnyway }
	a := spec.Affinity
	return slices.ContainsFunc(spec.TopologySpreadConstraints, soft) || a != nil && (a.NodeAffinity != nil && len(a.NodeAffinity.PreferredDuringSchedulingIgnoredDuringExecution) > 0 ||
		a.PodAffinity != nil && len(a.PodAffinity.PreferredDuringSchedulingIgnoredDuringExecution) > 0 ||
		a.PodAntiAffinity != nil && len(a.PodAntiAffinity.PreferredDuringSchedulingIgnoredDuringExecution) > 0)
}

// contends reports whether other pods on a node can make it fail this pod's filters. Such a pod gets an open offer too: the scheduler counts
// each nominee against the others, so that all may fail, and it tries none of them again when a nomination ends.
func (w wishes) contends() bool {
	spec := &w.pod.Spec
	for name, amount := range resourcehelper.PodRequests(w.pod, resourcehelper.PodResourcesOptions{}) {
		if name != lentpod.MilliCPU && name != lentpod.Memory && !amount.IsZero() {
			return true
		}
	}
	return w.claims || len(spec.TopologySpreadConstraints) > 0 || spec.Affinity != nil && spec.Affinity.PodAntiAffinity != nil
}

// mayPreferAnother reports whether a pod has preferences, or the node of its offer has a taint of PreferNoSchedule for it.
func (c *core) mayPreferAnother(p *pod, offered *session.Node) bool {
	spec, node := &p.lent.wishes.pod.Spec, c.machine(realName(offered)).object
	if node == nil { // It was deleted just now.
		return false
	}
	_, tainted := scheduling.FindMatchingUntoleratedTaint(klog.Logger{}, node.Spec.Taints, spec.Tolerations, nil, true)
	return tainted || hasPreferences(spec)
}

// alternatives follows a call of choose that gave a node. It returns the other nodes that the scheduler may pick.
func (c *core) alternatives(now mono.Time, l ledger, id uid, passed []string) []string {
	p := c.pods[id]
	if p.stage != offered || !p.turn.open {
		return nil
	}
	constraint := c.wholeConstraint(now, l, p)
	p.turn.alternatives = slices.DeleteFunc(slices.Clone(passed), func(name string) bool {
		m := c.machines[name]
		return m == nil || m.lender == nil || m.lender == p.turn.node || !c.hasSpareRoom(m, p) || !constraint.Allows(m.lender)
	})
	return p.turn.alternatives
}

func (c *core) hasSpareRoom(m *machine, p *pod) bool {
	return m.pods < m.slots && p.spec.Request.Fits(c.lines.free(m.lender)) && !c.lines.Claimed(m.lender.Index)
}

// moveOffer reports whether a pod's room is now kept on the node that the scheduler has picked.
func (c *core) moveOffer(now mono.Time, p *pod, node string) bool {
	t := p.turn
	if realName(t.node) == node {
		return true
	}
	if !slices.Contains(t.alternatives, node) || !c.hasSpareRoom(c.machines[node], p) {
		return false
	}
	c.stepAside(p)
	c.lines.letGo(now, t.node, t.room)
	t.node = c.machines[node].lender
	c.lines.keep(now, t.node, t.room)
	return true
}

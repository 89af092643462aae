package adapter

import (
	"slices"
	"time"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/labels"

	"sublet.example/sublet/mono"
)

// A pod that must run beside a peer passes the scheduler's filters only once that peer is bound, or the scheduler waits for its binding.
// One that fails them is not tried again until some pod is bound, and its group binds none without it. So it keeps its gate for the peer.

// peerWithin bounds that wait, since two members may each select the other, and be content with a pod outside the group.
const peerWithin = 30 * time.Second

func (w wishes) requiredAffinity() []corev1.PodAffinityTerm {
	if w.pod == nil || w.pod.Spec.Affinity == nil || w.pod.Spec.Affinity.PodAffinity == nil {
		return nil
	}
	return w.pod.Spec.Affinity.PodAffinity.RequiredDuringSchedulingIgnoredDuringExecution
}

// followsPeer reports whether a pod selects other members of its group, of which none is admitted yet.
func (p *pod) followsPeer(now mono.Time) bool {
	g := p.lent.group
	if g == nil || g.state != released || now.Sub(g.since) >= peerWithin {
		return false
	}
	return slices.ContainsFunc(p.lent.wishes.requiredAffinity(), func(term corev1.PodAffinityTerm) bool {
		selector, err := metav1.LabelSelectorAsSelector(term.LabelSelector)
		selects := func(m *pod) bool {
			return m.lent.wishes.pod != nil && selector.Matches(labels.Set(m.lent.wishes.pod.Labels))
		}
		admitted := func(m *pod) bool { return m.stage == running && selects(m) }
		return err == nil && !selects(p) && !slices.ContainsFunc(g.members, admitted) && slices.ContainsFunc(g.members, selects)
	})
}

// wakeFollowers is for a group of which a member may just have been admitted.
func (c *core) wakeFollowers(g *group) {
	for _, p := range g.members {
		if g.state == released && p.lent.gated && p.lent.wishes.requiredAffinity() != nil {
			c.touch(p.uid)
		}
	}
}

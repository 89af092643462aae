package adapter

import (
	"context"
	"slices"
	"strings"

	corev1 "k8s.io/api/core/v1"
	scheduling "k8s.io/component-helpers/scheduling/corev1"
	"k8s.io/klog/v2"

	"sublet.example/sublet/mono"
)

// lentTaint keeps other schedulers' pods off the virtual Node.
const lentTaint = Domain + "lent"

// setTaints keeps those of the Node's taints that an operator has put there to bar pods. Kubernetes' own only repeat a cordon,
// or say late that no adapter was up. If one was lifted, the pods that waited get precedence before any of them can pass.
func (n *virtualNode) setTaints(all []corev1.Taint) {
	taints := slices.DeleteFunc(slices.Clone(all), func(t corev1.Taint) bool {
		return t.Effect == corev1.TaintEffectPreferNoSchedule || t.Key == lentTaint || strings.HasPrefix(t.Key, "node.kubernetes.io/")
	})
	lifted := func(old corev1.Taint) bool {
		return !slices.ContainsFunc(taints, func(t corev1.Taint) bool { return t.MatchTaint(&old) && t.Value == old.Value })
	}
	n.locked(func(mono.Time) {
		if before := n.taints.Swap(&taints); before != nil && slices.ContainsFunc(*before, lifted) {
			for _, o := range n.oldestFirst() {
				n.core.tryAfresh(uid(o.UID))
			}
		}
	})
}

// bars returns an operator's taint that a pod does not tolerate.
func (n *virtualNode) bars(pod *corev1.Pod) (corev1.Taint, bool) {
	return scheduling.FindMatchingUntoleratedTaint(klog.Logger{}, *n.taints.Load(), pod.Spec.Tolerations, nil, true)
}

func (t *term) waitBehind(ctx context.Context, o *object, taint corev1.Taint) error {
	return t.wait(ctx, o, "UntoleratedTaint", "the Node "+t.name+" has the taint "+taint.ToString()+", which this pod does not tolerate")
}

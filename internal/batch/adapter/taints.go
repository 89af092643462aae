package adapter

import (
	"context"
	"strings"

	corev1 "k8s.io/api/core/v1"
	scheduling "k8s.io/component-helpers/scheduling/corev1"
	"k8s.io/klog/v2"
)

// lentTaint keeps other schedulers' pods off the virtual Node.
const lentTaint = Domain + "lent"

// bars returns a taint that an operator has put on the Node, and that a pod does not tolerate. Kubernetes' own only repeat a cordon,
// or say late that no adapter was up.
func (n *virtualNode) bars(pod *corev1.Pod) (corev1.Taint, bool) {
	return scheduling.FindMatchingUntoleratedTaint(klog.Logger{}, *n.taints.Load(), pod.Spec.Tolerations, func(t *corev1.Taint) bool {
		return t.Effect != corev1.TaintEffectPreferNoSchedule && t.Key != lentTaint && !strings.HasPrefix(t.Key, "node.kubernetes.io/")
	}, true)
}

func (t *term) waitBehind(ctx context.Context, o *object, taint corev1.Taint) error {
	return t.wait(ctx, o, "UntoleratedTaint", "the Node "+t.name+" has the taint "+taint.ToString()+", which this pod does not tolerate")
}

package adapter

import (
	"context"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"sublet.example/sublet/internal/kube/kubeapi"
)

const skippedReason = "Skipped"

// skipDaemonPods answers for the pod that a DaemonSet which tolerates every taint makes for the pool's Node. A Node can't
// decline one, and while it is not ready it uses up its DaemonSet's maxUnavailable, so that no rollout reaches the real
// machines. So it is shown as skipped and ready. It is never bound, and has no container and no address.
func (t *term) skipDaemonPods() {
	t.answerFor(kubeapi.Selector{Fields: "spec.nodeName=,spec.schedulerName!=" + t.name, Labels: "controller-revision-hash"},
		func(pod *corev1.Pod) bool { return daemonsNode(pod) == t.name && pod.Status.Phase == corev1.PodPending }, t.skip)
}

func (t *term) skip(ctx context.Context, pod *corev1.Pod) error {
	pod = pod.DeepCopy()
	s := draft{PodStatus: &pod.Status, now: metav1.Now()}
	s.Phase, s.Reason = corev1.PodRunning, skippedReason
	s.Message = "nothing runs: the Node " + t.name + " stands for capacity that real machines lend, and is not a machine"
	s.condition(corev1.PodReady, true, s.Reason, s.Message)
	_, err := t.api.Pods(pod.Namespace).UpdateStatus(ctx, pod, metav1.UpdateOptions{})
	return err
}

// daemonsNode returns the Node for which a DaemonSet made a pod, or nothing. The controller names it in each term.
func daemonsNode(pod *corev1.Pod) string {
	owner, affinity := metav1.GetControllerOfNoCopy(pod), pod.Spec.Affinity
	if owner == nil || owner.Kind != "DaemonSet" || affinity == nil || affinity.NodeAffinity == nil {
		return ""
	}
	if required := affinity.NodeAffinity.RequiredDuringSchedulingIgnoredDuringExecution; required != nil {
		for _, term := range required.NodeSelectorTerms {
			for _, field := range term.MatchFields {
				if field.Operator == corev1.NodeSelectorOpIn && len(field.Values) == 1 {
					return field.Values[0]
				}
			}
		}
	}
	return ""
}

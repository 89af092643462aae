package adapter

import (
	"context"
	"maps"
	"slices"
	"sync"

	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"

	"sublet.example/sublet/internal/kube/kubeapi"
	"sublet.example/sublet/mono"
)

const skippedReason = "Skipped"

// daemonPods answers for the pod that a DaemonSet which tolerates every taint makes for the pool's Node. A Node can't
// decline one, and while it is not ready it uses up its DaemonSet's maxUnavailable, so that no rollout reaches the real
// machines. So it is shown as skipped and ready. It is never bound, and has no container and no address.
type daemonPods struct {
	*term
	mu      sync.Mutex
	waiting map[types.UID]*corev1.Pod
}

func (d *daemonPods) follow() {
	d.api.FollowPods(d.ctx, kubeapi.Selector{Fields: "spec.nodeName=,spec.schedulerName!=" + d.name, Labels: "controller-revision-hash"},
		kubeapi.Cached, watchPatience, d)
}

func (d *daemonPods) keepSkipping() {
	for mono.Sleep(d.ctx, tendEvery) == nil {
		d.mu.Lock()
		pods := slices.Collect(maps.Values(d.waiting))
		d.mu.Unlock()
		for _, pod := range pods {
			if err := d.skip(pod); err != nil && !apierrors.IsConflict(err) && !apierrors.IsNotFound(err) {
				d.complain("skip a DaemonSet's pod", err, "pod", pod.Namespace+"/"+pod.Name)
			}
		}
	}
}

func (d *daemonPods) skip(pod *corev1.Pod) error {
	ctx, cancel := context.WithTimeout(d.ctx, kubeapi.CallTimeout)
	defer cancel()
	pod = pod.DeepCopy()
	s := draft{PodStatus: &pod.Status, now: metav1.Now()}
	s.Phase, s.Reason = corev1.PodRunning, skippedReason
	s.Message = "nothing runs: the Node " + d.name + " stands for capacity that real machines lend, and is not a machine"
	s.condition(corev1.PodReady, true, s.Reason, s.Message)
	_, err := d.api.Pods(pod.Namespace).UpdateStatus(ctx, pod, metav1.UpdateOptions{})
	return err
}

// Listed implements [kubeapi.PodSink].
func (d *daemonPods) Listed(pods []*corev1.Pod) {
	d.mu.Lock()
	clear(d.waiting)
	d.mu.Unlock()
	for _, pod := range pods {
		d.Changed(pod)
	}
}

// Changed implements [kubeapi.PodSink].
func (d *daemonPods) Changed(pod *corev1.Pod) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if delete(d.waiting, pod.UID); daemonsNode(pod) == d.name && pod.Status.Phase == corev1.PodPending {
		d.waiting[pod.UID] = pod
	}
}

// Deleted implements [kubeapi.PodSink].
func (d *daemonPods) Deleted(pod *corev1.Pod) {
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.waiting, pod.UID)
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

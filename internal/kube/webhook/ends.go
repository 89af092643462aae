package webhook

import (
	"encoding/json"
	"slices"
	"strings"

	admissionv1 "k8s.io/api/admission/v1"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"sublet.example/sublet/internal/kube/kubeapi"
)

// Ends answers the API server's reviews of a status that is not the pod's own result. The chart's conditions pick those.
var Ends = mutation(func(request *admissionv1.AdmissionRequest, pod *corev1.Pod) error {
	evicted := pod.Status.Phase == corev1.PodSucceeded && slices.ContainsFunc(pod.Status.Conditions, func(c corev1.PodCondition) bool {
		return c.Reason == corev1.PodReasonTerminationByKubelet
	})
	if evicted {
		pod.Status.Reason = kubeapi.Evicted
	}
	if evicted || pod.DeletionTimestamp != nil {
		kubeapi.CutShort(&pod.Status, "it exited with 0 only after it was told to stop")
		return nil
	}
	var old corev1.Pod
	if err := json.Unmarshal(request.OldObject.Raw, &old); err != nil {
		return err
	}
	holdBack(pod, &old)
	return nil
})

// Probes answers the reviews by which an agent learns whether the API server reaches an adapter.
var Probes = mutation(func(*admissionv1.AdmissionRequest, *corev1.Pod) error { return nil })

// holdBack keeps of a status only that it came. The kubelet sends it again for as long as the pod shows another.
func holdBack(pod, old *corev1.Pod) {
	var names []string
	for _, c := range slices.Concat(pod.Status.InitContainerStatuses, pod.Status.ContainerStatuses) {
		if end := c.State.Terminated; end != nil && end.ExitCode != 0 {
			names = append(names, c.Name)
		}
	}
	if pod.Status = old.Status; !kubeapi.Has(pod, kubeapi.NoResult) {
		pod.Status.Conditions = append(pod.Status.Conditions, corev1.PodCondition{
			Type: kubeapi.NoResult, Status: corev1.ConditionTrue, LastTransitionTime: metav1.Now(),
			Message: "its kubelet has no result, since container " + strings.Join(names, " or ") + " was killed, kept from starting, or lost",
		})
	}
}

package kubeapi

import (
	"context"
	"slices"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
)

// cutShortCode is the exit code of a process that SIGTERM has ended.
const cutShortCode = 143

// CutShort fails a pod that ended once it was told to stop, since its work is not done.
func CutShort(status *corev1.PodStatus, message string) {
	status.Phase, status.Message = corev1.PodFailed, message
	for i := range status.ContainerStatuses {
		c := &status.ContainerStatuses[i]
		if run := c.State.Running; run != nil {
			c.Ready, c.State = false, corev1.ContainerState{Terminated: &corev1.ContainerStateTerminated{StartedAt: run.StartedAt, FinishedAt: metav1.Now()}}
		}
		if end := c.State.Terminated; end != nil {
			end.ExitCode, end.Reason = cutShortCode, "Error"
		}
	}
}

// ToldToStop reports whether a lent pod is being deleted for a reason that makes an exit with 0 no success.
func ToldToStop(pod *corev1.Pod) bool {
	return pod.DeletionTimestamp != nil && (Has(pod, corev1.DisruptionTarget) || Has(pod, Killed))
}

// DoneFirst reports whether a lent pod shows that it had ended by itself before any deletion.
func DoneFirst(pod *corev1.Pod) bool { return Has(pod, Exited) || workDone(pod) }

// workDone reports whether all but a pod's sidecars have succeeded.
func workDone(pod *corev1.Pod) bool {
	all := pod.Status.ContainerStatuses
	return pod.Spec.RestartPolicy != corev1.RestartPolicyAlways && len(all) > 0 &&
		!slices.ContainsFunc(all, func(c corev1.ContainerStatus) bool {
			return c.State.Terminated == nil || c.State.Terminated.ExitCode != 0
		})
}

// FinishStopped does what a kubelet can't while no webhook answers: it deletes a pod that was told to stop, and fails it if a finalizer
// keeps it. The caller must know that nothing of the pod runs, or ever will.
func (c *Client) FinishStopped(ctx context.Context, namespace, name string, uid types.UID) error {
	if err := c.DeletePod(ctx, namespace, name, uid, new(int64(0))); err != nil {
		return err
	}
	return c.whileUnfinished(ctx, namespace, name, uid, func(pod *corev1.Pod) error {
		CutShort(&pod.Status, "it ended after it was told to stop, and its kubelet could not show that")
		return c.PatchPod(ctx, namespace, name, uid, Patch{"status": pod.Status}.OnlyOver(pod), "status")
	})
}

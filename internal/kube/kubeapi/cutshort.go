package kubeapi

import (
	"context"
	"slices"
	"strings"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"

	"sublet.example/sublet/internal/kube/lentpod"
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
func DoneFirst(pod *corev1.Pod) bool {
	ended, at := endedRuns(pod)
	restarted := slices.ContainsFunc(pod.Status.ContainerStatuses, func(c corev1.ContainerStatus) bool {
		return c.State.Running != nil && !c.State.Running.StartedAt.Before(&at) && !slices.Contains(ended, runOf(c))
	})
	return Has(pod, Exited) || len(ended) > 0 && !restarted || WorkDone(pod)
}

// endedRuns returns the ids in a pod's [RunsEnded], and when its node wrote them. That may have been before it learnt that a run had failed.
func endedRuns(pod *corev1.Pod) (ids []string, at metav1.Time) {
	for _, c := range pod.Status.Conditions {
		if c.Type == RunsEnded {
			return strings.Fields(c.Message), c.LastTransitionTime
		}
	}
	return nil, at
}

// runOf returns the runtime's id for a container's newest run.
func runOf(c corev1.ContainerStatus) string {
	_, id, _ := strings.Cut(c.ContainerID, "://")
	return id
}

// EndedForGood reports whether a lent pod's node has seen each of its containers end, and none of them is ever restarted.
func EndedForGood(pod *corev1.Pod) bool {
	ended, _ := endedRuns(pod)
	all, work := pod.Status.ContainerStatuses, lentpod.ParseWork(pod.Annotations[lentpod.WorkAnnotation])
	return len(all) > 0 && !slices.ContainsFunc(all, func(c corev1.ContainerStatus) bool {
		return work[c.Name] != lentpod.Once || !slices.Contains(ended, runOf(c))
	})
}

// VouchForRuns gives a lent pod the condition [RunsEnded], with the runtime's ids. The caller must have seen them end, and pod must be
// a version that is not being deleted. If it is no longer the newest, that is a conflict.
func (c *Client) VouchForRuns(ctx context.Context, pod *metav1.ObjectMeta, ids []string) error {
	mark := Setting(corev1.PodCondition{Type: RunsEnded, Message: strings.Join(ids, " ")})
	return c.PatchPod(ctx, pod.Namespace, pod.Name, pod.UID, mark.OnlyOver(&corev1.Pod{ObjectMeta: *pod}), "status")
}

// WorkDone reports whether all but a pod's sidecars have succeeded.
func WorkDone(pod *corev1.Pod) bool {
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

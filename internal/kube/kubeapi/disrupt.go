package kubeapi

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"slices"

	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/client-go/util/retry"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/kube/lentpod"
)

// reasons are the kubelet's words where it has any, and otherwise Sublet's own.
var reasons = map[container.Reason]string{
	container.Exited: "Error", container.OverMemory: "OOMKilled", container.PastDeadline: "DeadlineExceeded",
	container.FailedToStart: "StartError", container.OverDisk: "OverDisk", container.Stopped: "Stopped",
	container.ReclaimedCPU: "ReclaimedCPU", container.ReclaimedMemory: "ReclaimedMemory", container.KernelOOM: "KernelOOM",
	container.LeaseExpired: "LeaseExpired", container.NodeLost: "NodeLost", container.Drained: "Drained",
	container.NodeFault: "NodeFault", container.BadOutput: "BadOutput",
}

// ReasonOf returns the reason for an end as a pod's status and events give it.
func ReasonOf(why container.Reason) string { return cmp.Or(reasons[why], "Killed") }

// IsDisruption reports whether an end is none of its pod's doing, so that a Job should not count it.
func IsDisruption(why container.Reason) bool { return why.Disrupted() || why == container.Stopped }

// Disrupt ends a lent pod as a preemption does: it says why in a condition and an event, and then deletes the pod, with the pod's own grace.
// To write the phase would not do, since the kubelet writes Running over it. A pod that is gone or has finished is left as it is.
func (c *Client) Disrupt(ctx context.Context, namespace, name string, uid types.UID, why container.End) error {
	return c.whileUnfinished(ctx, namespace, name, uid, func(pod *corev1.Pod) error { return c.disruptVersion(ctx, pod, why) })
}

// DisruptUnlessDone is Disrupt, but also leaves a pod of which only sidecars still run. Its kubelet is stopping those already, and a Job
// would count the deletion as a failure.
func (c *Client) DisruptUnlessDone(ctx context.Context, namespace, name string, uid types.UID, why container.End) error {
	return c.whileUnfinished(ctx, namespace, name, uid, func(pod *corev1.Pod) error {
		if WorkDone(pod) {
			return nil
		}
		return c.disruptVersion(ctx, pod, why)
	})
}

// whileUnfinished gives write the newest version of a pod, again after each conflict, unless the pod is gone or has finished.
func (c *Client) whileUnfinished(ctx context.Context, namespace, name string, uid types.UID, write func(*corev1.Pod) error) error {
	return retry.RetryOnConflict(retry.DefaultRetry, func() error {
		named, err := c.Pods(namespace).List(ctx, metav1.ListOptions{FieldSelector: "metadata.name=" + name}) // No caller may get pods.
		if err != nil || len(named.Items) == 0 || named.Items[0].UID != uid || Finished(&named.Items[0]) {
			return err
		}
		return write(&named.Items[0])
	})
}

// disruptVersion returns a conflict if anything else writes to the pod first, since that may be its result.
func (c *Client) disruptVersion(ctx context.Context, pod *corev1.Pod, why container.End) error {
	condition := corev1.PodCondition{Type: corev1.DisruptionTarget, Reason: ReasonOf(why.Reason), Message: why.Detail}
	if !IsDisruption(why.Reason) {
		condition.Type = Killed
	}
	pod, err := c.patchPod(ctx, pod.Namespace, pod.Name, pod.UID, Setting(condition).OnlyOver(pod), "status")
	if pod == nil {
		return err
	}
	// After the deletion, a crash would leave nobody who knows the pod's name. A cluster may refuse events, which must not keep the pod.
	recording, cancel := context.WithTimeout(ctx, CallTimeout/4)
	defer cancel()
	_ = c.RecordEnd(recording, &pod.ObjectMeta, pod.Spec.NodeName, container.ID(pod.Annotations[lentpod.ContainerAnnotation]), why)
	err = c.Pods(pod.Namespace).Delete(ctx, pod.Name, metav1.DeleteOptions{Preconditions: &metav1.Preconditions{UID: &pod.UID, ResourceVersion: &pod.ResourceVersion}})
	if apierrors.IsNotFound(err) {
		return nil
	}
	return err
}

// Sublet's own conditions of a lent pod.
const (
	// Killed says that its node killed it for passing a bound of its own.
	Killed corev1.PodConditionType = "sublet.example/Killed"
	// Exited says that it has ended by itself, or that all but its sidecars have succeeded, and that its kubelet is late with the result.
	Exited corev1.PodConditionType = "sublet.example/Exited"
	// RunsEnded names, in its message, runs of its containers that its node had seen end before any deletion.
	RunsEnded corev1.PodConditionType = "sublet.example/RunsEnded"
	// NoResult says that its kubelet has told of an end for good which is not the pod's own doing, and which was held back.
	NoResult corev1.PodConditionType = "sublet.example/NoResult"
)

// Has reports whether a condition of a pod is true.
func Has(pod *corev1.Pod, condition corev1.PodConditionType) bool {
	return slices.ContainsFunc(pod.Status.Conditions, func(c corev1.PodCondition) bool { return c.Type == condition && c.Status == corev1.ConditionTrue })
}

// Setting returns the patch of a pod's status that makes a condition true from now.
func Setting(condition corev1.PodCondition) Patch {
	condition.Status, condition.LastTransitionTime = corev1.ConditionTrue, metav1.Now()
	return Patch{"status": Patch{"conditions": []corev1.PodCondition{condition}}}
}

// Patch is a strategic merge patch, or a part of one.
type Patch map[string]any

// OnlyOver makes a patch a conflict on any version of a pod but the given one.
func (p Patch) OnlyOver(pod *corev1.Pod) Patch {
	p["metadata"] = Patch{"resourceVersion": pod.ResourceVersion}
	return p
}

// PatchPod changes a pod's spec or status. It does nothing if the pod is gone, or another has its name.
func (c *Client) PatchPod(ctx context.Context, namespace, name string, uid types.UID, patch Patch, subresource ...string) error {
	_, err := c.patchPod(ctx, namespace, name, uid, patch, subresource...)
	return err
}

// patchPod returns the pod only if it has changed it.
func (c *Client) patchPod(ctx context.Context, namespace, name string, uid types.UID, patch Patch, subresource ...string) (*corev1.Pod, error) {
	metadata := Patch{"uid": uid}
	if more, ok := patch["metadata"].(Patch); ok {
		maps.Copy(metadata, more)
	}
	patch["metadata"] = metadata
	text, err := json.Marshal(patch)
	if err != nil {
		return nil, err
	}
	pod, err := c.Pods(namespace).Patch(ctx, name, types.StrategicMergePatchType, text, metav1.PatchOptions{}, subresource...)
	if err == nil {
		return pod, nil
	}
	cause, _ := apierrors.StatusCause(err, metav1.CauseTypeFieldValueInvalid)
	if apierrors.IsNotFound(err) || cause.Field == "metadata.uid" {
		return nil, nil
	}
	return nil, err
}

// DeletePod deletes a pod, with its own grace unless one is given. It does nothing if the pod is gone, or another has its name.
func (c *Client) DeletePod(ctx context.Context, namespace, name string, uid types.UID, graceSeconds *int64) error {
	err := c.Pods(namespace).Delete(ctx, name, metav1.DeleteOptions{GracePeriodSeconds: graceSeconds, Preconditions: &metav1.Preconditions{UID: &uid}})
	if apierrors.IsNotFound(err) || apierrors.IsConflict(err) {
		return nil
	}
	return err
}

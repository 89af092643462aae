package adapter

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	corev1 "k8s.io/api/core/v1"

	"sublet.example/sublet/client"
	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/kube/kubeapi"
	"sublet.example/sublet/internal/kube/lentpod"
	"sublet.example/sublet/internal/kube/podspec"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/v1"
	rpc "sublet.example/sublet/proto/sublet/v1/subletv1connect"
)

// kubeletsWord is how long a kubelet has to show an end by itself. It tries a status again every 10 s.
const kubeletsWord = 30 * time.Second

func isLent(pod *corev1.Pod) bool { return pod.Spec.SchedulerName == lentpod.SchedulerName }

func isGated(pod *corev1.Pod) bool {
	return slices.Contains(pod.Spec.SchedulingGates, corev1.PodSchedulingGate{Name: lentpod.Gate})
}

// changedLent is Changed for a lent pod.
func (t *term) changedLent(pod *corev1.Pod) {
	if kubeapi.Finished(pod) {
		t.locked(func(now mono.Time) {
			t.noteFinished(now, pod)
			t.forget(now, uid(pod.UID))
		})
		return
	}
	news := lentFacts{
		namespace: pod.Namespace, name: pod.Name, controller: controllerOf(pod), boundTo: pod.Spec.NodeName, gated: isGated(pod),
		held: slices.ContainsFunc(pod.Spec.SchedulingGates, func(g corev1.PodSchedulingGate) bool { return g.Name != lentpod.Gate }),
		unschedulable: slices.ContainsFunc(pod.Status.Conditions, func(c corev1.PodCondition) bool {
			return c.Type == corev1.PodScheduled && c.Reason == corev1.PodReasonUnschedulable
		}),
		exited: kubeapi.Has(pod, kubeapi.Exited), showsOutput: pod.Annotations[lentpod.LastOutputAnnotation] == "true",
	}
	news.Lent, _ = podspec.BuildLent(pod) // The extender gives the error to the scheduler, which shows it.
	if news.boundTo == "" {
		news.wishes = wishesOf(pod)
	}
	id := uid(pod.UID)
	t.locked(func(now mono.Time) {
		t.core.seenLent(now, id, facts{deleting: pod.DeletionTimestamp != nil, work: workOf(pod)}, news)
		t.objects[id] = &object{Pod: pod}
		t.queue.Add(id)
	})
}

// syncLent is sync for a lent pod.
func (t *term) syncLent(ctx context.Context, o *object) error {
	var next plan
	var due bool
	t.locked(func(now mono.Time) { next, due = t.core.planOf(now, uid(o.UID)) })
	if next.readJob {
		t.readJobs(ctx, o.Pod)
	}
	switch {
	case !due:
		return nil
	case next.stage.final():
		return t.report(ctx, o, next)
	case o.Spec.NodeName != "":
		return nil
	case next.nominate && o.Status.NominatedNodeName != next.nominee:
		return t.patch(ctx, o, kubeapi.Patch{"status": kubeapi.Patch{"nominatedNodeName": next.nominee}}, "status")
	case next.ungate && isGated(o.Pod):
		t.node.begin()
		return t.patch(ctx, o, kubeapi.Patch{"spec": kubeapi.Patch{"schedulingGates": []kubeapi.Patch{{"name": lentpod.Gate, "$patch": "delete"}}}})
	case next.bind:
		return t.bindLent(ctx, o, next)
	}
	return nil
}

func (t *term) patch(ctx context.Context, o *object, patch kubeapi.Patch, subresource ...string) error {
	return t.wrote(o, t.api.PatchPod(ctx, o.Namespace, o.Name, o.UID, patch, subresource...))
}

var errUnanswered = errors.New("its node has not answered an earlier adapter yet")

func (t *term) bindLent(ctx context.Context, o *object, next plan) error {
	if next.inherited {
		reply, err := client.Call(ctx, t.brokers(), rpc.SchedulerServiceClient.GetContainer, &pb.GetContainerRequest{Id: string(next.container)})
		if err != nil {
			return err
		}
		if reply.GetContainer().GetState() != pb.State_STATE_RUNNING {
			return errUnanswered
		}
	}
	if err := t.node.look(ctx); err != nil {
		return err
	}
	return t.wrote(o, t.api.Bind(ctx, o.Pod, next.realNode(), map[string]string{lentpod.ContainerAnnotation: string(next.container)}))
}

// report makes a lent pod show its end, one write at a time. The end is confirmed only once the watch has shown it.
func (t *term) report(ctx context.Context, o *object, next plan) error {
	id, end, deleting := uid(o.UID), endOf(next.fate), o.DeletionTimestamp != nil
	// Only the kubelet knows the result of a pod that has exited or done its work, however long it takes to say so.
	exited := next.stage == ended && next.end.Reason == container.Exited && o.Spec.NodeName != "" || kubeapi.EndedForGood(o.Pod)
	noResult := kubeapi.Has(o.Pod, kubeapi.NoResult)
	awaited := !deleting && !noResult && (exited && !isShutOut(o.Pod) || kubeapi.WorkDone(o.Pod))
	orphaned := deleting && next.stage == ended && end.Reason == container.NodeLost
	switch {
	case awaited && kubeapi.Has(o.Pod, kubeapi.Exited):
		return nil
	case (awaited || orphaned) && next.finalFor < t.kubeletsWord:
		t.queue.AddAfter(id, t.kubeletsWord-next.finalFor)
		return nil
	case awaited: // The pod keeps the end from here on, so that later ends can be confirmed.
		mark := kubeapi.Setting(corev1.PodCondition{Type: kubeapi.Exited, Message: "its kubelet has yet to give the result"})
		return t.patch(ctx, o, mark.OnlyOver(o.Pod), "status") // If it has been deleted meanwhile, that may be why it exited.
	case orphaned: // No kubelet will finish it, and a Job would wait for that. The grant's lease has run out, so it is dead.
		if err := t.api.DeletePod(ctx, o.Namespace, o.Name, o.UID, new(int64(0))); err != nil {
			return err
		}
		return t.patch(ctx, o, kubeapi.Patch{"status": kubeapi.Patch{"phase": corev1.PodFailed}}, "status")
	case deleting:
		t.locked(func(mono.Time) { t.core.reported(id) })
		return nil
	case next.stage == lost:
		if err := t.stillLeads(ctx); err != nil {
			return err
		}
	}
	if noResult {
		return t.wrote(o, t.api.Disrupt(ctx, o.Namespace, o.Name, o.UID, end))
	}
	return t.wrote(o, t.api.DisruptUnlessDone(ctx, o.Namespace, o.Name, o.UID, end))
}

// isShutOut reports whether the kubelet tries to start a pod that has exited, and so will never give a result. A restart or a further
// container was still due at the pod's kill, or the kubelet has restarted before it told of an eviction. A kubelet that has yet to
// see the work's exit may try a sidecar, which says nothing.
func isShutOut(pod *corev1.Pod) bool {
	if slices.ContainsFunc(pod.Status.ContainerStatuses, func(c corev1.ContainerStatus) bool { return c.State.Running != nil }) {
		return false
	}
	shutOut := func(c corev1.ContainerStatus) bool {
		why := c.State.Waiting
		return why != nil && (strings.Contains(why.Message, lentpod.NotAdmitted) || strings.Contains(why.Message, lentpod.KillMarker+container.Exited.String()))
	}
	return slices.ContainsFunc(slices.Concat(pod.Status.InitContainerStatuses, pod.Status.ContainerStatuses), shutOut)
}

// endOf returns why a pod that has not finished never will.
func endOf(f fate) container.End {
	switch {
	case f.stage == lost:
		return container.End{Reason: container.NodeLost, Detail: "Sublet's ledger has no admission for it, as after a restore from a backup"}
	case f.stage == rejected:
		return container.End{Reason: container.FailedToStart, Detail: f.end.Detail}
	case f.end.Reason == container.Exited:
		return container.End{Reason: container.NodeFault, Detail: fmt.Sprintf(
			"node %s has stopped it, but its kubelet has no result, as when the runtime was down at a container's exit", f.node)}
	}
	return f.end
}

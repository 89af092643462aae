package adapter

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/kube/kubeapi"
)

const (
	// Rejected is the condition of a pod that can't run on Sublet. A Job's failure policy can match it.
	Rejected corev1.PodConditionType = Domain + "Rejected"
	// runtimePrefix comes before a container's id in a pod's status.
	runtimePrefix = "sublet://"

	// These exit codes are the kubelet's, for a container that has none of its own.
	killedCode     = 137
	notStartedCode = 128
)

// event is what `kubectl describe` lists. The zero value is none.
type event struct{ kind, reason, message string }

// draft is a pod's next status. Whatever is the same as before keeps its time.
type draft struct {
	*corev1.PodStatus
	container *corev1.ContainerStatus
	now       metav1.Time
}

func newDraft(pod *corev1.Pod, now metav1.Time) draft {
	s := pod.Status.DeepCopy()
	if len(s.ContainerStatuses) == 0 {
		s.ContainerStatuses = []corev1.ContainerStatus{{Name: pod.Spec.Containers[0].Name, Image: pod.Spec.Containers[0].Image}}
	}
	return draft{s, &s.ContainerStatuses[0], now}
}

func (d draft) condition(kind corev1.PodConditionType, holds bool, reason, message string) {
	c := corev1.PodCondition{Type: kind, Status: corev1.ConditionFalse, Reason: reason, Message: message, LastTransitionTime: d.now}
	if holds {
		c.Status = corev1.ConditionTrue
	}
	if i := slices.IndexFunc(d.Conditions, func(o corev1.PodCondition) bool { return o.Type == kind }); i < 0 {
		d.Conditions = append(d.Conditions, c)
	} else if d.Conditions[i].Status != c.Status {
		d.Conditions[i] = c
	}
}

func (d draft) setPhase(phase corev1.PodPhase, id container.ID) {
	ready := phase == corev1.PodRunning
	d.Phase, d.StartTime = phase, cmp.Or(d.StartTime, &d.now)
	d.container.Ready, d.container.Started = ready, &ready
	if id != "" {
		d.container.ContainerID = runtimePrefix + string(id)
	}
	d.condition(corev1.PodInitialized, true, "", "")
	d.condition(corev1.ContainersReady, ready, "", "")
	d.condition(corev1.PodReady, ready, "", "")
}

func waitingStatus(pod *corev1.Pod, reason, message string) (*corev1.PodStatus, event) {
	d := newDraft(pod, metav1.Time{})
	d.container.State = corev1.ContainerState{Waiting: &corev1.ContainerStateWaiting{Reason: reason, Message: message}}
	return d.PodStatus, event{corev1.EventTypeWarning, reason, message}
}

// statusOf returns the status that shows a pod's fate, and the event that goes with a change to it.
func statusOf(pod *corev1.Pod, f fate, pool string, now metav1.Time) (*corev1.PodStatus, event) {
	switch {
	case f.stage == running:
		return runningStatus(pod, f, now)
	case f.stage.final():
		return finalStatus(pod, f, now)
	case f.overdue && pod.Status.Phase == corev1.PodPending:
		message := "no node of pool " + pool + " has lent room for this pod yet"
		if f.barred != "" {
			message = "some nodes of pool " + pool + " do not allow " + f.barred + ", and no other has lent room for it yet"
		}
		if f.lacks > 0 {
			message += ": " + lacksSmallPages(f.lacks)
		}
		return waitingStatus(pod, "WaitingForCapacity", message)
	}
	return &pod.Status, event{}
}

func lacksSmallPages(need grant.Bytes) string {
	return fmt.Sprintf("the pods before it were killed for memory that could not be freed in time, so it needs a node that can hold %v in small pages", need)
}

// onNode starts the message of a pod that has run.
const onNode = "on node "

// nodeOf returns the node that a pod's status names, if it does.
func nodeOf(pod *corev1.Pod) string {
	rest, named := strings.CutPrefix(pod.Status.Message, onNode)
	if !named {
		return ""
	}
	node, _, _ := strings.Cut(rest, ": ")
	return node
}

func runningStatus(pod *corev1.Pod, f fate, now metav1.Time) (_ *corev1.PodStatus, news event) {
	d := newDraft(pod, now)
	if d.container.State.Running == nil {
		d.container.State = corev1.ContainerState{Running: &corev1.ContainerStateRunning{StartedAt: now}}
		news = event{corev1.EventTypeNormal, "Started", fmt.Sprintf("Started container %s on node %s", f.container, f.node)}
	}
	d.setPhase(corev1.PodRunning, f.container)
	d.Message = onNode + f.node
	return d.PodStatus, news
}

func finalStatus(pod *corev1.Pod, f fate, now metav1.Time) (_ *corev1.PodStatus, news event) {
	d, v := newDraft(pod, now), verdictOf(f, pod.DeletionTimestamp != nil)
	state := &corev1.ContainerStateTerminated{ExitCode: v.code, Reason: v.reason, Message: v.message, FinishedAt: now}
	if ran := f.end.Usage; ran.Started != 0 {
		state.StartedAt, state.FinishedAt = timeOf(ran.Started), timeOf(ran.Ended)
		if d.StartTime == nil || state.StartedAt.Before(d.StartTime) {
			d.StartTime = new(state.StartedAt)
		}
	} else if was := d.container.State.Running; was != nil {
		state.StartedAt = was.StartedAt
	} else if f.stage == ended {
		state.StartedAt = now
	}
	d.setPhase(v.phase, f.container)
	state.ContainerID, d.container.State = d.container.ContainerID, corev1.ContainerState{Terminated: state}
	if d.Message = v.message; f.node != "" {
		d.Message = strings.TrimSuffix(onNode+f.node+": "+v.message, ": ")
	}
	if v.condition != "" {
		d.condition(v.condition, true, v.reason, d.Message)
	}
	if f.end.Reason != container.Exited && v.reason != deletedReason {
		d.Reason, news = v.reason, event{corev1.EventTypeWarning, v.reason, d.Message}
	}
	return d.PodStatus, news
}

func timeOf(t container.UnixMilli) metav1.Time { return metav1.NewTime(time.UnixMilli(int64(t))) }

// verdict is an end in Kubernetes' words.
type verdict struct {
	phase           corev1.PodPhase
	reason, message string
	code            int32
	condition       corev1.PodConditionType // Set to true, if there is one.
}

const deletedReason, unsupportedReason = "Deleted", "Unsupported"

// verdictOf lets a pod succeed only if it exited by itself. One that exits 0 on SIGTERM has not done its work.
func verdictOf(f fate, deleting bool) verdict {
	end := f.end
	v := verdict{phase: corev1.PodFailed, reason: kubeapi.ReasonOf(end.Reason), message: end.Detail, code: cmp.Or(end.ExitCode, killedCode)}
	switch {
	case f.stage == rejected:
		v.reason, v.code, v.condition = unsupportedReason, notStartedCode, Rejected
	case f.stage == lost:
		v.reason, v.condition = "ContainerLost", corev1.DisruptionTarget
		v.message = "it may have run, but Sublet's ledger has no record of that, as after a restore from a backup"
	case f.stage == deleted, end.Reason == container.Stopped && deleting:
		v.reason = deletedReason
	case end.Reason == container.Stopped && f.forbidden != "":
		v.reason, v.message, v.condition = unsupportedReason, f.forbidden, Rejected
	case end.Reason == container.Exited && end.ExitCode == 0:
		v.phase, v.reason, v.code = corev1.PodSucceeded, "Completed", 0
	case end.Reason == container.FailedToStart:
		v.code = notStartedCode
	case kubeapi.IsDisruption(end.Reason):
		v.condition = corev1.DisruptionTarget
	}
	return v
}

package kubeapi

import (
	"testing"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
)

func TestAPodThatHasRestartedSinceItsRunsEndedIsNotDone(t *testing.T) {
	const vouchedAt = 100
	for _, c := range []struct {
		name, running string
		since         int64
		done          bool
	}{
		{"the kubelet has yet to show the exit", "ended", vouchedAt - 5, true},
		{"the run began and ended within a second", "ended", vouchedAt, true},
		{"the kubelet has yet to show that run at all", "earlier", vouchedAt - 5, true},
		{"the run failed, and was restarted", "later", vouchedAt + 5, false},
		{"it was restarted at once", "later", vouchedAt, false},
	} {
		pod := &corev1.Pod{Status: corev1.PodStatus{
			Conditions: []corev1.PodCondition{{Type: RunsEnded, Status: corev1.ConditionTrue, Message: "ended", LastTransitionTime: metav1.Unix(vouchedAt, 0)}},
			ContainerStatuses: []corev1.ContainerStatus{{
				ContainerID: "containerd://" + c.running,
				State:       corev1.ContainerState{Running: &corev1.ContainerStateRunning{StartedAt: metav1.Unix(c.since, 0)}},
			}},
		}}
		if got := DoneFirst(pod); got != c.done {
			t.Errorf("%s: it counts as done: %t, want %t", c.name, got, c.done)
		}
	}
}

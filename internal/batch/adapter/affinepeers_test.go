package adapter

import (
	"testing"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
)

func TestAPodKeepsItsGateUntilThePeerThatItMustRunBesideIsAdmitted(t *testing.T) {
	w := newLentPool(t, 9)
	for id, beside := range map[uid]string{"a": "a", "b": "a", "c": "b"} {
		news := waitingIn("team", "g", 3)
		news.wishes.pod.Labels = map[string]string{"role": string(id)}
		news.wishes.pod.Spec.Affinity = &corev1.Affinity{PodAffinity: &corev1.PodAffinity{
			RequiredDuringSchedulingIgnoredDuringExecution: []corev1.PodAffinityTerm{{LabelSelector: &metav1.LabelSelector{MatchLabels: map[string]string{"role": beside}}}},
		}}
		w.core.seenLent(w.now, id, facts{}, news)
	}
	w.pass(0)
	order := []uid{"a", "b", "c"}
	for i, id := range order {
		w.expectUngated(order[:i+1]...)
		w.schedule(id)
		w.answerFor(id, 0)
	}
	w.expectBound(order...)
}

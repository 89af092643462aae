package adapter

import (
	"slices"
	"testing"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
)

func TestOtherWritersConditionsStayOnTheNode(t *testing.T) {
	others := []corev1.NodeCondition{{Type: corev1.NodeNetworkUnavailable, Status: corev1.ConditionFalse}, {Type: "KernelDeadlock", Status: corev1.ConditionUnknown}}
	// The node controller writes these when the heartbeat lapses, and leaves it to the kubelet to take them back.
	lapsed := []corev1.NodeCondition{{Type: corev1.NodeReady, Status: corev1.ConditionUnknown}, {Type: corev1.NodeDiskPressure, Status: corev1.ConditionUnknown}}
	got := withReady(slices.Concat(lapsed, others), "default", metav1.Unix(1, 0))
	if len(got) != 3 || !slices.Equal(got[:2], others) || got[2].Type != corev1.NodeReady || got[2].Status != corev1.ConditionTrue {
		t.Fatalf("got %+v", got)
	}
	if again := withReady(slices.Clone(got), "default", metav1.Unix(2, 0)); !slices.Equal(again, got) {
		t.Errorf("with nothing new, they became %+v", again)
	}
}

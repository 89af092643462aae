package adapter

import (
	"testing"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"sublet.example/sublet/container"
)

func TestAPodsStatusNamesItsNode(t *testing.T) {
	pod := &corev1.Pod{Spec: corev1.PodSpec{Containers: []corev1.Container{{Name: "main"}}}}
	if node := nodeOf(pod); node != "" {
		t.Errorf("one that never ran is on %q", node)
	}
	for _, end := range []container.End{{Reason: container.Exited}, {Reason: container.OverMemory, Detail: "it needed: more"}} {
		status, _ := finalStatus(pod, fate{stage: ended, node: "n-1.shop", container: "c", end: end}, metav1.Now())
		if node := nodeOf(&corev1.Pod{Status: *status}); node != "n-1.shop" {
			t.Errorf("%q gave %q", status.Message, node)
		}
	}
}

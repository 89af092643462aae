package adapter

import (
	"errors"
	"testing"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/resource"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"sublet.example/sublet/grant"
)

func TestAPodThatIsResizedAsItWaitsAsksForItsNewSize(t *testing.T) {
	term, _ := withAPod(t)
	err := term.sync("a")
	pod := term.objects["a"].DeepCopy()
	pod.Spec.Containers[0].Resources.Requests[corev1.ResourceMemory] = resource.MustParse("32Mi")
	term.Changed(pod)
	if err = errors.Join(err, term.sync("a")); err != nil {
		t.Fatal(err)
	}
	if p := term.core.pods["a"]; p.stage != queued || p.spec.Request.Memory != 32*grant.MiB {
		t.Errorf("its stage is %d, and its spec %+v", p.stage, p.spec)
	}
}

func TestAPodWhoseControllerWouldReplaceItWithoutEndIsNotFailed(t *testing.T) {
	for want, owners := range map[stage][]metav1.OwnerReference{rejected: nil, unprepared: {{Kind: "ReplicaSet", Controller: new(true)}}} {
		term, _ := withAPod(t)
		pod := term.objects["a"].DeepCopy()
		pod.Spec.RestartPolicy, pod.OwnerReferences = corev1.RestartPolicyAlways, owners
		term.Changed(pod)
		if err := term.sync("a"); term.core.pods["a"].stage != want || errors.Is(err, errShown) != (want == unprepared) {
			t.Errorf("with the owners %v, its stage is %d: %v", owners, term.core.pods["a"].stage, err)
		}
	}
}

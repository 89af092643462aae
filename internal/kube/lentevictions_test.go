//go:build linux

package kube_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"testing"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/resource"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"sublet.example/sublet/internal/kube/kubeapi"
	"sublet.example/sublet/internal/kube/kubetest"
)

func TestLentPodsLeaveTheirKubeletNoLimitOnDiskEvenUnderALimitRange(t *testing.T) {
	r, adapter := newLentPool(t, 1)
	r.Kubectl("patch", "node", r.nodes[0], "--subresource=status", "-p", `{"status": {"allocatable": {"ephemeral-storage": "1Ti"}}}`)
	r.Apply("{apiVersion: v1, kind: LimitRange, metadata: {name: disk}, spec: {limits: [{type: Container, default: {ephemeral-storage: 1Gi}}]}}")
	const limits = `.spec.containers[0].resources.limits.ephemeral-storage}/{.metadata.annotations.ephemeral-storage\.sublet\.example/main`
	kubetest.Await(t, "the default to be moved", func() bool {
		got, _ := r.Try(lentPod("trial", "10Mi", "", ""), "create", "--dry-run=server", "-f", "-", "-o", "jsonpath={"+limits+"}") // An error shows in the text.
		return got == "/1Gi"
	})
	r.Apply(strings.Replace(lentPod("large", "10Mi", "", "volumes: [{name: scratch, emptyDir: {sizeLimit: 1Mi}}],"), "resources: {", "resources: {limits: {ephemeral-storage: 9Gi}, ", 1))
	if got := r.Get("pod/large", limits+"}{..sizeLimit"); got != "/9Gi" {
		t.Errorf("its limits are %q", got)
	}
	r.kubelets.takeDown(r.awaitRunning("large"))
	adapter.Kill()
	r.Kubectl("patch", "pod/large", "--subresource=status", "-p", `{"status": {"phase": "Succeeded"}}`) // It needs no review.
}

// applyWithDiskLimit makes a pod as the webhook of 0.5.0 did, which left the kubelet the limit of a volume or of its container.
func (r *lentRig) applyWithDiskLimit(name string, ofVolume bool) {
	const skip = `{"op": "add", "path": "/webhooks/%d/matchConditions", "value": [{"name": "new", "expression": "!has(object.spec.schedulingGates)"}]}`
	r.Kubectl("patch", "mutatingwebhookconfiguration", "sublet", "--type=json", "-p", fmt.Sprintf("["+skip+", "+skip+"]", 0, 1))
	lend := func(text string) (pod corev1.Pod) {
		lent, err := r.Try(text, "create", "--dry-run=server", "-f", "-", "-o", "json")
		kubetest.Must(r.t, errors.Join(err, json.Unmarshal([]byte(lent), &pod)))
		return pod
	}
	pod, limit := lend(lentPod(name, "10Mi", "finalizers: [test/keep],", "")), resource.MustParse("1Mi")
	if ofVolume {
		pod.Spec.Volumes = append(pod.Spec.Volumes, corev1.Volume{Name: "scratch", VolumeSource: corev1.VolumeSource{EmptyDir: &corev1.EmptyDirVolumeSource{SizeLimit: &limit}}})
	} else {
		pod.Spec.Containers[0].Resources.Limits[corev1.ResourceEphemeralStorage] = limit
	}
	text, err := json.Marshal(pod)
	kubetest.Must(r.t, err)
	kubetest.Await(r.t, "the webhook to be passed over", func() bool { return len(lend(string(text)).Annotations) == len(pod.Annotations) })
	r.Apply(string(text))
}

func TestLentPodsOfTheLastReleaseThatAreEvictedForTheirDiskDoNotSucceed(t *testing.T) {
	r, adapter := newLentPool(t, 1)
	r.Kubectl("patch", "node", r.nodes[0], "--subresource=status", "-p", `{"status": {"allocatable": {"ephemeral-storage": "1Ti"}}}`)
	r.Apply(lentPod("unlimited", "10Mi", "", ""))
	r.awaitRunning("unlimited")
	for _, name := range []string{"over", "within", "volume"} {
		r.applyWithDiskLimit(name, name == "volume")
		r.awaitRunning(name)
	}
	r.kubelets.mu.Lock()
	r.kubelets.down = r.nodes[0] // The test speaks for it.
	r.kubelets.mu.Unlock()
	succeed := func(name string, more ...string) string {
		shown, _ := r.Try("", append([]string{"patch", "pod/" + name, "--subresource=status", "-p", `{"status": {"phase": "Succeeded", "observedGeneration": null}}`,
			"-o", "jsonpath={.status.phase}"}, more...)...) // An error shows in the text.
		return shown
	}
	evict := func(name string) {
		event := kubeapi.NewEvent(&r.kubelets.last(name).ObjectMeta, "kubelet", corev1.EventTypeWarning, kubeapi.Evicted, "it exceeds its limit")
		_, err := r.API.Events("default").Create(t.Context(), event, metav1.CreateOptions{})
		kubetest.Must(t, err)
	}
	expectFailure := func(name string) {
		kubetest.Await(t, "the adapter to hear of the eviction", func() bool { return succeed(name, "--dry-run=server") == "Failed" })
		if got := succeed(name); got != "Failed" || r.Get("pod/"+name, ".status.reason") != kubeapi.Evicted {
			t.Errorf("%s was evicted, and shows %q", name, got)
		}
	}

	evict("over")
	expectFailure("over")
	if !strings.Contains(succeed("over"), "the lent pod has failed") {
		t.Error("its kubelet could repeat the success")
	}
	if r.Kubectl("delete", "pod/over", "--wait=false"); succeed("over") != "Failed" {
		t.Error("its kubelet could repeat the success at its deletion")
	}
	if got := succeed("within"); got != "Succeeded" {
		t.Errorf("a pod that kept within its limit shows %q", got)
	}

	adapter.Kill()
	evict("volume")
	if evicted, other := succeed("volume"), succeed("unlimited"); evicted == "Succeeded" || other != "Succeeded" {
		t.Fatalf("with no adapter, an evicted pod shows %q, and one with no limit %q", evicted, other)
	}
	r.startAdapter()
	expectFailure("volume")
}

//go:build linux

package kube_test

import (
	"errors"
	"strings"
	"testing"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"sublet.example/sublet/internal/base/knownbug"
	"sublet.example/sublet/internal/kube/kubeapi"
	"sublet.example/sublet/internal/kube/kubetest"
)

func TestLentPodsThatAreEvictedForTheirDiskDoNotSucceed(t *testing.T) {
	r, adapter := newLentPool(t, 1)
	r.Kubectl("patch", "node", r.nodes[0], "--subresource=status", "-p", `{"status": {"allocatable": {"ephemeral-storage": "1Ti"}}}`)
	limited := func(name string) string {
		return strings.Replace(lentPod(name, "10Mi", "finalizers: [test/keep],", ""), "resources: {", "resources: {limits: {ephemeral-storage: 1Mi}, ", 1)
	}
	r.Apply(limited("over") + limited("within") + limited("untold") + lentPod("unlimited", "10Mi", "", "") +
		lentPod("volume", "10Mi", "", "volumes: [{name: scratch, emptyDir: {sizeLimit: 1Mi}}],"))
	for _, name := range []string{"over", "within", "untold", "unlimited", "volume"} {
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
	var broken error
	if succeed("untold") == "Succeeded" {
		broken = errors.New("a pod whose eviction's event was lost has succeeded")
	}
	knownbug.Shows(t, "eviction-for-disk-succeeds", "has succeeded", broken)

	adapter.Kill()
	evict("volume")
	if evicted, other := succeed("volume"), succeed("unlimited"); evicted == "Succeeded" || other != "Succeeded" {
		t.Fatalf("with no adapter, an evicted pod shows %q, and one with no limit %q", evicted, other)
	}
	r.startAdapter()
	expectFailure("volume")
}

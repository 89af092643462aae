//go:build linux

package kube_test

import (
	"testing"

	corev1 "k8s.io/api/core/v1"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/kube/kubeapi"
	"sublet.example/sublet/internal/kube/kubetest"
)

func TestLentPodsShowTheirOwnResultsAndNoOthers(t *testing.T) {
	r, _ := newLentPool(t, 1)
	for _, name := range []string{"succeeded", "failed", "warned", "lost"} {
		r.Apply(lentPod(name, "10Mi", "", ""))
		r.awaitRunning(name)
	}
	r.kubelets.mu.Lock()
	r.kubelets.down = r.nodes[0] // The test speaks for it.
	r.kubelets.mu.Unlock()
	show := func(name string, phase corev1.PodPhase, end corev1.ContainerStateTerminated) {
		status := kubeapi.Patch{"phase": phase, "containerStatuses": []corev1.ContainerStatus{{Name: "main", State: corev1.ContainerState{Terminated: &end}}}}
		kubetest.Must(t, r.API.PatchPod(t.Context(), "default", name, r.kubelets.last(name).UID, kubeapi.Patch{"status": status}, "status"))
	}
	reclaim := func(name string) {
		kubetest.Must(t, r.API.Disrupt(t.Context(), "default", name, r.kubelets.last(name).UID, container.End{Reason: container.ReclaimedCPU}))
	}

	show("succeeded", corev1.PodSucceeded, corev1.ContainerStateTerminated{})
	show("failed", corev1.PodFailed, corev1.ContainerStateTerminated{ExitCode: 3})
	for _, name := range []string{"succeeded", "failed"} {
		reclaim(name)
		if marks := r.Get("pod/"+name, ".metadata.deletionTimestamp") + r.Get("pod/"+name, `.status.conditions[?(@.type=="DisruptionTarget")]`); marks != "" {
			t.Errorf("a pod that had %s was disrupted: %s", name, marks)
		}
	}

	reclaim("warned")
	for range 2 { // A kubelet repeats a status that the pod does not show.
		show("warned", corev1.PodSucceeded, corev1.ContainerStateTerminated{})
		if got := r.Get("pod/warned", phase) + " " + r.Get("pod/warned", ".status.containerStatuses[0].state.terminated.exitCode"); got != "Failed 143" {
			t.Errorf("a pod that exited with 0 on its notice shows %s", got)
		}
	}

	show("lost", corev1.PodFailed, corev1.ContainerStateTerminated{ExitCode: 255, Reason: "Unknown"})
	kubetest.Await(t, "the pod to show that its kubelet has no result", func() bool { return kubeapi.Has(r.kubelets.last("lost"), kubeapi.NoResult) })
}

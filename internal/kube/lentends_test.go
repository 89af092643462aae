//go:build linux

package kube_test

import (
	"cmp"
	"encoding/json"
	"log/slog"
	"strings"
	"sync"
	"testing"

	corev1 "k8s.io/api/core/v1"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/base/knownbug"
	"sublet.example/sublet/internal/kube/kubeapi"
	"sublet.example/sublet/internal/kube/kubetest"
	"sublet.example/sublet/internal/kube/lentpod"
	"sublet.example/sublet/internal/node/kubelet"
)

func TestLentPodsShowTheirOwnResultsAndNoOthers(t *testing.T) {
	r, adapter := newLentPool(t, 1)
	for _, name := range []string{"succeeded", "failed", "warned", "lost", "late", "killed", "half", "flushing", "evicted", "escorted"} {
		r.Apply(lentPod(name, "10Mi", "", ""))
		r.awaitRunning(name)
	}
	r.kubelets.takeDown(r.nodes[0])                                               // The test speaks for it.
	heard := map[string]string{"late": r.Get("pod/late", ".metadata.generation")} // Of the others, the kubelet has heard all.
	try := func(name string, phase corev1.PodPhase, end corev1.ContainerStateTerminated) error {
		status := kubeapi.Patch{"phase": phase, "containerStatuses": []corev1.ContainerStatus{{Name: "main", State: corev1.ContainerState{Terminated: &end}}}}
		status["observedGeneration"] = json.Number(cmp.Or(heard[name], r.Get("pod/"+name, ".metadata.generation")))
		return r.API.PatchPod(t.Context(), "default", name, r.kubelets.last(name).UID, kubeapi.Patch{"status": status}, "status")
	}
	show := func(name string, phase corev1.PodPhase, end corev1.ContainerStateTerminated) {
		kubetest.Must(t, try(name, phase, end))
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

	show("flushing", corev1.PodRunning, corev1.ContainerStateTerminated{}) // Only a sidecar is left.
	reclaim("flushing")
	if show("flushing", corev1.PodSucceeded, corev1.ContainerStateTerminated{}); r.Get("pod/flushing", phase) != "Succeeded" {
		t.Error("a pod whose work was done before its notice has not succeeded")
	}

	reclaim("warned")
	_ = try("warned", corev1.PodRunning, corev1.ContainerStateTerminated{}) // This must not make it look the same.
	for range 2 {                                                           // A kubelet repeats a status that the pod does not show.
		show("warned", corev1.PodSucceeded, corev1.ContainerStateTerminated{})
		if got := r.Get("pod/warned", phase) + " " + r.Get("pod/warned", ".status.containerStatuses[0].state.terminated.exitCode"); got != "Failed 143" {
			t.Errorf("a pod that exited with 0 on its notice shows %s", got)
		}
	}

	show("lost", corev1.PodFailed, corev1.ContainerStateTerminated{ExitCode: 255, Reason: "Unknown"})
	kubetest.Await(t, "the pod to show that its kubelet has no result", func() bool { return kubeapi.Has(r.kubelets.last("lost"), kubeapi.NoResult) })

	evict := []string{"patch", "pod/evicted", "--subresource=status", "-p",
		`{"status": {"phase": "Succeeded", "conditions": [{"type": "DisruptionTarget", "status": "True", "reason": "TerminationByKubelet"}]}}`}
	if r.Kubectl(evict...); r.Get("pod/evicted", phase) != "Failed" {
		t.Error("a pod that exited with 0 as its kubelet evicted it has not failed")
	}

	adapter.Kill()
	r.expectRefused("", "the lent pod has failed", evict...)
	r.Kubectl("patch", "pod/escorted", "--subresource=status", "-p", `{"status": {"phase": "Succeeded",
	  "initContainerStatuses": [{"name": "sidecar", "state": {"terminated": {"exitCode": 255, "reason": "Unknown"}}}]}}`)
	if r.Get("pod/escorted", phase) != "Succeeded" {
		t.Error("a success does not show, since the runtime has lost the exit code of a sidecar")
	}
	reclaim("late")
	r.expectRefused("", "is being deleted", "patch", "pod/late", "-p", `{"spec": {"activeDeadlineSeconds": 999}}`)
	if show("late", corev1.PodSucceeded, corev1.ContainerStateTerminated{}); r.Get("pod/late", phase) != "Succeeded" {
		t.Error("a pod that had succeeded before its kubelet heard of its eviction does not show that")
	}
	reclaim("half")
	show("half", corev1.PodFailed, corev1.ContainerStateTerminated{ExitCode: 128, Reason: "StartError", Message: lentpod.LatchPath})
	err := try("killed", corev1.PodFailed, corev1.ContainerStateTerminated{ExitCode: 137, Message: lentpod.KillMarker + "lease_expired"})
	if err == nil || !strings.Contains(err.Error(), "not yet said why") {
		t.Errorf("a node's own kill should be held back with no wait for an adapter, and got %v", err)
	}
}

func TestLentPodsSucceedAfterADeletionOnlyWithRunsThatHadEndedBeforeIt(t *testing.T) {
	r, _ := newLentPool(t, 1)
	wants := map[string]string{"first": "Succeeded", "restarted": "Failed", "late": "Failed"}
	for name := range wants {
		r.Apply(lentPod(name, "10Mi", "finalizers: [test/keep],", ""))
		r.awaitRunning(name)
	}
	r.kubelets.takeDown(r.nodes[0])
	for name, want := range wants {
		pod := r.kubelets.last(name).DeepCopy()
		pod.ResourceVersion = r.Get("pod/"+name, ".metadata.resourceVersion")
		vouch := func() error {
			return r.API.VouchForRuns(t.Context(), &pod.ObjectMeta, []string{"other", "first", "late"})
		}
		if name != "late" {
			kubetest.Must(t, vouch())
		}
		kubetest.Must(t, r.API.Disrupt(t.Context(), "default", name, pod.UID, container.End{Reason: container.Drained}))
		if vouch() == nil {
			t.Errorf("%s was vouched for after its deletion", name)
		}
		kubetest.Must(t, r.API.PatchPod(t.Context(), "default", name, pod.UID, kubeapi.Patch{"status": kubeapi.Patch{
			"phase": corev1.PodSucceeded, "observedGeneration": json.Number(r.Get("pod/"+name, ".metadata.generation")),
			"containerStatuses": []corev1.ContainerStatus{
				{Name: "main", ContainerID: "containerd://" + name, State: corev1.ContainerState{Terminated: new(corev1.ContainerStateTerminated)}},
			},
		}}, "status"))
		if got := r.Get("pod/"+name, phase); got != want {
			t.Errorf("%s shows %s, want %s", name, got, want)
		}
	}
}

// A Job with no podFailurePolicy counts a pod as failed once it is being deleted.
func TestLentPodsWhoseWorkIsDoneAreNotDeletedForAKillOfTheirSidecars(t *testing.T) {
	r, _ := newLentPool(t, 1)
	r.Apply(lentPod("done", "10Mi", "", "") + lentPod("busy", "10Mi", "", "") + lentPod("unreported", "10Mi", "", ""))
	node := r.awaitRunning("busy")
	for _, name := range []string{"done", "unreported"} {
		r.awaitRunning(name)
		r.Kubectl("patch", "pod/"+name, "--subresource=status", "-p", `{"status": {"containerStatuses": [{"name": "main", "state": {"terminated": {"exitCode": 0}}}]}}`)
	}
	agent := kubelet.New(kubelet.Config{API: r.API, Node: node, StateDir: t.TempDir(), Log: slog.Default()})
	kubetest.Must(t, agent.GiveNotice(t.Context(), "default", "done", string(r.kubelets.last("done").UID), container.End{Reason: container.Drained}))
	r.operate("", "drain", node, "--within=0s")
	r.awaitDisrupted("busy")
	const killedSidecar = `{"status": {"phase": "Succeeded",
	  "initContainerStatuses": [{"name": "sidecar", "state": {"terminated": {"exitCode": 137, "message": "` + lentpod.KillMarker + `drained"}}}]}}`
	r.Kubectl("patch", "pod/done", "--subresource=status", "-p", killedSidecar)
	kubetest.Await(t, "the adapter to go on without the late kubelet", func() bool { // As when a sidecar's preStop hook sleeps.
		late := r.kubelets.last("unreported")
		return kubeapi.Has(late, kubeapi.Exited) || late.DeletionTimestamp != nil
	})
	r.Kubectl("patch", "pod/unreported", "--subresource=status", "-p", killedSidecar)
	for _, name := range []string{"done", "unreported"} {
		if got := r.Get("pod/"+name, phase+"}{.metadata.deletionTimestamp"); got != "Succeeded" {
			t.Errorf("%s had done its work, and shows %q", name, got)
		}
	}
}

// followAsAnAgent runs the part of an agent that talks to the API server. To it, each of the node's pods is over.
func (r *lentRig) followAsAnAgent(node string) {
	var agent sync.WaitGroup
	r.t.Cleanup(agent.Wait)
	source := kubelet.New(kubelet.Config{API: r.API, Node: node, StateDir: r.t.TempDir(), RunDir: r.t.TempDir(), ReadOnly: true, Log: slog.Default()})
	agent.Go(func() { source.Run(r.t.Context()) })
}

func TestLentPodsMakeWayForAServiceWhileNoAdapterAnswers(t *testing.T) {
	r, adapter := newLentPool(t, 1)
	r.Apply(lentPod("victim", "10Mi", "labels: {app: victim}, finalizers: [test/keep],", ""))
	node := r.awaitRunning("victim")
	r.kubelets.takeDown(node)
	adapter.Kill()
	r.followAsAnAgent(node)
	kubetest.Start(t, "kube-scheduler", "--kubeconfig", r.Kubeconfig, "--leader-elect=false", "--secure-port=0")
	r.Apply(lentPod("service", "10Mi", `labels: {sublet.example/lent: "false"},`, `affinity: {podAntiAffinity: {requiredDuringSchedulingIgnoredDuringExecution:
  [{topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: {app: victim}}}]}},`))
	r.awaitDisrupted("victim")
	r.kubelets.show(r.kubelets.last("victim"), corev1.PodSucceeded)
	r.AwaitValue("pod/service", ".spec.nodeName", node)
	r.AwaitValue("pod/victim", phase, "Failed")
}

// It shows only the cause. A kubelet removes no pod whose last status was refused, and the service waits for that removal.
func TestLentPodsCanEndAfterAPreemptionWithNoAgentAndNoAdapter(t *testing.T) {
	r, adapter := newLentPool(t, 1)
	r.Apply(lentPod("victim", "10Mi", "finalizers: [test/keep],", ""))
	r.kubelets.takeDown(r.awaitRunning("victim"))
	adapter.Kill()
	r.Kubectl("patch", "pod/victim", "--subresource=status", "-p", // A controller would clear a condition that is old.
		`{"status": {"conditions": [{"type": "DisruptionTarget", "status": "True", "reason": "PreemptionByScheduler", "lastTransitionTime": "2100-01-01T00:00:00Z"}]}}`)
	r.Kubectl("delete", "pod/victim", "--wait=false")
	status := kubeapi.Patch{"phase": corev1.PodSucceeded, "observedGeneration": json.Number(r.Get("pod/victim", ".metadata.generation"))}
	broken := r.API.PatchPod(t.Context(), "default", "victim", r.kubelets.last("victim").UID, kubeapi.Patch{"status": status}, "status")
	knownbug.Shows(t, "service-waits-for-a-preempted-pod", `failed calling webhook "ends\.sublet\.example"`, broken)
}

func (k *kubelets) takeDown(node string) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.down = node
}

//go:build linux

package kube_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	corev1 "k8s.io/api/core/v1"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/kube/kubetest"
)

// podsOf waits until a Job has so many pods, besides some.
func (r *lentRig) podsOf(job string, count int, except ...string) (names []string) {
	kubetest.Await(r.t, fmt.Sprint(count, " new pods of ", job), func() bool {
		names = strings.Fields(r.Kubectl("get", "pods", "--selector=job-name="+job, "-o", "jsonpath={.items[*].metadata.name}"))
		names = slices.DeleteFunc(names, func(name string) bool { return slices.Contains(except, name) })
		return len(names) == count
	})
	return names
}

func TestLentPodsThatHaveSucceededCountTowardTheirJobsGroup(t *testing.T) {
	r, adapter := newLentPool(t, 2)
	submit := func(name string, pods int) {
		r.Apply(fmt.Sprintf(`{apiVersion: batch/v1, kind: Job, metadata: {name: %s}, spec: {completions: %d, parallelism: %[2]d, template: {
		  metadata: {%s}, spec: {restartPolicy: Never, terminationGracePeriodSeconds: 1, containers: [{name: main, image: work}]}}}}`, name, pods, inGroup("nightly", 2)))
	}
	submit("first", 2)
	pair := r.podsOf("first", 2)
	r.awaitRunning(pair[0])
	r.awaitRunning(pair[1])
	r.kubelets.show(r.kubelets.last(pair[0]), corev1.PodSucceeded)
	adapter.Kill() // Its successor must learn of that from Kubernetes.
	r.Kubectl("delete", "pod", pair[1])
	r.awaitActive(r.startAdapter())
	last := r.podsOf("first", 1, pair...)[0]
	r.awaitRunning(last)
	r.kubelets.show(r.kubelets.last(last), corev1.PodSucceeded)
	r.awaitEmpty()

	submit("second", 1)
	r.expectUntouched(r.podsOf("second", 1)...)
}

func TestLentPodsDoNotWaitForPeersThatFailedForGoodOrWereCollected(t *testing.T) {
	r, adapter := newLentPool(t, 3)
	r.Apply(`{apiVersion: batch/v1, kind: Job, metadata: {name: trio}, spec: {completions: 3, parallelism: 3, completionMode: Indexed, backoffLimitPerIndex: 0,
	  podFailurePolicy: {rules: [{action: Ignore, onPodConditions: [{type: DisruptionTarget}]}]}, template: {metadata: {` + inGroup("trio", 3) + `},
	  spec: {restartPolicy: Never, terminationGracePeriodSeconds: 1, containers: [{name: main, image: work}]}}}}`)
	trio := r.podsOf("trio", 3)
	for _, name := range trio {
		r.awaitRunning(name)
	}
	r.kubelets.show(r.kubelets.last(trio[0]), corev1.PodSucceeded)
	r.kubelets.show(r.kubelets.last(trio[1]), corev1.PodFailed)
	r.Kubectl("delete", "pod", trio[0], trio[1])
	adapter.Kill() // Its successor never sees those two.
	kubetest.Must(t, r.API.Disrupt(t.Context(), "default", trio[2], r.kubelets.last(trio[2]).UID, container.End{Reason: container.ReclaimedCPU}))
	r.awaitActive(r.startAdapter())
	r.awaitRunning(r.podsOf("trio", 1, trio...)[0])
}

func TestLentPodsThatWaitOutlastARestoreOfTheLedgerButNotOfEtcdToo(t *testing.T) {
	r, _ := newLentPool(t, 1)
	backup := r.sublet.Backup()
	r.Apply(lentPod("running", large, "", "") + lentPod("waiting", large, "annotations: {"+runFor+": 0s},", ""))
	r.awaitRunning("running")
	for range 3 { // So that the snapshot's cursor is further on than the restored ledger's will be.
		r.passBy()
	}
	kubetest.Await(t, "the cursor to pass those ends", func() bool {
		var cluster, ends uint64
		_, _ = fmt.Sscanf(r.Kubectl("-n", "kube-node-lease", "get", "lease/sublet", "-o", `jsonpath={..sublet\.example/handled}`), "v1 %x %d", &cluster, &ends)
		return ends >= 3
	})
	snapshot := r.Snapshot()

	r.sublet.Restore(backup)
	if reason := r.awaitDisrupted("running"); reason != "NodeLost" {
		t.Errorf("the pod whose admission is forgotten was deleted as %s", reason)
	}
	r.AwaitValue("pod/waiting", phase, "Succeeded")
	r.awaitEmpty()

	r.Restore(snapshot) // The machines fail the test if it is admitted again.
	r.AwaitValue("pod/waiting", ".metadata.name", "")
}

func TestLentPodsDoNotWaitForAnotherJobOfTheirGroupThatIsComplete(t *testing.T) {
	r, adapter := newLentPool(t, 2)
	for _, name := range []string{"long", "short"} {
		r.Apply(fmt.Sprintf(`{apiVersion: batch/v1, kind: Job, metadata: {name: %s}, spec: {template: {
		  metadata: {%s}, spec: {restartPolicy: Never, terminationGracePeriodSeconds: 1, containers: [{name: main, image: work}]}}}}`, name, inGroup("both", 2)))
	}
	long, short := r.podsOf("long", 1)[0], r.podsOf("short", 1)[0]
	r.awaitRunning(long)
	r.awaitRunning(short)
	time.Sleep(time.Second) // A Job's times are whole seconds, and no real pod is so quick.
	r.kubelets.show(r.kubelets.last(short), corev1.PodSucceeded)
	r.AwaitValue("job/short", ".status.succeeded", "1")
	adapter.Kill() // Its successor never sees the two Jobs side by side.
	r.Kubectl("delete", "pod", long)
	r.awaitActive(r.startAdapter())
	r.awaitRunning(r.podsOf("long", 1, long)[0])
}

func TestLentPodsOfAnyControllerDoNotWaitForPeersThatWentBeforeATakeover(t *testing.T) {
	r, adapter := newLentPool(t, 1)
	r.Kubectl("create", "configmap", "workflow")
	meta := inGroup("steps", 2) + fmt.Sprintf("ownerReferences: [{apiVersion: v1, kind: ConfigMap, name: workflow, controller: true, uid: %s}],",
		r.Get("configmap/workflow", ".metadata.uid"))
	r.Apply(lentPod("done", "10Mi", meta, "") + lentPod("killed", "10Mi", meta, ""))
	r.awaitRunning("done")
	r.awaitRunning("killed")
	r.kubelets.show(r.kubelets.last("done"), corev1.PodSucceeded)
	r.clear()
	renewal := func() string {
		return r.Kubectl("-n", "kube-node-lease", "get", "lease/sublet", "-o", "jsonpath={.spec.renewTime}")
	}
	before := renewal()
	kubetest.Await(t, "a renewal of the Lease", func() bool { return renewal() != before })
	adapter.Kill()
	r.awaitActive(r.startAdapter())
	r.Apply(lentPod("replacement", "10Mi", meta, ""))
	r.awaitRunning("replacement")
}

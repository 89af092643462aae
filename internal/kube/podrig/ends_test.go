//go:build linux

package podrig

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"k8s.io/apimachinery/pkg/types"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/base/knownbug"
)

func TestEndsThatAreNotAPodsOwn(t *testing.T) {
	w := newWitness(Start(t, Options{Packaged: true}))
	const waits = "say up; until say finish; do sleep 1; done"
	w.Apply(job("warned", "", "containers: ["+w.container("main", 16, "trap 'exit 0' TERM; "+waits, "")+"]"))
	warned := w.hear("warned", "up", time.Time{}).pod
	w.Operate("drain", Node, "--within=25s")
	w.AwaitValue("pod/"+warned, ".metadata.name", "")
	if w.Get("job/warned", ".status.succeeded") != "" {
		t.Fatal("a pod that exited with 0 on its notice has completed its Job")
	}
	resumed := time.Now()
	w.Operate("uncordon", Node)

	// The Job's next pod and another exit while the runtime is down, which then has no code for them.
	w.Apply("{apiVersion: v1, kind: Pod, metadata: {name: again}, spec: {restartPolicy: OnFailure, containers: [" + w.container("main", 16, waits, "") + "]}}")
	lost := w.hear("warned", "up", resumed).pod
	w.hear("again", "up", resumed)
	w.AwaitValue("pod/again", ".status.phase", "Running")
	w.AwaitValue("pod/"+lost, ".status.phase", "Running")
	w.Guest("systemctl stop containerd")
	w.letFinish()
	w.Guest("while pgrep -f 'say [f]inish'; do sleep 0.5; done; systemctl start containerd kubelet")
	w.awaitEvent(lost, "NodeFault", "has no result")
	w.awaitComplete("warned")
	var rerun error
	if w.count("warned", "up") > 2 {
		rerun = errors.New("a Job replaced a pod that had succeeded")
	}
	knownbug.Shows(t, "runtime-loses-an-exit-code", "replaced a pod", rerun)
	w.Await("the other pod to end", func() bool { return w.Get("pod/again", phase) != "Running" })
	if starts := w.count("again", "up"); starts != 1 {
		t.Fatalf("a container that had succeeded ran %d times", starts)
	}
	w.awaitEvent("again", "NodeFault", "has no result")

	t.Log("a failure is still restarted")
	w.Apply("{apiVersion: v1, kind: Pod, metadata: {name: fails}, spec: {restartPolicy: OnFailure, containers: [" + w.container("main", 16, "say up; false", "") + "]}}")
	w.Await("its restart", func() bool { return w.count("fails", "up") > 1 })
	w.Kubectl("delete", "pod/fails", "--wait=false")

	succeedBeforeAnEviction(w)
	preemptWithNoAdapter(w)
}

func (w *witness) count(job, text string) int {
	return len(slices.DeleteFunc(slices.Clone(w.heard()), func(o word) bool { return !strings.HasPrefix(o.pod, job) || o.text != text }))
}

func succeedBeforeAnEviction(w *witness) {
	w.t.Log("a success stands, though the pod is evicted before its kubelet can report it")
	w.Apply(job("done", "", "containers: ["+w.container("main", 16, "say up; sleep 777; true", "")+"]"))
	pod := w.hear("done", "up", time.Time{}).pod
	w.AwaitValue("pod/"+pod, phase, "Running")
	uid, outage := w.Get("pod/"+pod, ".metadata.uid"), cut("", w.ToAPIServer, 0, 0)
	outage.begin()
	w.Guest("until pkill -fx 'sleep 777'; do sleep 0.5; done; while [ -d /sys/fs/cgroup/kubepods*/*/*" + strings.ReplaceAll(uid, "-", "?") + "* ]; do sleep 0.5; done")
	w.must(w.API.Disrupt(w.t.Context(), "default", pod, types.UID(uid), container.End{Reason: container.Drained}))
	outage.mend()
	if w.awaitComplete("done"); w.count("done", "up") != 1 {
		w.t.Error("its Job ran it again")
	}
}

func preemptWithNoAdapter(w *witness) {
	w.t.Log("a service preempts a pod that exits with 0, while no adapter is up")
	w.Apply(job("victim", "", "containers: ["+w.container("main", 16, "trap 'say warned; exit 0' TERM; say up; while :; do sleep 1; done", "")+"]"))
	w.AwaitValue("pod/"+w.hear("victim", "up", time.Time{}).pod, phase, "Running")
	w.Adapter.Kill()
	w.Apply(`{apiVersion: v1, kind: Pod, metadata: {name: checkout, labels: {sublet.example/lent: "false"}}, spec: {affinity: {podAntiAffinity:
	  {requiredDuringSchedulingIgnoredDuringExecution: [{topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: {job-name: victim}}}]}},
	  containers: [` + w.container("main", 16, "say up; sleep 86400", "") + "]}}")
	warned := w.hear("victim", "warned", time.Time{}).at
	w.t.Log("the service ran after", w.hear("checkout", "up", time.Time{}).at.Sub(warned).Round(time.Second))
	if w.expectNoFailure("victim"); w.Get("job/victim", ".status.succeeded") != "" {
		w.t.Error("the preempted pod has completed its Job")
	}
}

//go:build linux

package podrig

import (
	"slices"
	"strings"
	"testing"
	"time"

	"k8s.io/apimachinery/pkg/types"

	"sublet.example/sublet/container"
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

	t.Log("the Job's next pod and two others exit while the runtime is down")
	w.applyPod("again", "OnFailure", waits+"; echo last words")
	w.applyPod("seven", "Never", waits+"; exit 7")
	ends := map[string]string{w.hear("warned", "up", resumed).pod: "Succeeded 0", "again": "Succeeded 0", "seven": "Failed 7"}
	for pod := range ends {
		w.AwaitValue("pod/"+pod, phase, "Running")
	}
	w.Guest("systemctl stop containerd; for try in $(seq 60); do [ $(pgrep -fc '^sublet-placeholder') = 3 ] && break; sleep 0.5; done")
	w.letFinish()
	w.Guest("while pgrep -f 'say [f]inish'; do sleep 0.5; done; systemctl start containerd kubelet")
	for pod, want := range ends {
		w.Await(pod+" to end", func() bool { return w.Get("pod/"+pod, phase) != "Running" })
		if got := w.Get("pod/"+pod, phase+"} {..state.terminated.exitCode"); got != want {
			t.Fatalf("%s ended as %q, want %q", pod, got, want)
		}
	}
	if w.awaitComplete("warned"); w.count("warned", "up") != 2 || w.count("again", "up") != 1 {
		t.Fatal("work that had succeeded ran again")
	}
	if got := w.Kubectl("logs", "again"); !strings.Contains(got, "last words") {
		t.Errorf("the log lacks what was written meanwhile: %q", got)
	}
	w.Guest("while pgrep -f '^sublet-placeholder'; do sleep 0.5; done")
	exitWithNoRuntimeOrPlugin(w)

	t.Log("a failure is still restarted")
	w.applyPod("fails", "OnFailure", "say up; false")
	w.Await("its restart", func() bool { return w.count("fails", "up") > 1 })
	w.Kubectl("delete", "pod/fails", "--wait=false")

	succeedBeforeAnEviction(w)
	preemptWithNoAdapter(w)
}

func (w *witness) applyPod(name, policy, script string) {
	w.Apply("{apiVersion: v1, kind: Pod, metadata: {name: " + name + "}, spec: {restartPolicy: " + policy + ", containers: [" + w.container("main", 16, script, "") + "]}}")
}

func exitWithNoRuntimeOrPlugin(w *witness) {
	w.t.Log("a pod exits while the plugin is down too")
	w.applyPod("unseen", "OnFailure", "say up; sleep 666; true")
	w.AwaitValue("pod/unseen", phase, "Running")
	w.Guest(`systemctl stop sublet-nri containerd; until pkill -fx 'sleep 666'; do sleep 0.5; done
		while pgrep -f '^[^ ]*sh -c .*[s]ay up; sleep 66'; do sleep 0.5; done; systemctl start sublet-nri containerd kubelet`)
	w.Await("it to end", func() bool { return w.Get("pod/unseen", phase) != "Running" })
	if starts := w.count("unseen", "up"); starts != 1 {
		w.t.Fatalf("a container that had succeeded ran %d times", starts)
	}
	if w.Get("pod/unseen", phase) != "Succeeded" { // A runtime that reaps no shims would keep the code.
		w.awaitEvent("unseen", "NodeFault", "has no result")
	}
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

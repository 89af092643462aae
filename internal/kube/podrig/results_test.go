//go:build linux

package podrig

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// TestAPodsResultIsItsOwn has the agent and the plugin in their pod, and the kubelet's logs behind an absolute link.
func TestAPodsResultIsItsOwn(t *testing.T) {
	r := Start(t, Options{})
	r.Guest("mkdir /data; mv /var/log/pods /data/logs; ln -s /data/logs /var/log/pods")
	for _, step := range []struct {
		name string
		run  func(*witness)
	}{
		{"pods of every shape exit while the runtime is down", exitWithNoRuntime},
		{"the node kills for each limit on disk", passEachDiskLimit},
		{"a finished pod waits for its sidecar's hook", outlastPreStop},
	} {
		t.Run(step.name, func(t *testing.T) { step.run(newWitness(r.In(t))) })
	}
}

// applyKept makes a pod that can still be read after its deletion.
func (w *witness) applyKept(name, spec string, args ...any) {
	w.Apply(fmt.Sprintf("{apiVersion: v1, kind: Pod, metadata: {name: %s, finalizers: [test/keep]}, spec: {dnsPolicy: Default, %s}}", name, fmt.Sprintf(spec, args...)))
}

// awaitEnd returns a pod's last phase and its containers' codes, and a time if it was deleted.
func (w *witness) awaitEnd(pod string) (end string) {
	w.Await(pod+" to end", func() bool {
		end = w.Get("pod/"+pod, phase+"} {.status.containerStatuses[*].state.terminated.exitCode}{.metadata.deletionTimestamp")
		return strings.HasPrefix(end, "Succeeded") || strings.HasPrefix(end, "Failed")
	})
	return end
}

func exitWithNoRuntime(w *witness) {
	waits := func(name, then, more string) string {
		return w.container(name, 16, "say up; until say finish; do sleep 2; done; "+then, more)
	}
	const data = "volumeMounts: [{name: data, mountPath: /data}]"
	w.applyKept("sharing", "restartPolicy: Never, shareProcessNamespace: true, containers: [%s]", waits("main", "echo last words", ""))
	w.applyKept("preparing", "restartPolicy: Never, initContainers: [%s], containers: [%s]", waits("init", "true", ""), w.container("main", 16, "true", ""))
	w.applyKept("flaky", "restartPolicy: OnFailure, volumes: [{name: data, emptyDir: {}}], containers: [%s]", waits("main", "mkdir /data/once && exit 3; true", data))
	w.applyKept("escorted", "restartPolicy: Never, initContainers: [%s], containers: [%s]", waits("sidecar", "true", "restartPolicy: Always"), waits("main", "exit 7", ""))
	w.Await("each container to show as running", func() bool {
		return len(strings.Fields(w.Kubectl("get", "pods", "-o", "jsonpath={..state.running.startedAt}"))) == 5
	})
	w.Guest("systemctl stop containerd; for try in $(seq 60); do [ $(pgrep -fc '^sublet-placeholder') = 5 ] && break; sleep 0.5; done")
	w.letFinish()
	w.Guest("while pgrep -f 'say [f]inish'; do sleep 0.5; done; sleep 10; systemctl start containerd kubelet") // The shims have seen the exits by then.
	for pod, want := range map[string]string{"sharing": "Succeeded 0", "preparing": "Succeeded 0", "flaky": "Succeeded 0", "escorted": "Failed 7"} {
		if got := w.awaitEnd(pod); got != want {
			w.t.Errorf("%s ended as %q, want %q", pod, got, want)
		}
	}
	if got := fmt.Sprint(w.count("sharing", "up"), w.count("preparing", "up"), w.count("flaky", "up")); got != "1 1 2" {
		w.t.Errorf("the runs were %s, want 1 1 2", got)
	}
	if got, _ := w.Try("", "logs", "sharing"); !strings.Contains(got, "last words") { // An error shows in the text.
		w.t.Errorf("the log lacks what was written meanwhile: %q", got)
	}
	w.Guest("while pgrep -f '^sublet-placeholder'; do sleep 0.5; done")
	w.awaitNoPodGroups()
}

// passEachDiskLimit has the kubelet's events refused, as if they were lost.
func passEachDiskLimit(w *witness) {
	w.Apply(`{apiVersion: admissionregistration.k8s.io/v1, kind: ValidatingAdmissionPolicy, metadata: {name: lose}, spec: {validations: [{expression: "object.reason != 'Evicted'"}],
	  matchConstraints: {resourceRules: [{apiGroups: [""], apiVersions: [v1], resources: [events], operations: [CREATE]}]}}}`)
	w.Apply("{apiVersion: admissionregistration.k8s.io/v1, kind: ValidatingAdmissionPolicyBinding, metadata: {name: lose}, spec: {policyName: lose, validationActions: [Deny]}}")
	fills := func(script, limits string) string {
		return withLimits(w.container("main", 32, "trap 'exit 0' TERM; echo last words; "+script, "volumeMounts: [{name: data, mountPath: /data}]"), limits)
	}
	const spec, stays = "restartPolicy: Never, volumes: [{name: data, emptyDir: {%s}}], containers: [%s]", "; sleep 86400 & wait"
	w.applyKept("root", spec, "", fills("fallocate -l 9000000 /tmp/file"+stays, "ephemeral-storage: 4Mi"))
	w.applyKept("logs", spec, "", fills("seq 20000"+stays, "ephemeral-storage: 256Ki"))
	w.applyKept("volume", spec, "sizeLimit: 4Mi", fills("fallocate -l 9000000 /data/file"+stays, ""))
	w.applyKept("within", spec, "sizeLimit: 4Mi", fills("fallocate -l 3000000 /data/file; fallocate -l 3000000 /tmp/file; sleep 20", "ephemeral-storage: 7Mi"))
	for pod, why := range map[string]string{"root": "container main has", "logs": "container main has", "volume": "volume data has"} {
		if got := w.awaitEnd(pod); !strings.HasPrefix(got, "Failed") {
			w.t.Fatalf("%s passed its limit, and ended as %q", pod, got)
		}
		w.awaitEvent(pod, "OverDisk", why)
	}
	if got := w.awaitEnd("within"); got != "Succeeded 0" {
		w.t.Errorf("a pod that kept within its limits ended as %q", got)
	}
	if output := w.Operate("logs", w.idOf("root")); !strings.Contains(output, "last words") {
		w.t.Errorf("a killed pod's last output is %q", output)
	}
}

func outlastPreStop(w *witness) {
	w.Apply(job("done", "", fmt.Sprintf("dnsPolicy: Default, terminationGracePeriodSeconds: 120, initContainers: [%s], containers: [%s]",
		w.container("sidecar", 16, "sleep 86400", "restartPolicy: Always, lifecycle: {preStop: {sleep: {seconds: 80}}}"), w.container("main", 16, "say up; sleep 5", ""))))
	pod := w.hear("done", "up", time.Time{}).pod
	w.AwaitValue("pod/"+pod, ".status.containerStatuses[0].state.terminated.exitCode", "0")
	w.Operate("drain", Node, "--within=0s")
	w.Await("its end, or its deletion", func() bool { return w.Get("pod/"+pod, phase+"}{.metadata.deletionTimestamp") != "Running" })
	if got := w.Get("pod/"+pod, phase+"}{.metadata.deletionTimestamp"); got != "Succeeded" {
		w.t.Fatalf("it shows %q", got)
	}
	w.awaitComplete("done")
}

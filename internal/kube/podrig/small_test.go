//go:build linux

package podrig

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"sublet.example/sublet/internal/kube/lentpod"
)

// TestSmall has the chart's DaemonSet, and the systemd cgroup driver.
func TestSmall(t *testing.T) {
	r := Start(t, Options{})
	w, checkout := newWitness(r), startService(r, "checkout", 500, 2600)
	for _, step := range []struct {
		name string
		run  func()
	}{
		{"a Job outlasts a surge", func() { outlastSurge(w, checkout) }},
		{"a success outlasts a drain while the kubelet and the runtime are down", func() { drainUnheard(newWitness(r)) }},
		{"no lent container starts while the plugin is frozen", func() { freezePlugin(w) }},
		{"the keeper outlives the agent's pod", func() { removeDaemonSet(w) }},
	} {
		began := time.Now()
		step.run()
		t.Logf("%s: %v", step.name, time.Since(began).Round(time.Second))
	}
	checkout.expectUnharmed()
}

// outlastSurge has a pod with an init container, a sidecar, an address and a volume in memory.
func outlastSurge(w *witness, checkout *service) {
	const data = "volumeMounts: [{name: data, mountPath: /data}]"
	w.Apply(job("big", "", fmt.Sprintf("terminationGracePeriodSeconds: 1, volumes: [{name: data, emptyDir: {medium: Memory}}], initContainers: [%s, %s], containers: [%s]",
		w.container("init", 16, "echo $SUBLET_THREADS >/data/index.html", data),
		w.container("sidecar", 16, "exec httpd -f -h /data", "restartPolicy: Always, "+data),
		w.container("main", 1200, "dd if=/dev/zero of=/data/blocks bs=1M count=200; "+hold(900, "echo last words; say full")+
			" & until say finish; do sleep 1; done", data))))
	full := w.hear("big", "full", time.Time{})
	if page := w.host("busybox", "wget", "-qO-", full.url("80")); page != "1" {
		w.t.Errorf("its sidecar serves %q", page)
	}
	if score := w.Kubectl("exec", full.pod, "-c", "main", "--", "cat", "/proc/1/oom_score_adj"); score != "1000" {
		w.t.Errorf("its OOM score is %s", score)
	}
	if groups := w.Guest("for pid in $(pgrep -x 'dd|httpd'); do cut -d/ -f2 /proc/$pid/cgroup; done"); !regexp.MustCompile(`^((lent.slice|sublet)\n?){2,}$`).MatchString(groups) {
		w.t.Errorf("its processes are in %q", groups)
	}
	if status := w.Guest("sublet agent status"); strings.Contains(status, "service default/") || !strings.Contains(status, "service kube-public/checkout") {
		w.t.Errorf("the agent mistakes the services:\n%s", status)
	}
	id := w.idOf(full.pod)

	checkout.surge()
	w.awaitEvent(full.pod, "ReclaimedMemory", "")
	w.AwaitValue("pod/"+full.pod, ".metadata.name", "")
	if output := w.Operate("logs", id); !strings.Contains(output, "last words") {
		w.t.Errorf("its last output is %q", output)
	}
	checkout.calm()
	w.letFinish()
	w.awaitComplete("big")
	w.awaitNoPodGroups()
}

func drainUnheard(w *witness) {
	throughAnOutage(w, "small", "kubelet containerd", finishers[:1], func() {
		w.finish()
		w.Operate("drain", Node, "--wait", "--within=0s")
		w.Operate("uncordon", Node)
	})
}

// restarter runs a pod whose container has the process nc, and is restarted if that dies. With the cluster's DNS, which the
// guest lacks, warnings of that would use up the pod's allowance of events.
func restarter(w *witness, name string) {
	w.Apply(fmt.Sprintf("{apiVersion: v1, kind: Pod, metadata: {name: %s}, spec: {dnsPolicy: Default, terminationGracePeriodSeconds: 1, containers: [%s]}}",
		name, w.container("main", 16, "say up; exec nc -l -p 80", "")))
	w.hear(name, "up", time.Time{})
	w.Guest("until pgrep -fx 'nc -l -p 80'; do sleep 0.5; done")
}

func freezePlugin(w *witness) {
	restarter(w, "restarts")
	before := len(w.heard())
	w.Guest("kill -STOP $(pidof sublet-nri); kill -9 $(pgrep -fx 'nc -l -p 80')")
	w.awaitEvent("restarts", "Failed", lentpod.LatchPath)
	startService(w.Rig, "search", 100, 64)
	if since := w.heard()[before:]; len(since) > 0 {
		w.t.Errorf("a container started past a frozen plugin: %+v", since)
	}
	thawed := time.Now()
	w.Guest("kill -CONT $(pidof sublet-nri)")
	w.hear("restarts", "up", thawed)
}

func removeDaemonSet(w *witness) {
	w.Guest("until pgrep -fx 'nc -l -p 80'; do sleep 0.5; done")
	w.Adapter.Kill() // Or it would delete the pod once the node was lost.
	w.Guest("kill -STOP $(pidof sublet-agent)")
	w.Kubectl("-n", "sublet", "delete", "daemonset", "sublet-agent", "--cascade=orphan")
	w.Kubectl("-n", "sublet", "delete", "pods", "--all", "--grace-period=1")
	w.Guest("while pgrep -fx 'nc -l -p 80'; do sleep 0.5; done")
	w.Await("the agent to be gone, and the keeper to be left in its own cgroup", func() bool {
		left := w.Guest("pgrep -l sublet; for pid in $(" + keeper + "); do cat /proc/$pid/cgroup || true; done")
		return !strings.Contains(left, "agent") && strings.Contains(left+"\n", "/lent.slice-keeper\n")
	})
}

func (r *Rig) awaitNoPodGroups() {
	r.Await("the pods' cgroups to be removed", func() bool {
		return r.Guest("shopt -s nullglob; echo /sys/fs/cgroup/{lent.slice,sublet}*/*pod*_*") == ""
	})
}

// idOf returns that of a bound pod's admission.
func (r *Rig) idOf(pod string) string {
	return r.Get("pod/"+pod, ".metadata.annotations."+strings.ReplaceAll(lentpod.ContainerAnnotation, ".", `\.`))
}

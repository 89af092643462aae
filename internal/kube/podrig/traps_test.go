//go:build linux

package podrig

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"k8s.io/apimachinery/pkg/api/resource"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/knownbug"
	"sublet.example/sublet/internal/kube/lentpod"
)

// TestWhereALentPodMightDiffer covers what the kubelet and systemd do to a pod whose containers are in batch's cgroup.
func TestWhereALentPodMightDiffer(t *testing.T) {
	r := Start(t, Options{Packaged: true})
	for _, step := range []struct {
		name string
		run  func(*witness)
	}{
		{"a reload of systemd kills nothing, and batch's limits come back", outlastReload},
		{"a container sees its own limits, and the kubelet its use", seeOwnFigures},
		{"fallocate does not get around a limit on ephemeral storage", passDiskLimit},
		{"a pod is replaced if only its second container missed the plugin", missPluginHalfway},
		{"a service's pull does not wait for a lent pod's", stallPull},
		{"a pod that its kubelet evicts has not succeeded", exitOnEviction},
		{"a pod that exits with 0 on its notice has not succeeded", exitOnNotice},
	} {
		t.Run(step.name, func(t *testing.T) { step.run(newWitness(r.In(t))) })
	}
}

func (w *witness) runOnce(name, metadata, container string) {
	w.Apply(fmt.Sprintf("{apiVersion: v1, kind: Pod, metadata: {name: %s, %s}, spec: {dnsPolicy: Default, restartPolicy: Never, containers: [%s]}}",
		name, metadata, container))
	w.hear(name, "up", time.Time{})
}

func withLimits(container, limits string) string {
	return strings.Replace(container, "resources: {", "resources: {limits: {"+limits+"}, ", 1)
}

// outlastReload raises a container's limit as far as sweeps may, and has it use that.
func outlastReload(w *witness) {
	const limit, holes = 256 * grant.MiB, 8 * grant.MiB
	w.runOnce("full", "", w.container("main", int(limit/grant.MiB), "say up; nc -l -p 83; "+hold(int(limit/grant.MiB)+2, "say full"), ""))
	group := "/sys/fs/cgroup" + w.Guest("until pid=$(pgrep -fx 'nc -l -p 83'); do sleep 1; done; cut -d: -f3 /proc/$pid/cgroup")
	if got, want := w.Guest("cat "+group+"/{.,..}/memory.max"), fmt.Sprintf("%d\n%d", limit, limit+lentpod.Overhead); got != want {
		w.t.Errorf("the container and the pod began with the limits %q, want %q", got, want)
	}
	w.Guest(fmt.Sprintf("echo %d >%s/memory.max; kill $(pgrep -fx 'nc -l -p 83')", limit+holes, group))
	w.hear("full", "full", time.Time{})

	w.Guest("echo 12345 >" + group + "/pids.max; systemctl daemon-reload")
	w.Await("systemd to have written the container's limits again", func() bool { return w.Guest("cat "+group+"/pids.max || true") != "12345" })
	w.Await("the agent to put batch's limits back", func() bool {
		limits := w.Guest("cat /sys/fs/cgroup/lent.slice/{cpu.idle,memory.max,pids.max}")
		return strings.HasPrefix(limits, "1\n") && !strings.Contains(limits, "max")
	})
	if kills := w.Guest("grep oom_kill /proc/vmstat"); kills != "oom_kill 0" {
		w.t.Errorf("the kernel says %q", kills)
	}
}

// seeOwnFigures reads the files by which a JVM sizes its heap and its pools.
func seeOwnFigures(w *witness) {
	w.runOnce("measured", "", withLimits(w.container("main", 128, hold(100, "say up"), ""), "cpu: 2"))
	if got := w.Kubectl("exec", "measured", "--", "cat", "/sys/fs/cgroup/memory.max", "/sys/fs/cgroup/cpu.max"); got != "134217728\n200000 100000" {
		w.t.Errorf("it sees the limits %q", got)
	}
	w.Await("the kubelet's figure for the container", func() bool {
		var summary struct {
			Pods []struct {
				PodRef     struct{ Name string }
				Containers []struct {
					Memory struct{ WorkingSetBytes int64 }
				}
			}
		}
		w.must(json.Unmarshal([]byte(w.Kubectl("get", "--raw", "/api/v1/nodes/"+Node+"/proxy/stats/summary")), &summary))
		for _, pod := range summary.Pods {
			if pod.PodRef.Name == "measured" && len(pod.Containers) == 1 {
				used := grant.Bytes(pod.Containers[0].Memory.WorkingSetBytes)
				return used >= 100*grant.MiB && used <= 128*grant.MiB
			}
		}
		return false
	})
}

func passDiskLimit(w *witness) {
	w.runOnce("hoarder", "finalizers: [test/keep],", withLimits(w.container("main", 32, "fallocate -l 209715200 /tmp/file && say up; sleep 86400", ""), "ephemeral-storage: 50Mi"))
	w.awaitEvent("hoarder", "OverDisk", "over its limit of 50Mi")
	w.Await("its room to be free", func() bool { return !strings.Contains(w.Guest("ls /run/sublet/*/pods"), w.idOf("hoarder")) })
}

// missPluginHalfway has a hook hold the kubelet up between two containers.
func missPluginHalfway(w *witness) {
	w.Apply(job("halves", "", fmt.Sprintf("dnsPolicy: Default, terminationGracePeriodSeconds: 1, containers: [%s, %s]",
		w.container("wait", 16, "until say finish; do sleep 1; done; touch /go; until [ -e /dev/shm/done ]; do sleep 1; done",
			"lifecycle: {postStart: {exec: {command: [sh, -c, 'until [ -e /go ]; do sleep 1; done']}}}"),
		w.container("main", 16, "touch /dev/shm/done", ""))))
	first := w.hear("halves", "finish", time.Time{}).pod
	w.signal("STOP", "sublet-nri")()
	w.letFinish()
	w.awaitEvent(first, "Failed", lentpod.LatchPath)
	w.signal("CONT", "sublet-nri")()
	w.awaitEvent(first, "NodeFault", "container main")
	w.awaitComplete("halves")
}

func stallPull(w *witness) {
	var pulling atomic.Bool
	stalled, release := context.WithCancel(w.t.Context())
	slow := httptest.NewServer(http.HandlerFunc(func(reply http.ResponseWriter, _ *http.Request) {
		pulling.Store(true)
		<-stalled.Done()
		reply.WriteHeader(http.StatusNotFound)
	}))
	defer slow.Close()
	defer release()
	w.images.Store("slow", slow.Listener.Addr().String())
	w.Kubectl("run", "puller", "--image=images.test/slow:1")
	w.Await("the lent pod's pull", pulling.Load)
	w.Kubectl("run", "search", "--image", w.AddImage("search", []string{"sleep", "inf"}, w.Base), "--labels", lentpod.Label+"=false")
	w.awaitEvent("search", "Pulling", "")
	time.Sleep(15 * time.Second) // The node has its one layer already.
	var broken error
	if w.Kubectl("get", "events", "--field-selector=involvedObject.name=search,reason=Pulled", "-o", "name") == "" {
		broken = errors.New("the service's pull waits in line")
	}
	release()
	w.awaitEvent("search", "Pulled", "")
	w.Kubectl("delete", "pod/puller", "pod/search", "--grace-period=1")
	knownbug.Shows(w.t, "pulls-run-outside-batch", "waits in line", broken)
}

func exitOnEviction(w *witness) {
	const quits = "trap 'exit 0' TERM; say up; fallocate -l 9000000 /tmp/file; sleep 86400 & wait"
	all := resource.MustParse(w.Get("node/"+Node, ".status.allocatable.ephemeral-storage"))
	most := fmt.Sprint("ephemeral-storage: ", all.Value()*6/10)
	w.runOnce("displaced", "", withLimits(w.container("main", 32, quits, ""), most))
	w.runOnce("overfull", "finalizers: [test/keep],", withLimits(w.container("main", 32, quits, ""), "ephemeral-storage: 4Mi"))
	w.Apply(`{apiVersion: v1, kind: Pod, metadata: {name: critical, labels: {sublet.example/lent: "false"}}, spec: {nodeName: ` + Node +
		", priorityClassName: system-node-critical, containers: [" + withLimits(w.container("main", 16, "sleep 86400", ""), most) + "]}}")
	endOf := func(name string) (end string) {
		w.Await(name+" to end", func() bool { end = w.Get("pod/"+name, phase); return end == "Failed" || end == "Succeeded" })
		return end
	}
	if endOf("displaced") != "Failed" {
		w.t.Error("a pod that its kubelet preempted has succeeded")
	}
	if endOf("overfull") != "Failed" {
		w.t.Error("a pod that passed its limit on disk has succeeded")
	}
}

func exitOnNotice(w *witness) {
	w.runOnce("quitter", "finalizers: [test/keep]", w.container("main", 32, "trap 'exit 0' TERM; say up; sleep 86400 & wait", ""))
	w.Operate("drain", Node, "--within=45s")
	w.AwaitValue("pod/quitter", phase+`} {.status.conditions[?(@.type=="DisruptionTarget")].reason`, "Failed Drained")
}

//go:build linux

package podrig

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"sigs.k8s.io/yaml"

	"sublet.example/sublet/internal/kube/lentpod"
	"sublet.example/sublet/internal/lab/audit/record"
	"sublet.example/sublet/internal/lab/audit/site"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

// The audit's kinds of pod, by how their names begin.
const (
	spinner  = "spinner"  // Of a ReplicaSet, so the kubelet tries to restart it after a kill.
	holder   = "holder"   // Of a Job that fails at the first end which is not a disruption.
	short    = "short"    // It exits after a few seconds, half of the time with an error.
	intruder = "intruder" // The audit binds it.
)

// The spinner and the holders stay until they are killed. Together they have more CPU and memory than the service leaves in a surge.
const (
	holders                = 2
	stayerMiB, serviceMiB  = 450, 2900
	shortAtOnce, shortsMiB = 3, 64
)

// audit is a rig under load, with a service, and a recorder.
type audit struct {
	*recorder
	image     string
	jobs      []bool // Whether each holder's Job is still active.
	intruders int
	stopLoad  func()
}

func startAudit(r *Rig) *audit {
	a := &audit{recorder: startRecorder(r)}
	a.image = r.AddImage("audit", nil, linuxtest.Layer(r.t,
		linuxtest.Entry{Name: "bin/audit-service", Content: r.read(r.programs, "audit"), Mode: 0o755},
		linuxtest.Entry{Name: "bin/" + site.PodProgram, Link: "audit-service"}))
	r.Guest(`for unit in sublet-agent sublet-nri kubelet containerd; do mkdir -p /etc/systemd/system/$unit.service.d
		printf '[Service]\nExecStartPre=sh -c "while [ -e /run/down-%s ]; do sleep 0.5; done"\n' $unit >/etc/systemd/system/$unit.service.d/down.conf
		done; systemctl daemon-reload`)
	a.startService()
	r.Apply(fmt.Sprintf(`{apiVersion: apps/v1, kind: ReplicaSet, metadata: {name: %s}, spec: {selector: {matchLabels: {app: spinner}},
	  template: {metadata: {labels: {app: spinner}}, spec: {%s}}}}`, spinner, a.podSpec(record.Task{Runs: time.Hour, Spins: true}, stayerMiB, idOfAdmission)))
	ctx, cancel := context.WithCancel(r.t.Context())
	var running sync.WaitGroup
	running.Go(func() { a.keepLoaded(ctx) })
	a.stopLoad = func() { cancel(); running.Wait() }
	r.t.Cleanup(a.stopLoad)
	a.awaitLoad()
	r.Guest("sync") // Or a power cut would leave containerd with half an image.
	return a
}

func (a *audit) startService() {
	kib, err := strconv.ParseInt(strings.Fields(a.Guest("grep MemTotal /proc/meminfo"))[1], 10, 64)
	a.must(err)
	line := record.Service{Node: Node, Capacity: record.Size{CPU: int64(a.CPUs) * 1000, Memory: kib << 10}}
	line.Request = record.Size{CPU: line.Capacity.CPU * 8 / 10, Memory: serviceMiB << 20}
	a.Apply(fmt.Sprintf(`{apiVersion: v1, kind: Pod, metadata: {name: checkout, namespace: kube-public}, spec: {dnsPolicy: Default,
	  containers: [{name: main, image: %q, command: [audit-service, service, %q, %q, "0", 0s, --suite=pods], resources: {requests: {cpu: %dm, memory: %d}}}]}}`,
		a.image, a.remote, asJSON(line), line.Request.CPU, line.Request.Memory))
}

func asJSON(plain any) string {
	text, _ := json.Marshal(plain) // It has only plain fields.
	return string(text)
}

// The fields from which a pod may take the id under which it writes its life down.
const idOfAdmission, idOfIntruder = "metadata.annotations['" + lentpod.ContainerAnnotation + "']", "metadata.name"

func (a *audit) podSpec(task record.Task, mib int64, idField string) string {
	const program = 16 << 20
	task.Request = record.Size{CPU: 100, Memory: mib<<20 - program}
	if mib == stayerMiB {
		task.Request.CPU = 550
	}
	return fmt.Sprintf(`dnsPolicy: Default, terminationGracePeriodSeconds: 1, automountServiceAccountToken: false,
	  containers: [{name: main, image: %q, command: [%s, container, %q, %q], resources: {requests: {cpu: %dm, memory: %dMi}},
	    env: [{name: SUBLET_NODE_NAME, value: %s}, {name: SUBLET_CONTAINER, valueFrom: {fieldRef: {fieldPath: %q}}}]}]`,
		a.image, site.PodProgram, a.remote, asJSON(task), task.Request.CPU, mib, Node, idField)
}

func (a *audit) create(ctx context.Context, metadata, spec string) (*corev1.Pod, error) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	var pod corev1.Pod
	if err := yaml.UnmarshalStrict(fmt.Appendf(nil, "{metadata: {%s}, spec: {%s}}", metadata, spec), &pod); err != nil {
		return nil, err
	}
	return a.API.Pods("default").Create(ctx, &pod, metav1.CreateOptions{})
}

func unfinished(p record.Pod) bool { return !p.Gone && p.Phase != "Succeeded" && p.Phase != "Failed" }
func running(p record.Pod) bool    { return p.Phase == "Running" && !p.Deleted && !p.Gone }

func (a *audit) count(kind string, is func(record.Pod) bool) int {
	return len(slices.DeleteFunc(a.pods.all(), func(p record.Pod) bool { return !strings.HasPrefix(p.Name, kind) || !is(p) }))
}

// keepLoaded makes short pods through every fault, and so goes on after an error.
func (a *audit) keepLoaded(ctx context.Context) {
	for i := 0; ctx.Err() == nil; time.Sleep(time.Second) {
		if a.count(short, unfinished) >= shortAtOnce {
			continue
		}
		i++
		task := record.Task{ID: short + strconv.Itoa(i), Runs: time.Duration(1+i%5) * time.Second, Code: i % 2 * 7}
		policy := []string{"OnFailure", "Never"}[i%2] // Neither restarts after its own exit.
		_, _ = a.create(ctx, "name: "+task.ID, "restartPolicy: "+policy+", "+a.podSpec(task, shortsMiB, idOfAdmission))
	}
}

// topUpHolders gives each Job up after its second pod, since a Job backs off for longer after each kill.
func (a *audit) topUpHolders() {
	active := 0
	for i := 0; active < holders; i++ {
		name := holder + strconv.Itoa(i)
		switch ended := a.count(name+"-", func(p record.Pod) bool { return !unfinished(p) }); {
		case i == len(a.jobs):
			a.jobs = append(a.jobs, true)
			a.Apply(job(name, "", a.podSpec(record.Task{ID: name, Runs: time.Hour}, stayerMiB, idOfAdmission)))
		case ended >= 2 && a.jobs[i] && a.count(name+"-", unfinished) == 0:
			a.jobs[i] = false
			a.expectNoFailure(name)
			a.Kubectl("patch", "job/"+name, "-p", `{"spec": {"suspend": true}}`)
		}
		if a.jobs[i] {
			active++
		}
	}
}

// awaitLoad returns once a new short pod has exited, and the service and all that stay are running.
func (a *audit) awaitLoad() {
	before := a.pods.all()
	a.Await("a new pod to exit", func() bool {
		a.topUpHolders()
		return a.count(short, func(p record.Pod) bool {
			return p.Exit != nil && p.Disrupted == "" && !slices.ContainsFunc(before, func(old record.Pod) bool { return old.UID == p.UID && old.Node != "" })
		}) > 0
	})
	a.awaitStayers()
}

func (a *audit) awaitStayers() {
	a.Await("the service and the pods that stay to run", func() bool {
		a.topUpHolders()
		if a.count(holder, running)+a.count(spinner, running) < holders+1 {
			return false
		}
		_, err := a.TryGuest("pidof audit-service")
		return err == nil
	})
}

func (a *audit) surge() { a.Guest("kill -USR1 $(pidof audit-service)") }

// bindIntruder makes a pod that no node suits, and binds it all the same: a kubelet does not look at affinity for other pods.
// It returns once the kubelet has tried to start it. The adapter is cut off meanwhile, or it would delete the pod first.
func (a *audit) bindIntruder(labels string) {
	a.intruders++
	name := intruder + strconv.Itoa(a.intruders)
	pod, err := a.create(a.t.Context(), fmt.Sprintf("name: %s, labels: {%s}", name, labels), `affinity: {podAffinity: {requiredDuringSchedulingIgnoredDuringExecution:
	  [{topologyKey: none, labelSelector: {matchLabels: {app: none}}}]}}, `+a.podSpec(record.Task{ID: name, Runs: time.Hour}, shortsMiB, idOfIntruder))
	a.must(err)
	a.Kubectl("patch", "pod/"+name, "-p", `{"spec": {"schedulingGates": null}}`)
	a.strike(cutOff(record.APIServer, &a.adapterToAPIServer), 0, func() {
		a.must(a.API.Bind(a.t.Context(), &corev1.Pod{ObjectMeta: metav1.ObjectMeta{Namespace: pod.Namespace, Name: name, UID: pod.UID}}, Node, nil))
		a.Await("the kubelet to try "+name, func() bool {
			reasons := strings.Fields(a.Kubectl("get", "events", "--field-selector=involvedObject.name="+name, "-o", "jsonpath={..reason}"))
			return slices.Contains(reasons, "Failed") || slices.Contains(reasons, "Started")
		})
	})
}

func (a *audit) intrude() { a.bindIntruder("") }

// finish lets the short pods end, and then deletes the rest. What is still not right after the wait is for the judge to name.
func (a *audit) finish() {
	a.stopLoad()
	for began := time.Now(); time.Since(began) < 3*time.Minute; time.Sleep(time.Second) {
		a.awaitStayers()
		if a.count("", unfinished) == a.count(holder, running)+a.count(spinner, running) {
			break
		}
	}
	for i := range a.jobs {
		a.expectNoFailure(holder + strconv.Itoa(i))
	}
	a.log.Add(record.Event{Phase: new(record.Settled)})
	a.Kubectl("delete", "jobs,replicasets", "--all")
	a.Kubectl("delete", "pods", "--field-selector=status.phase=Running", "--wait=false")
	a.Await("every pod to end", func() bool { return a.count(holder, unfinished)+a.count(spinner, unfinished) == 0 })
	a.awaitNoPodGroups()
	a.Await("the last ends to be recorded", func() bool {
		events, err := a.log.Replay()
		a.must(err)
		ended := map[string]bool{"": true}
		for _, e := range events {
			for i := 0; e.Ends != nil && i < len(e.Ends.Records); i++ {
				ended[e.Ends.Records[i].ID] = true
			}
		}
		return a.count("", func(p record.Pod) bool { return !ended[p.ID] }) == 0
	})
	a.log.Add(record.Event{Phase: new(record.Finished)})
}

//go:build linux

package kube_test

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	corev1 "k8s.io/api/core/v1"
	certutil "k8s.io/client-go/util/cert"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/kube/kubeapi"
	"sublet.example/sublet/internal/kube/kubetest"
	"sublet.example/sublet/internal/kube/lentpod"
	"sublet.example/sublet/internal/pki"
)

// large is a pod of which a node holds one.
const large = "200Mi"

func (r *lentRig) runAll(tests []lentTest) {
	for _, test := range tests {
		r.t.Run(test.name, func(t *testing.T) {
			sub := r.in(t)
			defer sub.clear()
			test.run(sub)
		})
	}
}

type lentTest struct {
	name string
	run  func(*lentRig)
}

func TestLentPodsArePlaced(t *testing.T) {
	r, _ := newLentPool(t, 3)
	r.runAll([]lentTest{
		{"those that wait cost no writes, and go by priority", (*lentRig).waitByPriority},
		{"selectors and taints hold, behind the gate", (*lentRig).selectorsAndTaints},
		{"anti-affinity holds", (*lentRig).antiAffinity},
		{"a volume's node holds, even while it is full", (*lentRig).localVolume},
		{"half of a node's slots are left to services", (*lentRig).slots},
		{"another's gate is waited for", (*lentRig).othersGate},
		{"a team's quota holds", (*lentRig).teamQuota},
		{"a group starts together, and two don't wait for each other", (*lentRig).groups},
	})
}

func (r *lentRig) fill() {
	for i := range r.nodes {
		r.Apply(lentPod(fmt.Sprint("filler-", i), large, "", fmt.Sprintf("nodeSelector: {%s: %s},", corev1.LabelHostname, r.nodes[i])))
	}
	for i := range r.nodes {
		r.AwaitValue(fmt.Sprint("pod/filler-", i), phase, "Running")
	}
}

func (r *lentRig) waitByPriority() {
	r.Kubectl("create", "priorityclass", "urgent", "--value=10")
	r.fill()
	r.Apply(lentPod("older", large, "", "") + lentPod("newer", large, "", "") + lentPod("urgent", large, "", "priorityClassName: urgent,"))
	for i, rest := 0, []string{"urgent", "older", "newer"}; len(rest) > 0; i, rest = i+1, rest[1:] {
		r.expectUntouched(rest...)
		r.Kubectl("delete", fmt.Sprint("pod/filler-", i))
		if node := r.awaitRunning(rest[0]); node != r.nodes[i] {
			r.t.Errorf("%s went to %s, but the room was on %s", rest[0], node, r.nodes[i])
		}
	}
}

func (r *lentRig) selectorsAndTaints() {
	r.Kubectl("taint", "node", r.nodes[1], "reserved:NoSchedule")
	r.Apply(lentPod("picky", "10Mi", "", "nodeSelector: {disk: fast},") + lentPod("tolerant", "10Mi", "", "nodeSelector: {disk: fast}, tolerations: [{key: reserved}],"))
	r.expectUntouched("picky", "tolerant")
	r.Kubectl("label", "node", r.nodes[1], "disk=fast")
	tolerant := r.awaitRunning("tolerant")
	r.expectUntouched("picky")
	r.Kubectl("taint", "node", r.nodes[1], "reserved-")
	if picky := r.awaitRunning("picky"); picky != r.nodes[1] || tolerant != r.nodes[1] {
		r.t.Errorf("they went to %s and %s, and not to %s", picky, tolerant, r.nodes[1])
	}
}

const apart = "affinity: {podAntiAffinity: {requiredDuringSchedulingIgnoredDuringExecution: [{topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: {app: apart}}}]}},"

func (r *lentRig) antiAffinity() {
	var all string
	for i := range r.nodes {
		all += lentPod(fmt.Sprint("apart-", i), "10Mi", "labels: {app: apart},", apart)
	}
	r.Apply(all)
	var nodes []string
	for i := range r.nodes {
		nodes = append(nodes, r.awaitRunning(fmt.Sprint("apart-", i)))
	}
	r.Apply(lentPod("odd", "10Mi", "labels: {app: apart},", apart))
	r.AwaitValue("pod/odd", scheduledReason, corev1.PodReasonUnschedulable)
	r.Kubectl("delete", "pod/apart-1")
	if odd := r.awaitRunning("odd"); odd != nodes[1] || !slices.Equal(slices.Sorted(slices.Values(nodes)), r.nodes) {
		r.t.Errorf("the first pods went to %v, and the one that replaced the second to %s", nodes, odd)
	}
}

const scheduledReason = `.status.conditions[?(@.type=="PodScheduled")].reason`

func (r *lentRig) localVolume() {
	r.Apply(lentPod("filler", large, "", fmt.Sprintf("nodeSelector: {%s: %s},", corev1.LabelHostname, r.nodes[2])))
	r.awaitRunning("filler")
	r.Apply(`{apiVersion: storage.k8s.io/v1, kind: StorageClass, metadata: {name: local}, provisioner: kubernetes.io/no-provisioner, volumeBindingMode: WaitForFirstConsumer}
---
{apiVersion: v1, kind: PersistentVolume, metadata: {name: local}, spec: {capacity: {storage: 1Gi}, accessModes: [ReadWriteOnce], storageClassName: local, local: {path: /srv},
  nodeAffinity: {required: {nodeSelectorTerms: [{matchExpressions: [{key: kubernetes.io/hostname, operator: In, values: [` + r.nodes[2] + `]}]}]}}}}
---
{apiVersion: v1, kind: PersistentVolumeClaim, metadata: {name: data}, spec: {accessModes: [ReadWriteOnce], storageClassName: local, resources: {requests: {storage: 1Gi}}}}
---
` + lentPod("stateful", large, "", "volumes: [{name: data, persistentVolumeClaim: {claimName: data}}],"))
	r.awaitDescribed("pod/stateful", "no node that suits this pod has lent room")
	r.Kubectl("delete", "pod/filler")
	if node := r.awaitRunning("stateful"); node != r.nodes[2] || r.Get("pvc/data", phase) != "Bound" {
		r.t.Errorf("it went to %s, and its claim is %s", node, r.Get("pvc/data", phase))
	}
	r.passBy() // The adapter has long heard that the volume is bound.
	r.Apply(lentPod("next", large, "", "volumes: [{name: data, persistentVolumeClaim: {claimName: data}}],"))
	r.expectUntouched("next")
	r.Kubectl("delete", "pod/stateful")
	r.awaitRunning("next")
}

func (r *lentRig) slots() {
	resize := func(pods int) {
		r.Kubectl("patch", "node", r.nodes[0], "--subresource=status", "-p", fmt.Sprintf(`{"status": {"allocatable": {"pods": "%d"}}}`, pods))
	}
	here := fmt.Sprintf("nodeSelector: {small: %s},", r.nodes[0])
	resize(4)
	r.Kubectl("label", "node", r.nodes[0], "small="+r.nodes[0]) // Whoever has seen this has seen the size.
	r.Apply(lentPod("slot-1", "10Mi", "", here) + lentPod("slot-2", "10Mi", "", here) + lentPod("slot-3", "10Mi", "", here))
	r.awaitRunning("slot-2")
	r.expectUntouched("slot-3")
	resize(110)
	r.awaitRunning("slot-3")
}

func (r *lentRig) othersGate() {
	r.Apply(lentPod("queued", "10Mi", "", "schedulingGates: [{name: kueue.x-k8s.io/admission}],"))
	r.expectUntouched("queued")
	r.Kubectl("patch", "pod/queued", "-p", fmt.Sprintf(`{"spec": {"nodeSelector": {%q: %q}, "schedulingGates": [{"name": "kueue.x-k8s.io/admission", "$patch": "delete"}]}}`,
		corev1.LabelHostname, r.nodes[2]))
	if node := r.awaitRunning("queued"); node != r.nodes[2] {
		r.t.Errorf("it went to %s, and not to the node that it was given as it waited", node)
	}
}

const lentLabel = lentpod.Label + `: "true"`

func (r *lentRig) namespace(name string, labels ...string) {
	r.Apply(fmt.Sprintf("{apiVersion: v1, kind: Namespace, metadata: {name: %s, labels: {%s}}}", name, strings.Join(labels, ", ")))
	kubetest.Await(r.t, "its service account", func() bool {
		_, err := r.Try("", "-n", name, "get", "serviceaccount/default")
		return err == nil
	})
}

func (r *lentRig) teamQuota() {
	r.namespace("ads", lentLabel)
	r.namespace("ads-ci", lentLabel)
	r.setPolicy("teams: [{name: ads, members: [ads-ci], quota: {memory: 60Mi}}]")
	kubetest.Await(r.t, "the adapter to hear of the quota", func() bool {
		r.Apply(lentPod("over", "40Mi", "namespace: ads,", ""))
		r.passBy()
		defer r.Kubectl("-n", "ads", "delete", "pod/over")
		return len(r.kubelets.versions("over")) == 1
	})
	r.Apply(lentPod("within", "20Mi", "namespace: ads,", "") + lentPod("beyond", "20Mi", "namespace: ads-ci,", ""))
	r.awaitRunning("within")
	r.expectUntouched("beyond")
	r.Kubectl("-n", "ads-ci", "patch", "pod/beyond", "-p", `{"spec": {"schedulingGates": null}}`)
	kubetest.Await(r.t, "a pod that lost its gate to be told of the quota", func() bool {
		return strings.Contains(fmt.Sprint(r.kubelets.last("beyond").Status.Conditions), "quota")
	})
	r.Kubectl("-n", "ads", "delete", "pod/within")
	r.awaitRunning("beyond")
}

func inGroup(name string, size int) string {
	return fmt.Sprintf(`labels: {%s: %s, %s: "%d"},`, lentpod.GroupLabel, name, lentpod.GroupSizeLabel, size)
}

func (r *lentRig) groups() {
	r.Apply(lentPod("a1", large, inGroup("a", 2), ""))
	r.expectUntouched("a1")
	r.fill()
	r.Apply(lentPod("b1", large, inGroup("b", 2), "") + lentPod("a2", large, inGroup("a", 2), "") + lentPod("b2", large, inGroup("b", 2), ""))
	r.Kubectl("delete", "pod/filler-0")
	r.awaitEnd(string(r.kubelets.last("filler-0").UID), container.Stopped)
	r.expectUntouched("a1", "a2", "b1", "b2")
	r.Kubectl("delete", "pod/filler-1")
	r.awaitRunning("a1")
	r.awaitRunning("a2")
	r.expectUntouched("b1", "b2")
	r.Kubectl("delete", "pod/a1", "pod/filler-2")
	r.awaitRunning("b1")
	r.awaitRunning("b2")
	r.Kubectl("delete", "pod/b1")
	r.Apply(lentPod("a3", large, inGroup("a", 2), "")) // A replacement waits for nobody.
	r.awaitRunning("a3")
}

func TestLentPodsAreAdmittedAndEnded(t *testing.T) {
	r, adapter := newLentPool(t, 2)
	r.runAll([]lentTest{
		{"what can't be honoured is refused by name", (*lentRig).refusals},
		{"a restricted pod with a sidecar counts only against a quota", (*lentRig).restrictedPod},
		{"a sidecar that a later webhook adds is lent too", (*lentRig).injectedSidecar},
		{"a pod stays lent, and at its size", (*lentRig).staysLent},
		{"a kill shows only after its reason", (*lentRig).reasonFirst},
		{"a Job carries on after a kill", (*lentRig).jobAfterAKill},
		{"Sublet's accounts can't touch a service", (*lentRig).confinement},
	})
	adapter.Kill()
	r.webhookDown()
}

func (r *lentRig) expectRefused(input, want string, args ...string) {
	r.t.Helper()
	if out, err := r.Try("---\n"+input, args...); err == nil || !strings.Contains(out, want) {
		r.t.Errorf("kubectl %v should be refused with %q, and got %v: %s", args, want, err, out)
	}
}

func (r *lentRig) refusals() {
	for field, spec := range map[string]string{
		"spec.nodeName": "nodeName: " + r.nodes[0] + ",", "spec.schedulerName": "schedulerName: volcano,",
		"spec.volumes[0].hostPath": "volumes: [{name: root, hostPath: {path: /srv}}],",
	} {
		r.expectRefused(lentPod("bad", "10Mi", "", spec), "Sublet can't honour "+field, "create", "-f", "-")
	}
	r.namespace("ranged", lentLabel)
	r.Apply("{apiVersion: v1, kind: LimitRange, metadata: {name: least, namespace: ranged}, spec: {limits: [{type: Container, min: {memory: 1Mi}}]}}")
	r.expectRefused(lentPod("bad", "10Mi", "namespace: ranged,", ""), "minimum memory usage per Container", "create", "-f", "-")

	r.namespace("plain")
	r.Apply(lentPod("unlabelled", "10Mi", "namespace: plain,", "schedulerName: "+lentpod.SchedulerName+","))
	kubetest.Await(r.t, "a pod that names the scheduler to be told of the label", func() bool {
		return strings.Contains(r.Kubectl("-n", "plain", "get", "pod/unlabelled", "-o", "jsonpath={.status.conditions}"), "set the label")
	})
}

func (r *lentRig) restrictedPod() {
	r.namespace("strict", "pod-security.kubernetes.io/enforce: restricted")
	r.Kubectl("-n", "strict", "create", "quota", "all", "--hard=requests.memory=1Mi,requests."+lentpod.Memory+"=30Mi")
	used := func() string {
		return r.Kubectl("-n", "strict", "get", "quota/all", "-o", `jsonpath={.status.used.requests\.sublet\.example/memory}`)
	}
	kubetest.Await(r.t, "the quota to be counted", func() bool { return used() == "0" })
	const strict = "image: work, securityContext: {allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}"
	manifest := `{apiVersion: v1, kind: Pod, metadata: {name: NAME, namespace: strict, labels: {sublet.example/lent: "true"}}, spec: {
  terminationGracePeriodSeconds: 1, securityContext: {runAsNonRoot: true, seccompProfile: {type: RuntimeDefault}}, resources: {requests: {cpu: 2}, limits: {memory: 20Mi}},
  volumes: [{name: own, downwardAPI: {items: [{path: cpu, resourceFieldRef: {containerName: main, resource: requests.cpu}}]}}],
  initContainers: [{name: init, ` + strict + `}, {name: sidecar, restartPolicy: Always, ` + strict + `}],
  containers: [{name: main, resources: {requests: {cpu: 1, memory: 10Mi}}, livenessProbe: {tcpSocket: {port: 80}}, ` + strict + `}]}}`
	r.Apply(strings.Replace(manifest, "NAME", "whole", 1))
	r.awaitRunning("whole")
	kubetest.Await(r.t, "the quota to count the pod's own limit", func() bool { return used() == "20Mi" })
	r.expectRefused(strings.Replace(manifest, "NAME", "second", 1), "exceeded quota", "create", "-f", "-")
}

func (r *lentRig) staysLent() {
	r.Apply(lentPod("fixed", "10Mi", "", ""))
	r.awaitRunning("fixed")
	r.expectRefused("", "spec.containers[*].resources", "patch", "pod/fixed", "--subresource=resize",
		"-p", `{"spec": {"containers": [{"name": "main", "resources": {"requests": {"cpu": "1"}}}]}}`)
	r.expectRefused("", "metadata.labels[sublet.example/lent]", "label", "pod/fixed", lentpod.Label+"-")
	r.expectRefused("", "spec.ephemeralContainers[0].securityContext.privileged", "debug", "fixed", "--image=tools", "--profile=sysadmin")
	for range 2 {
		r.Kubectl("debug", "fixed", "--image=tools", "--profile=general")
	}
	if mounts := r.Get("pod/fixed", ".spec.ephemeralContainers[*].volumeMounts[*].mountPath"); mounts != lentpod.LatchPath+" "+lentpod.LatchPath {
		r.t.Errorf("the containers of kubectl debug mount %q, and not the latch", mounts)
	}
}

func (r *lentRig) reasonFirst() {
	r.Apply(lentPod("victim", "10Mi", "finalizers: [test/keep],", "") + lentPod("own", "10Mi", "", ""))
	r.awaitRunning("victim")
	r.awaitRunning("own")
	show := func(name string, status kubeapi.Patch, end corev1.ContainerStateTerminated) error {
		end.ExitCode = 137
		status["containerStatuses"] = []corev1.ContainerStatus{{Name: "main", State: corev1.ContainerState{Terminated: &end}}}
		return r.API.PatchPod(r.t.Context(), "default", name, r.kubelets.last(name).UID, kubeapi.Patch{"status": status}, "status")
	}
	killed := corev1.ContainerStateTerminated{Reason: "Error", Message: lentpod.KillMarker + "reclaimed_memory"}
	for _, end := range []corev1.ContainerStateTerminated{
		killed, {Reason: "StartError", Message: "runc: can't mount " + lentpod.LatchPath}, {Reason: "StartError", Message: "NRI: " + lentpod.KillMarker + "no admission"},
		{Reason: "ContainerStatusUnknown"}, {Reason: "StartError", Message: "failed to start containerd task: context canceled"},
	} {
		for _, status := range []kubeapi.Patch{{}, {"phase": "Failed"}} {
			if err := show("victim", status, end); (err != nil) != (end == killed) { // Only the others need the webhook.
				r.t.Errorf("the end %+v got %v", end, err)
			}
			if shown := r.Get("pod/victim", phase+"}{.status.containerStatuses"); shown != "Running" {
				r.t.Errorf("the end %+v should be held back, and the pod shows %s", end, shown)
			}
		}
		sidecar := kubeapi.Patch{"initContainerStatuses": []corev1.ContainerStatus{{Name: "sidecar", State: corev1.ContainerState{Terminated: &end}}}}
		err := r.API.PatchPod(r.t.Context(), "default", "victim", r.kubelets.last("victim").UID, kubeapi.Patch{"status": sidecar}, "status")
		if err == nil || !strings.Contains(err.Error(), "not yet said why") {
			r.t.Errorf("the end %+v should be held back, and got %v", end, err)
		}
	}
	kubetest.Must(r.t, show("own", kubeapi.Patch{}, corev1.ContainerStateTerminated{Reason: "OOMKilled"}))
	kubetest.Must(r.t, show("own", kubeapi.Patch{"phase": "Failed", "reason": "Evicted"}, corev1.ContainerStateTerminated{Reason: "ContainerStatusUnknown"}))

	why := container.End{Reason: container.ReclaimedMemory}
	kubetest.Must(r.t, r.API.Disrupt(r.t.Context(), "default", "victim", "an-earlier-pod-of-that-name", why))
	if r.Get("pod/victim", ".metadata.deletionTimestamp") != "" {
		r.t.Error("the report of another pod's kill deleted it")
	}
	kubetest.Must(r.t, r.API.Disrupt(r.t.Context(), "default", "victim", r.kubelets.last("victim").UID, why))
	if r.Kubectl("get", "events", "--field-selector=involvedObject.name=victim,reason=ReclaimedMemory", "-o", "name") == "" {
		r.t.Error("it was deleted before its event was written, so a crash would have lost that")
	}
	kubetest.Must(r.t, show("victim", kubeapi.Patch{"phase": "Failed"}, killed))
	r.Kubectl("patch", "pod/victim", "-p", `{"metadata": {"finalizers": null}}`)
}

func (r *lentRig) jobAfterAKill() {
	r.Apply(`{apiVersion: batch/v1, kind: Job, metadata: {name: job}, spec: {backoffLimit: 0,
  podFailurePolicy: {rules: [{action: Ignore, onPodConditions: [{type: DisruptionTarget}]}]},
  template: {metadata: {annotations: {sublet.example/last-output: "true"}},
    spec: {restartPolicy: Never, terminationGracePeriodSeconds: 1, containers: [{name: main, image: work}]}}}}`)
	running := func(other string) (name string) {
		kubetest.Await(r.t, "a pod of the Job to run", func() bool {
			name = r.Kubectl("get", "pods", "--selector=job-name=job", "--field-selector=status.phase=Running", "-o", "jsonpath={.items[*].metadata.name}")
			return name != "" && name != other
		})
		return name
	}
	first := running("")
	node := r.awaitRunning(first)
	r.operate("", "drain", node, "--within=0s")
	if reason := r.awaitDisrupted(first); reason != "Drained" {
		r.t.Errorf("it was deleted with the reason %s", reason)
	}
	id := r.kubelets.last(first).Annotations[lentpod.ContainerAnnotation]
	for reason, want := range map[string]string{"Drained": "sublet logs " + id, "LastOutput": "the output of " + id} {
		kubetest.Await(r.t, "the event "+reason, func() bool {
			text := r.Kubectl("get", "events", "--field-selector=involvedObject.name="+first+",reason="+reason, "-o", "jsonpath={.items[*].message}")
			return text != "" && strings.Contains(text, want)
		})
	}
	second := running(first)
	r.awaitRunning(second)
	r.kubelets.show(r.kubelets.last(second), corev1.PodSucceeded)
	r.AwaitValue("job/job", `.status.conditions[?(@.type=="Complete")].status`, "True")
}

func (r *lentRig) confinement() {
	r.Apply(lentPod("service", "10Mi", `labels: {sublet.example/lent: "false"},`, "") + lentPod("elsewhere", "10Mi", "", ""))
	r.awaitRunning("elsewhere")
	for _, account := range []string{"adapter", "agent", "remove", "scheduler"} {
		r.expectRefused("", "only lent pods", "delete", "pod/service", "--as=system:serviceaccount:sublet:sublet-"+account)
	}
	r.expectRefused("", "its own Node", "delete", "pod/elsewhere", "--as=system:serviceaccount:sublet:sublet-agent")

	roots, err := certutil.NewPool(filepath.Join(r.Certs, pki.CAFile))
	kubetest.Must(r.t, err)
	web := http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, DisableKeepAlives: true}}
	reply, err := web.Post("https://"+r.Address+"/extender/bind", "application/json", strings.NewReader("{}"))
	kubetest.Must(r.t, err)
	if reply.Body.Close(); reply.StatusCode != http.StatusForbidden {
		r.t.Errorf("the extender answered a caller that has no certificate with %s", reply.Status)
	}
}

func (r *lentRig) webhookDown() {
	r.namespace("shop")
	r.Apply(lentPod("checkout", "10Mi", "namespace: shop,", "") + lentPod("driver", "10Mi", `labels: {sublet.example/lent: "false"},`, "") +
		lentPod("virtual", "10Mi", "", "schedulerName: sublet,") +
		lentPod("daemon", "10Mi", "ownerReferences: [{apiVersion: apps/v1, kind: DaemonSet, name: logs, uid: some}],", ""))
	if got := r.Get("pod/driver", ".spec.containers[0].resources.requests.memory"); got != "10Mi" {
		r.t.Errorf("a pod that opted out requests %s", got)
	}
	r.expectRefused(lentPod("batch", "10Mi", "", ""), "failed calling webhook", "create", "-f", "-")
}

func TestLentPodsOfTwoClustersShareBrokersAndOnePoolHasAVirtualNodeToo(t *testing.T) {
	takeTurn(t, 2)
	east := newLentRig(t, lendingFleet(1, 1, 50*time.Minute), 1)
	west := newLentCluster(t, east.admissions, "pool=west")
	west.sublet = east.sublet
	east.operate("pools: [{name: west, match: {group: checkout}}, {name: default, cap: {memory: 400Mi}}]", "policy", "set", "-")
	east.awaitActive(east.startAdapter("--no-virtual-node=false", "--listen=127.0.0.1:0", "--kubeconfig", east.Kubeconfig))
	west.awaitActive(west.startAdapter("--pool=west"))
	for want, r := range map[string]*lentRig{"search-0": east, "checkout-0": west} {
		r.Apply(lentPod("same", large, "", ""))
		if node := r.awaitRunning("same"); node != want {
			t.Errorf("the pod of the pool of %s went to %s", want, node)
		}
	}
	east.Apply(strings.Replace(lentPod("virtual", large, "", "schedulerName: sublet,"), "image: work,", "image: work:1, args: [--run-ms=1],", 1))
	east.awaitDescribed("pod/virtual", "WaitingForCapacity")
	east.Kubectl("delete", "pod/same")
	east.AwaitValue("pod/virtual", phase, "Succeeded")
}

// No kubelet runs the chart's hook here, so the test runs its command, with its rights.
func TestLentPodsGoWithTheirReasonAtAnUninstallAndNothingIsLeft(t *testing.T) {
	r, _ := newLentPool(t, 1)
	r.Apply(lentPod("running", large, "", "") + lentPod("waiting", large, "", "") + lentPod("service", large, `labels: {sublet.example/lent: "false"},`, ""))
	r.awaitRunning("running")
	r.operate("", "kube", "remove", "--kubeconfig", r.KubeconfigFor(r.Token("sublet-remove"), "127.0.0.1"))
	for _, name := range []string{"running", "waiting"} {
		if reason := r.awaitDisrupted(name); reason != "Drained" {
			t.Errorf("%s was deleted with the reason %s", name, reason)
		}
	}
	r.Helm("uninstall", "sublet", "--no-hooks", "--wait")
	left := r.Kubectl("get", "--all-namespaces", "-o", "name", kubetest.ChartKinds)
	if strings.Contains(left, "sublet") || !strings.Contains(left, "pod/service") {
		t.Errorf("only the service should be left, and nothing of Sublet's:\n%s", left)
	}
}

//go:build linux

package kube_test

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/kube/kubetest"
	"sublet.example/sublet/internal/lab/kit/benchtest"
	"sublet.example/sublet/internal/node/status"
	"sublet.example/sublet/internal/pki"
)

// The kubelet looks at memory every 10 s, and at readings that may be 10 s old.
const kubeletsDelay = 30 * time.Second

const kubeletConfig = `apiVersion: kubelet.config.k8s.io/v1beta1
kind: KubeletConfiguration
cgroupDriver: cgroupfs
evictionHard: {memory.available: %s}
authentication: {webhook: {enabled: false}}
authorization: {mode: AlwaysAllow}
enableServer: false
makeIPTablesUtilChains: false
failCgroupV1: false
`

const containerdConfig = `version = 2
[plugins."io.containerd.grpc.v1.cri"]
sandbox_image = "%[1]s/pause:1"
disable_apparmor = true
registry.config_path = "/etc/containerd/certs.d"
registry.configs."%[1]s".auth = {username = "me", password = "hunter2"}
`

// hold is a shell command that keeps so many MiB: dd fills a buffer, and then waits to write it.
func hold(mib int) string { // A pause would cut a single read short.
	return fmt.Sprintf("dd if=/dev/zero bs=%dM count=1 iflag=fullblock | sleep 86400", mib)
}

// kubeNode is a guest with a kubelet, two service pods and an agent.
type kubeNode struct {
	*rig
	*guest
	t        *testing.T
	registry string
}

func newKubeNode(t *testing.T, cgroups string) *kubeNode {
	fromGuest := strings.NewReplacer("127.0.0.1", kubetest.HostFromGuest).Replace
	n := &kubeNode{t: t, registry: fromGuest(serveBusyBox(t)), rig: newKubernetes(t), guest: newGuest(t)}
	n.startSublet(benchtest.Options{})
	n.awaitActive(n.startAdapter())
	n.allowPulls(n.registry)
	n.Kubectl("apply", "-f", manifests+"agent-roles.yaml")

	certs := n.sublet.CA.Folder(pki.Node, "guest")
	for _, name := range []string{pki.CAFile, pki.CertFile, pki.KeyFile} {
		n.copy("/etc/sublet/certs/"+name, filepath.Join(certs, name))
	}
	n.copy("/etc/sublet/kubeconfig", n.KubeconfigFor(n.Token("sublet-agent"), kubetest.HostFromGuest))
	n.copy("/etc/kubelet/kubeconfig", n.KubeconfigFor(kubetest.AdminToken, kubetest.HostFromGuest))
	n.write("/etc/kubelet/config", fmt.Sprintf(kubeletConfig, "25%"))
	n.write("/etc/sublet/wrong", fmt.Sprintf(kubeletConfig, "0%"))
	n.write("/etc/containerd/config.toml", fmt.Sprintf(containerdConfig, n.registry))
	n.write("/etc/containerd/certs.d/"+n.registry+"/hosts.toml", fmt.Sprintf("server = \"http://%s\"\n[host.\"http://%[1]s\"]\n", n.registry))
	n.write("/etc/cni/net.d/none.conflist", `{"cniVersion": "0.4.0", "name": "none", "plugins": [{"type": "loopback"}]}`)
	n.write("/bin/agent", "#!/bin/sh\nexec sublet agent --brokers "+fromGuest(n.sublet.Brokers[0])+
		" --kubeconfig /etc/sublet/kubeconfig --containerd /run/containerd/containerd.sock \"$@\" >>/var/log/agent.log 2>&1\n")
	n.boot(cgroups)
	n.guest.run("sublet-nri >/var/log/nri.log 2>&1 &")
	n.startContainerd()
	n.guest.run("kubelet --config /etc/kubelet/config --kubeconfig /etc/kubelet/kubeconfig --node-ip 10.0.2.15 >/var/log/kubelet.log 2>&1 &")
	n.AwaitValue("node/guest", `.status.conditions[?(@.type=="Ready")].status`, "True")

	n.service("steady", "requests: {cpu: 200m, memory: 200Mi}, limits: {cpu: 200m, memory: 200Mi}", hold(20))
	n.service("growing", "requests: {cpu: 500m, memory: 1Gi}", fmt.Sprintf(
		"until [ -e /grow/now ]; do sleep 1; done; for i in $(seq 15); do %s & sleep 0.5; done; wait", hold(64)))
	for _, name := range []string{"pod/steady", "pod/growing"} {
		n.AwaitValue(name, phase, "Running")
	}
	return n
}

func (n *kubeNode) startContainerd() {
	n.guest.run("containerd >>/var/log/containerd.log 2>&1 & containerd=$!")
	n.guest.run("until [ -e /run/containerd/containerd.sock ]; do sleep 0.2; done")
}

// startBatch submits more than the machine can hold.
func (n *kubeNode) startBatch() {
	n.Apply(exampleJob(n.t, exampleImage, n.registry+"/busybox:1", "      containers:", "      imagePullSecrets: [{name: pull}]\n      containers:",
		"completions: 4", "completions: 40", "parallelism: 4", "parallelism: 40", "cpu: 100m, memory: 64Mi", "cpu: 50m, memory: 128Mi",
		`'echo "$JOB_COMPLETION_INDEX squared is $((JOB_COMPLETION_INDEX * JOB_COMPLETION_INDEX))"'`, fmt.Sprintf("%q", hold(120))))
}

func (n *kubeNode) service(name, resources, script string) {
	n.Apply(fmt.Sprintf(`{apiVersion: v1, kind: Pod, metadata: {name: %s}, spec: {nodeName: guest, hostNetwork: true,
	  automountServiceAccountToken: false, volumes: [{name: grow, hostPath: {path: /grow}}],
	  containers: [{name: main, image: "%s/service:1", command: [sh, -c, %q], resources: {%s}, volumeMounts: [{name: grow, mountPath: /grow}]}]}}`,
		name, n.registry, script, resources))
}

// restartAgent returns once the new agent has written its status.
func (n *kubeNode) restartAgent(flags string) {
	n.guest.run(`[ -z "$agent" ] || { kill -9 $agent; wait $agent; }; rm -f /run/sublet/status.json`)
	n.guest.run("agent " + flags + " & agent=$!")
	kubetest.Await(n.t, "the agent's status", func() bool { return len(n.status().Services) > 0 })
}

func (n *kubeNode) status() (s status.Status) {
	_ = json.Unmarshal([]byte(n.guest.run("sleep 1; cat /run/sublet/status.json")), &s) // There is none at first.
	return s
}

func (n *kubeNode) knowsTheRequests() bool {
	services := n.status().Services
	has := func(name string, request grant.Resources) bool {
		return slices.ContainsFunc(services, func(s status.Service) bool { return s.Name == name && s.Request == request && s.Use.Memory > 0 })
	}
	return len(services) == 2 && has("default/steady", grant.Resources{CPU: 200, Memory: 200 * grant.MiB}) &&
		has("default/growing", grant.Resources{CPU: 500, Memory: grant.GiB})
}

// awaitFull waits until batch holds all the memory that it is lent, with more waiting.
func (n *kubeNode) awaitFull() {
	var last int
	var since time.Time
	kubetest.AwaitWithin(n.t, 3*kubetest.Patience, "batch to fill the machine", func() bool {
		containers := n.status().Containers
		if len(containers) != last || slices.ContainsFunc(containers, func(k status.Running) bool { return k.Memory < 100*grant.MiB }) {
			last, since = len(containers), time.Now()
		}
		return last > 0 && time.Since(since) > 15*time.Second
	})
	n.t.Log(n.guest.run("sublet agent status | head -n 14"))
}

func (n *kubeNode) events(reason string) string {
	return n.Kubectl("get", "events", "--field-selector", "reason="+reason, "-o", "jsonpath={.items[*].message}")
}

func TestBatchIsKilledAndTheKubeletEvictsNoService(t *testing.T) {
	needGuest(t)
	for _, cgroups := range []string{"v2", "v1"} {
		t.Run(cgroups, func(t *testing.T) {
			t.Parallel()
			n := newKubeNode(t, cgroups)
			n.restartAgent("")
			kubetest.Await(t, "the agent to know the pods' requests", n.knowsTheRequests)
			n.startBatch()
			n.awaitFull()

			t.Log("the API server dies, the agent restarts, and a service grows into its request")
			n.KillServer()
			n.restartAgent("")
			if !n.knowsTheRequests() {
				t.Error("with the API server down, a new agent does not know the requests")
			}
			n.guest.run("echo >/grow/now")
			kubetest.AwaitWithin(t, 3*kubetest.Patience, "the service to grow", func() bool {
				return slices.ContainsFunc(n.status().Services, func(s status.Service) bool { return s.Use.Memory > 950*grant.MiB })
			})
			n.StartServer()
			kubetest.Await(t, "a batch pod to show as reclaimed", func() bool { return strings.Contains(n.Get("pods", ".items[*]"+disruption), "ReclaimedMemory") })
			n.awaitFull()
			time.Sleep(kubeletsDelay)
			t.Logf("disruptions: %s", n.Get("pods", ".items[*]"+disruption))
			for _, name := range []string{"pod/steady", "pod/growing"} {
				if state := n.Get(name, phase) + n.Get(name, ".status.containerStatuses[0].restartCount"); state != "Running0" {
					t.Errorf("%s: the phase and the restarts are %s", name, state)
				}
			}
			if out := n.guest.run("grep 'must evict\\|attempting to reclaim' /var/log/kubelet.log"); out != "" {
				t.Fatal("the kubelet crossed its threshold:", out)
			}

			t.Log("the control: an agent that is told of no threshold lends enough for the kubelet to evict a service")
			n.restartAgent("--kubelet-config /etc/sublet/wrong")
			kubetest.AwaitWithin(t, 3*kubetest.Patience, "an eviction", func() bool { return n.events("Evicted") != "" })
			t.Log(n.events("Evicted"))
		})
	}
}

//go:build linux

package kube_test

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/kube/kubetest"
)

func TestAPodStartsOnlyOnceBatchHasMadeRoom(t *testing.T) {
	needGuest(t)
	const request = 2 * grant.GiB // Beside the kubelet's threshold and the other pod, that leaves under 1 GiB of 4.
	n := newKubeNode(t, "v2")
	n.Kubectl("delete", "pod", "growing", "--grace-period=1") // Beside its request, the kubelet would not admit the new pod.
	n.restartAgent("")
	n.startBatch()
	// The pod's first act is to read how much memory batch holds.
	n.guest.run("mkdir /grow/cgroup; mount --bind /sys/fs/cgroup /grow/cgroup")
	for _, agent := range []string{"awake", "frozen"} {
		n.awaitFull()
		before := n.guest.run("cat /sys/fs/cgroup/sublet/memory.current")
		if agent == "frozen" {
			n.guest.run("kill -STOP $agent")
		}
		n.service(agent, fmt.Sprintf("requests: {cpu: 100m, memory: %d}", request),
			fmt.Sprintf("read -r held </grow/cgroup/sublet/memory.current; echo $held >/grow/%s; sleep 86400", agent))
		var atStart int64
		kubetest.Await(t, "the pod to start", func() bool {
			atStart, _ = strconv.ParseInt(n.guest.run("sleep 1; cat /grow/"+agent), 10, 64)
			return atStart > 0
		})
		n.guest.run("kill -CONT $agent")
		t.Logf("with the agent %s, batch held %s bytes before the pod was placed, and %d at its start", agent, before, atStart)
		if was, _ := strconv.ParseInt(before, 10, 64); grant.Bytes(was) < grant.GiB || grant.Bytes(atStart) > grant.GiB {
			t.Error("batch had not made room, or had none to make")
		}
		n.Kubectl("delete", "pod", agent, "--grace-period=1")
	}
	if log := n.guest.run("cat /var/log/nri.log"); strings.Contains(log, "starts anyway") {
		t.Error("a hold ran out:", log)
	}
}

// This needs no batch, so it also runs where the emulated machine has no CPU to lend.
func TestContainerdWaitsForThePluginAndNoStartFails(t *testing.T) {
	needGuest(t)
	n := newKubeNode(t, "v2")
	n.guest.run("sublet-keeper >/var/log/keeper.log 2>&1 & keeper=$!") // One that the agent started would leave a node with no containers.
	n.restartAgent("")
	kubetest.Await(t, "the agent to know the pods and the hook", func() bool { return n.knowsTheRequests() && len(n.status().Unhooked) == 0 })
	start := func(name string) {
		n.service(name, "requests: {cpu: 10m, memory: 16Mi}", "sleep 86400")
		n.AwaitValue("pod/"+name, phase, "Running")
	}
	ranOut := func(name string) bool {
		return strings.Contains(n.guest.run("cat /var/log/nri.log"), "pod=default/"+name)
	}
	if start("awake"); ranOut("awake") {
		t.Error("the agent did not let the start go")
	}
	kubetest.Await(t, "the agent's own keeper to make way", func() bool { return len(strings.Fields(n.guest.run("pidof sublet-keeper"))) == 1 })
	n.guest.run("kill -STOP $agent; mkdir /sys/fs/cgroup/sublet/busy") // To a hook, the node now has batch.
	if start("kept"); ranOut("kept") {
		t.Error("the keeper did not let the start go")
	}
	n.guest.run("kill -STOP $keeper")
	n.guest.run("until cat /run/sublet/*/holds/*.json >/tmp/hold 2>/dev/null; do sleep 0.2; done &")
	start("alone")
	if held := n.guest.run("cat /tmp/hold"); !ranOut("alone") || !strings.Contains(held, `"kubepods/burstable/pod`+n.Get("pod/alone", ".metadata.uid")) {
		t.Errorf("with nobody to let it go, the hold was %q, and ran out: %v", held, ranOut("alone"))
	}
	n.guest.run("kill -CONT $keeper $agent")

	t.Log("the agent knows when the hook is gone, and when it is back")
	n.guest.run("kill -9 $containerd")
	kubetest.Await(t, "the status to miss the hook", func() bool { return len(n.status().Unhooked) == 1 })
	n.startContainerd()
	kubetest.Await(t, "the plugin to connect again", func() bool { return len(n.status().Unhooked) == 0 })
}

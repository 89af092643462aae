//go:build linux

package kubelet

import (
	"reflect"
	"testing"

	corev1 "k8s.io/api/core/v1"
	"sigs.k8s.io/yaml"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/kube/webhook"
	poddriver "sublet.example/sublet/internal/node/driver/kubelet"
)

func sourceOf(t *testing.T, text string) *Source {
	m, p := newMachine(t), new(corev1.Pod)
	m.must(yaml.UnmarshalStrict([]byte("{metadata: {uid: a}, "+text+"}"), p))
	m.must(webhook.Webhook{}.Lend(p))
	s := New(m.cfg)
	s.Listed([]*corev1.Pod{p})
	return s
}

func TestTheNodeHasTheLimitsOnDiskThatTheKubeletWouldHaveHad(t *testing.T) {
	got := sourceOf(t, `spec: {
	  initContainers: [{name: init, resources: {limits: {ephemeral-storage: 1Mi}}}, {name: side, restartPolicy: Always, resources: {limits: {ephemeral-storage: 2Mi}}}],
	  containers: [{name: main, resources: {limits: {ephemeral-storage: 4Mi}}}, {name: free}],
	  volumes: [{name: main, emptyDir: {sizeLimit: 3Mi}}, {name: shm, emptyDir: {medium: Memory, sizeLimit: 1Mi}}]}`).DiskLimits("a")
	want := poddriver.DiskLimits{
		Pod: 6 * grant.MiB, Containers: map[string]grant.Bytes{"init": 0, "side": 0, "main": 4 * grant.MiB, "free": 0},
		Volumes: map[string]grant.Bytes{"main": 3 * grant.MiB, "sublet-latch": 0},
	}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestOnlyTheLastRunsOwnExitCodeIsAFailure(t *testing.T) {
	for last, want := range map[string]string{
		"containerID: containerd://b, exitCode: 7, reason: Error": "b", "containerID: containerd://a, exitCode: 7, reason: Error": "", "containerID: containerd://b, exitCode: 0": "",
		"containerID: containerd://b, exitCode: 255, reason: Unknown": "", "containerID: containerd://b, exitCode: 137, reason: ContainerStatusUnknown": "",
	} {
		waits := sourceOf(t, `spec: {containers: [{name: main}]},
		  status: {containerStatuses: [{name: main, containerID: containerd://b, state: {waiting: {message: why}}, lastState: {terminated: {`+last+`}}}]}`).Waits("a")
		if len(waits) != 1 || waits[0] != (poddriver.Wait{Container: "main", Why: "why", FailedID: want}) {
			t.Errorf("with {%s}: %+v", last, waits)
		}
	}
}

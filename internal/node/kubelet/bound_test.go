//go:build linux

package kubelet

import (
	"reflect"
	"testing"

	corev1 "k8s.io/api/core/v1"

	"sublet.example/sublet/internal/kube/kubeapi"
	"sublet.example/sublet/internal/node/linux"
)

func TestABoundPodCountsUntilTheAgentHasSeenItGo(t *testing.T) {
	const own, deep = "kubepods/burstable/pod" + webUID, "a/b/kubepods/burstable/pod" + webUID
	for name, c := range map[string]struct {
		cgroup  string
		phase   corev1.PodPhase
		restart bool
		remove  string
		want    string
	}{
		"it has no cgroup yet, and the agent restarts": {cgroup: "kubepods", phase: corev1.PodPending, restart: true},
		"a boot has taken its cgroup":                  {cgroup: own, phase: corev1.PodRunning, restart: true, remove: own},
		"a boot has taken the kubelet's whole tree":    {cgroup: own, phase: corev1.PodRunning, restart: true, remove: "kubepods"},
		"it runs where no cgroup is found":             {cgroup: "kubepods", phase: corev1.PodRunning},
		"the kubelet's root is two levels down":        {cgroup: deep, phase: corev1.PodRunning, want: deep},
	} {
		m := newMachine(t, c.cgroup)
		m.process("50", 0, "")
		m.cfg.API = new(kubeapi.Client) // Nothing calls it: the server is down.
		s, pod := New(m.cfg), webPod(t)
		pod.Status.Phase = c.phase
		s.Changed(pod)
		if m.find(s); c.remove != "" {
			m.remove("cgroup/" + c.remove)
		}
		if c.restart {
			s = New(m.cfg)
		}
		if got := m.find(s).Services; !reflect.DeepEqual(got, []linux.Found{web(c.want)}) {
			t.Errorf("%s: found %+v", name, got)
		}
		s.Listed(nil)
		if got := m.find(s).Services; c.want == "" && len(got) > 0 {
			t.Errorf("%s: once it is deleted, found %+v", name, got)
		}
	}
}

//go:build linux

package kubelet

import (
	"os"
	"path/filepath"
	"testing"

	corev1 "k8s.io/api/core/v1"

	"sublet.example/sublet/internal/kube/kubeapi"
	"sublet.example/sublet/internal/kube/lentpod"
	"sublet.example/sublet/internal/node/linux"
)

func TestALentPodIsNoService(t *testing.T) {
	const group = "kubepods/burstable/pod" + webUID
	latched, labelled := webPod(t), webPod(t)
	latched.Spec.Containers[0].VolumeMounts = []corev1.VolumeMount{{Name: lentpod.LatchVolume, MountPath: lentpod.LatchPath}}
	labelled.Labels[lentpod.Label] = "true"
	for name, c := range map[string]struct {
		cgroup   string
		pod      *corev1.Pod
		admitted bool
		services int
	}{
		"it is bound":                          {cgroup: "kubepods", pod: latched},
		"it runs":                              {cgroup: group, pod: latched},
		"the API server has not said so":       {cgroup: group, admitted: true},
		"it has the label, but no webhook ran": {cgroup: group, pod: labelled, services: 1},
	} {
		m := newMachine(t, c.cgroup)
		m.process("50", 0, "")
		m.cfg.API = new(kubeapi.Client) // Nothing calls it.
		s := New(m.cfg)
		if c.admitted {
			m.must(linux.SayNRIConnected(m.cfg.RunDir, true))
			boots, _ := filepath.Glob(m.cfg.RunDir + "/boot-*")
			m.must(os.Mkdir(boots[0]+"/pod-uids", 0o700))
			m.must(os.Symlink("id", boots[0]+"/pod-uids/"+webUID))
		} else {
			s.Changed(c.pod)
		}
		first := m.find(s).Services
		if _, found := s.PodGroup(webUID); found != (c.cgroup == group) {
			t.Errorf("%s: its cgroup was found: %t", name, found)
		}
		m.must(os.RemoveAll(m.cfg.RunDir)) // Its end is forgotten, and the agent restarts.
		if later := m.find(New(m.cfg)).Services; len(first) != c.services || len(later) != c.services {
			t.Errorf("%s: the services are %+v, and later %+v", name, first, later)
		}
	}
}

func TestTheCgroupDriverIsThatOfTheTreeInUse(t *testing.T) {
	for inUse, old := range map[string]string{"kubepods": "kubepods.slice", "kubepods.slice": "kubepods"} {
		m := newMachine(t)
		m.cfg.Machine.Dirs["unified"] = m.cfg.Machine.String()
		if _, err := UsesSystemd(m.cfg.Machine); err == nil {
			t.Error("a machine with no kubelet has a driver")
		}
		m.write("cgroup/"+inUse+"/cgroup.events", "populated 1\n")
		m.write("cgroup/"+old+"/cgroup.events", "populated 0\n")
		if systemd, err := UsesSystemd(m.cfg.Machine); err != nil || systemd != (inUse == "kubepods.slice") {
			t.Errorf("with pods in %s, it is systemd: %t (%v)", inUse, systemd, err)
		}
	}
}

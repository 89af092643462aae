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

func TestOnlyAWantedLentPodThatRestartsNothingCanLoseAContainerForGood(t *testing.T) {
	noResult := []corev1.PodCondition{{Type: kubeapi.NoResult, Status: corev1.ConditionTrue, Message: "container main"}}
	for name, c := range map[string]struct {
		then       func(*Source, *corev1.Pod)
		once, lost bool
	}{
		"a container missed the plugin": {func(*Source, *corev1.Pod) {}, true, true},
		"and the pod is listed again":   {func(s *Source, p *corev1.Pod) { s.Listed([]*corev1.Pod{p}) }, true, true},
		"none did":                      {func(s *Source, p *corev1.Pod) { p.Status.Conditions = nil; s.Changed(p) }, true, false},
		"the kubelet restarts it":       {then: func(s *Source, p *corev1.Pod) { p.Spec.RestartPolicy = corev1.RestartPolicyOnFailure; s.Changed(p) }},
		"the pod is a service":          {then: func(s *Source, p *corev1.Pod) { p.Spec.Containers[0].VolumeMounts = nil; s.Changed(p) }},
		"the pod is being deleted":      {then: func(s *Source, p *corev1.Pod) { p.DeletionTimestamp = &p.CreationTimestamp; s.Changed(p) }},
		"the pod has finished":          {then: func(s *Source, p *corev1.Pod) { p.Status.Phase = corev1.PodFailed; s.Changed(p) }},
		"the pod is gone":               {then: (*Source).Deleted},
		"a list lacks the pod":          {then: func(s *Source, _ *corev1.Pod) { s.Listed(nil) }},
	} {
		s, p := New(newMachine(t).cfg), webPod(t)
		p.Spec.Containers[0].VolumeMounts = []corev1.VolumeMount{{Name: lentpod.LatchVolume, MountPath: lentpod.LatchPath}}
		p.Spec.RestartPolicy, p.Status.Conditions = corev1.RestartPolicyNever, noResult
		s.Changed(p)
		c.then(s, p)
		if once, lost := s.RunsOnce(webUID); once != c.once || (lost != nil) != c.lost {
			t.Errorf("%s: got %t and %v", name, once, lost)
		}
	}
}

func TestAPodThatMayStillRunIsLeftToItsKubelet(t *testing.T) {
	m := newMachine(t, "kubepods/burstable/pod"+webUID)
	m.process("50", 0, "")
	m.cfg.API = new(kubeapi.Client) // Nothing calls it.
	s := New(m.cfg)
	m.find(s)
	m.must(linux.SayNRIConnected(m.cfg.RunDir, true))
	boots, _ := filepath.Glob(m.cfg.RunDir + "/boot-*")
	m.must(os.Mkdir(boots[0]+"/pod-uids", 0o700))
	m.must(os.Symlink("id", boots[0]+"/pod-uids/a"))
	for uid, want := range map[string]bool{webUID: false, "a": false, "b": true} {
		if s.isOver(uid) != want {
			t.Errorf("pod %s is over: %t", uid, !want)
		}
	}
}

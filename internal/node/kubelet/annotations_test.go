//go:build linux

package kubelet

import (
	"strings"
	"testing"
	"time"

	"sublet.example/sublet/internal/service"
)

func TestAnnotationsTakeEffectAtOnceAndOutlastARestartWithNoAPIServer(t *testing.T) {
	m := newMachine(t, "kubepods/pod"+webUID)
	m.process("50", 0, "")
	s, pod, told := New(m.cfg), webPod(t), false
	s.Changed(pod)
	s.Notify(func() { told = true })
	pod.Status.PodIP = "10.1.2.3"
	pod.Annotations = map[string]string{
		"service.sublet.example/target": "40ms", "service.sublet.example/lend": "false", "service.sublet.example/probe": "exec:/bin/true",
	}
	s.Changed(pod)
	want := service.Terms{Target: 40 * time.Millisecond, Lend: service.Refused}
	f := m.find(s).Services[0]
	if !told || f.Host != "10.1.2.3" || f.Stated.Terms != want || !strings.Contains(f.Stated.Problem, "service.sublet.example/probe must be") {
		t.Errorf("told %t; found %+v, which states %+v", told, f, f.Stated)
	}
	if f := m.find(New(m.cfg)).Services[0]; f.Host != "" || f.Stated == nil || f.Stated.Terms != want {
		t.Errorf("after a restart, found %+v, which states %+v", f, f.Stated)
	}
}

//go:build linux

package nri

import (
	"errors"
	"slices"
	"testing"

	"github.com/containerd/nri/pkg/api"

	"sublet.example/sublet/internal/kube/lentpod"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/driver/kubelet"
)

var root = cgroup.Group{V2: true, Dirs: map[cgroup.Controller]string{cgroup.Memory: "/sys/fs/cgroup"}}

func TestWithNoAgentOnlyLentPodsAreRefused(t *testing.T) {
	p, pod := &Plugin{RunDir: t.TempDir(), Root: root}, &api.PodSandbox{Uid: "a", Labels: map[string]string{lentpod.Label: "true"}}
	if adjust, _, err := p.CreateContainer(t.Context(), pod, &api.Container{}); adjust != nil || err != nil {
		t.Errorf("a pod that the webhook did not change got %v, %v", adjust, err)
	}
	latched := &api.Container{Mounts: []*api.Mount{{Destination: lentpod.LatchPath}}}
	if adjust, _, err := p.CreateContainer(t.Context(), pod, latched); adjust != nil || !errors.Is(err, kubelet.ErrNotAdmitted) {
		t.Errorf("a lent pod got %v, %v", adjust, err)
	}
	if err := p.StartContainer(t.Context(), pod, &api.Container{Mounts: []*api.Mount{{Destination: ticketPath}}}); !errors.Is(err, kubelet.ErrNotAdmitted) {
		t.Errorf("the start of a container whose admission is forgotten got %v", err)
	}
}

func TestAContainersCgroupIsSpeltForItsRuntime(t *testing.T) {
	const systemds, plain = "kubepods-poda.slice:cri-containerd:c1", "/kubepods/poda/c1"
	for _, c := range []struct{ group, asked, want string }{
		{"lent.slice/lent-poda.slice", systemds, "lent-poda.slice:cri-containerd:c1"},
		{"sublet/poda", plain, "/sublet/poda/c1"},
		{"lent.slice/lent-poda.slice", plain, ""},
		{"sublet/poda", systemds, ""},
	} {
		container := &api.Container{Id: "c1", Linux: &api.LinuxContainer{CgroupsPath: c.asked}}
		if got, err := (&Plugin{Root: root}).cgroupsPath(&kubelet.Gate{Group: root.Child(c.group)}, container); got != c.want || (err != nil) != (got == "") {
			t.Errorf("%+v: got %q, %v", c, got, err)
		}
	}
}

func TestAKillIsNeverSentToTheMachinesOwnSharedMemory(t *testing.T) {
	pod := &api.PodSandbox{Id: "s1", Uid: "a"}
	for source, want := range map[string]string{"/dev/shm": "", "/run/sandboxes/s1/shm": "/run/sandboxes/s1/shm"} {
		s, log := (&Plugin{Root: root}).describe(pod, &api.Container{
			Mounts: []*api.Mount{{Source: source, Destination: "/dev/shm"}, {Source: "/data/pods/a/containers/main/1f", Destination: "/why"}},
			Linux:  &api.LinuxContainer{Namespaces: []*api.LinuxNamespace{{Type: "ipc", Path: "/proc/1/ns/ipc"}}},
		})
		if s.Shm != want || s.IPC != "" || s.Dir != "/data/pods/a/" || log != "/data/pods/a/containers/main/1f" {
			t.Errorf("with /dev/shm from %s: %+v, and the termination log %q", source, s, log)
		}
	}
}

func TestAPodsVolumesAreTheMountsThatItCanWriteTo(t *testing.T) {
	bind := func(source, mode string) *api.Mount {
		return &api.Mount{Type: "bind", Source: source, Options: []string{"rbind", "rprivate", mode}}
	}
	s, _ := (&Plugin{Root: root}).describe(&api.PodSandbox{Uid: "a"}, &api.Container{Mounts: []*api.Mount{
		{Type: "proc", Source: "proc"}, bind("/data/pods/a/volumes/scratch", "rw"), bind("/data/pods/a/volumes/settings", "ro"),
		bind("/data/pods/a/containers/main/1f", "rw"), bind("/mnt/results", "rw"),
	}})
	if !slices.Equal(s.Volumes, []string{"/data/pods/a/volumes/scratch", "/mnt/results"}) {
		t.Errorf("got %q", s.Volumes)
	}
}

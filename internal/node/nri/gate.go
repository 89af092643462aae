//go:build linux

package nri

import (
	"context"
	"errors"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/containerd/nri/pkg/api"
	"golang.org/x/sys/unix"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/kube/lentpod"
	"sublet.example/sublet/internal/node/driver/kubelet"
	"sublet.example/sublet/internal/node/linux"
)

const (
	// ticketPath is where a lent pod's containers have its [kubelet.Gate.Ticket]. Every container's /dev can be written to.
	ticketPath = "/dev/sublet-admission"
	// logDirAnnotation is containerd's, on a sandbox.
	logDirAnnotation = "io.kubernetes.cri.sandbox-log-directory"
	firstToBeKilled  = 1000 // As an oom_score_adj.
)

var errNoCgroup = errors.New("the runtime's cgroup driver is not the kubelet's, so the container can't be put in batch's cgroup")

// isLent reports whether a container is a lent pod's. It can't fail, so no service's start depends on the agent's files.
func (p *Plugin) isLent(pod *api.PodSandbox, c *api.Container) bool {
	marked := slices.ContainsFunc(c.GetMounts(), func(m *api.Mount) bool {
		return m.GetDestination() == lentpod.LatchPath || m.GetDestination() == ticketPath
	})
	return marked || linux.PodIsAdmitted(p.RunDir, pod.GetUid())
}

// CreateContainer implements [stub.CreateContainerInterface]. It refuses a lent pod's container unless the pod has a live admission.
// Otherwise it takes the latch away, and sends the container to the pod's cgroup in batch. The runtime does both or neither.
func (p *Plugin) CreateContainer(_ context.Context, pod *api.PodSandbox, c *api.Container) (*api.ContainerAdjustment, []*api.ContainerUpdate, error) {
	if !p.isLent(pod, c) {
		return nil, nil, nil
	}
	gate, err := linux.PodGate(p.RunDir, pod.GetUid())
	if err != nil {
		return nil, nil, err
	}
	cgroupsPath, err := p.cgroupsPath(gate, c)
	if err != nil {
		return nil, nil, err
	}
	if err := p.withRuns(pod, c, kubelet.Runs.MayFollow); err != nil {
		return nil, nil, err
	}
	sandbox, terminationLog := p.describe(pod, c)
	if err := gate.Create(sandbox, c.GetId(), c.GetName(), terminationLog); err != nil {
		return nil, nil, err
	}
	adjust := &api.ContainerAdjustment{}
	adjust.RemoveMount(lentpod.LatchPath)
	adjust.AddMount(&api.Mount{Type: "bind", Source: gate.Ticket(), Destination: ticketPath, Options: []string{"bind", "ro", "nosuid", "nodev", "noexec"}})
	adjust.SetLinuxCgroupsPath(cgroupsPath)
	adjust.SetLinuxOomScoreAdj(new(firstToBeKilled))
	loosen(adjust, c, gate.Slack())
	return adjust, nil, tune(adjust, gate, c)
}

// loosen raises a container's memory limit, if it has one. The runtime's limit on swap counts memory too.
func loosen(adjust *api.ContainerAdjustment, c *api.Container, by grant.Bytes) {
	memory := c.GetLinux().GetResources().GetMemory()
	if by == 0 || memory.GetLimit().GetValue() <= 0 {
		return
	}
	adjust.SetLinuxMemoryLimit(memory.GetLimit().GetValue() + int64(by))
	if swap := memory.GetSwap().GetValue(); swap > 0 {
		adjust.SetLinuxMemorySwap(swap + int64(by))
	}
}

// cgroupsPath returns a container's place in its pod's cgroup, as the runtime's cgroup driver spells it.
func (p *Plugin) cgroupsPath(gate *kubelet.Gate, c *api.Container) (string, error) {
	group, err := filepath.Rel(p.Root.String(), gate.Group.String())
	_, scope, systemd := strings.Cut(c.GetLinux().GetCgroupsPath(), ":") // SLICE:PREFIX:NAME
	switch {
	case err != nil || !filepath.IsLocal(group) || systemd != strings.HasSuffix(group, kubelet.SliceSuffix):
		return "", errNoCgroup
	case systemd:
		return path.Base(group) + ":" + scope, nil
	}
	return path.Join("/", group, c.GetId()), nil
}

// describe finds the kubelet's files for a pod by a container's mounts, since the kubelet's root folder may be anywhere.
func (p *Plugin) describe(pod *api.PodSandbox, c *api.Container) (s kubelet.Sandbox, terminationLog string) {
	s = kubelet.Sandbox{
		Namespace: pod.GetNamespace(), Name: pod.GetName(), LogDir: pod.GetAnnotations()[logDirAnnotation],
		Cgroup: p.Root.Child(pod.GetLinux().GetCgroupParent()).String(), ShowsOutput: pod.GetAnnotations()[lentpod.LastOutputAnnotation] == "true",
		Work: lentpod.ParseWork(pod.GetAnnotations()[lentpod.WorkAnnotation]),
	}
	podDir := "/pods/" + pod.GetUid() + "/"
	for _, m := range c.GetMounts() {
		root, inside, isKubelets := strings.Cut(m.GetSource(), podDir)
		if isKubelets {
			s.Dir = root + podDir
		}
		if strings.HasPrefix(inside, "containers/") {
			terminationLog = m.GetSource()
		} else if m.GetType() == "bind" && slices.Contains(m.GetOptions(), "rw") {
			s.Volumes = append(s.Volumes, m.GetSource())
		}
		if m.GetDestination() == "/dev/shm" && strings.Contains(m.GetSource(), "/"+pod.GetId()+"/") { // With hostIPC it is the machine's.
			s.Shm = m.GetSource()
		}
	}
	for _, namespace := range c.GetLinux().GetNamespaces() {
		var pods, machines unix.Stat_t
		if namespace.GetType() == "ipc" && unix.Stat(namespace.GetPath(), &pods) == nil && unix.Stat("/proc/1/ns/ipc", &machines) == nil && pods.Ino != machines.Ino {
			s.IPC, s.IPCInode = namespace.GetPath(), pods.Ino
		}
	}
	return s, terminationLog
}

// startLent checks that the runtime has put a lent pod's container where it was sent.
func (p *Plugin) startLent(pod *api.PodSandbox, c *api.Container) error {
	gate, err := linux.PodGate(p.RunDir, pod.GetUid())
	if err != nil {
		return err
	}
	loose := gate.Tighten(c.GetId())
	if err := gate.Start(c.GetId(), int(c.GetPid())); err != nil { // Its error comes first, since it names a kill.
		return err
	}
	return errors.Join(loose, p.withRuns(pod, c, kubelet.Runs.Know))
}

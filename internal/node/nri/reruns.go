//go:build linux

package nri

import (
	"context"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/containerd/nri/pkg/api"

	"sublet.example/sublet/internal/kube/lentpod"
	"sublet.example/sublet/internal/node/driver/kubelet"
	"sublet.example/sublet/internal/node/linux"
)

// untilSuccess reports whether a container must not run again once it has succeeded.
func untilSuccess(pod *api.PodSandbox, c *api.Container) bool {
	names, listed := pod.GetAnnotations()[lentpod.UntilSuccessAnnotation]
	return listed && slices.Contains(strings.Split(names, ","), c.GetName())
}

// withRuns calls do for such a container. It tells the runtime's lives apart by its socket, which each makes anew.
func (p *Plugin) withRuns(pod *api.PodSandbox, c *api.Container, do func(kubelet.Runs) error) error {
	if !untilSuccess(pod, c) {
		return nil
	}
	gate, err := linux.PodGate(p.RunDir, pod.GetUid())
	if err != nil {
		return err
	}
	socket, err := os.Stat(p.socket)
	if err != nil {
		return err
	}
	return do(gate.Runs(c.GetName(), strconv.FormatInt(socket.ModTime().UnixNano(), 10)))
}

// StopContainer implements [stub.StopContainerInterface]. It comes at each exit that the runtime sees. An older containerd gives no code.
func (p *Plugin) StopContainer(_ context.Context, pod *api.PodSandbox, c *api.Container) ([]*api.ContainerUpdate, error) {
	if gate, err := linux.PodGate(p.RunDir, pod.GetUid()); err == nil && c.GetFinishedAt() != 0 {
		_ = gate.Stopped(c.GetId(), c.GetExitCode()) // Without it, a kill leaves more to the kubelet.
	}
	note := func(r kubelet.Runs) error { return r.Stopped(c.GetId(), c.GetExitCode()) }
	_ = p.withRuns(pod, c, note) // The admission may be over. Otherwise the older note stands, which allows no more than this one.
	return nil, nil
}

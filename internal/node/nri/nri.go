//go:build linux

// Package nri is the start hook for pods: a plugin of containerd's Node Resource Interface that holds each container's
// start until batch has made room for its pod. It is a process of its own, so that it holds starts for the keeper
// while the agent is dead or frozen. It is also the gate of lent pods, which it lets start only in batch's cgroup.
package nri

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"

	"github.com/containerd/nri/pkg/api"
	"github.com/containerd/nri/pkg/stub"

	"sublet.example/sublet/internal/kube/lentpod"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/linux"
	"sublet.example/sublet/internal/node/proc"
	"sublet.example/sublet/mono"
)

// DefaultSocket is where containerd listens for plugins.
const DefaultSocket = api.DefaultSocketPath

// Plugin holds pods' starts.
type Plugin struct {
	RunDir string
	Root   cgroup.Group // Of all cgroups.
	Log    *slog.Logger
	socket string // The runtime's.

	mu   sync.Mutex
	last lastHold
}

// Run stays connected to the runtime, through its restarts, until ctx ends.
func (p *Plugin) Run(ctx context.Context, socket string) {
	p.socket = socket
	var said string
	var release func() // Nil unless the runtime is away.
	for ctx.Err() == nil {
		err := p.serve(ctx, socket, func() {
			if release != nil {
				release()
				release = nil
			}
		})
		if release == nil {
			release = p.keepResults(ctx)
		}
		if err == nil {
			said = ""
		} else if err.Error() != said {
			said = err.Error()
			p.Log.Warn("pods' starts are not held, so the node lends less", "cause", err)
		}
		select {
		case <-ctx.Done():
		case <-time.After(linux.NRIBeat):
		}
	}
}

// serve is one connection. By the time that it calls connected, the runtime has loaded its containers.
func (p *Plugin) serve(ctx context.Context, socket string, connected func()) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	conn, err := new(net.Dialer).DialContext(ctx, "unix", socket)
	if err != nil {
		return fmt.Errorf("connecting to the runtime: %w", err)
	}
	defer conn.Close()
	// The last index, so that no other plugin's delay comes between the clearing and the start.
	s, err := stub.New(p, stub.WithPluginName(lentpod.Plugin), stub.WithPluginIdx("99"), stub.WithConnection(conn), stub.WithOnClose(cancel), stub.WithLogger(quiet{p.Log}))
	if err != nil {
		return err
	}
	if err := start(ctx, s); err != nil {
		return err
	}
	defer s.Stop()
	connected()
	if waits := s.RequestTimeout(); waits == 0 {
		return errors.New("the runtime does not say how long it waits for a plugin: that needs containerd 1.7.26 or later")
	} else if waits <= host.LongestHold {
		return fmt.Errorf("the runtime waits only %v for a plugin: raise its plugin_request_timeout to 2s", waits)
	}
	defer func() { _ = linux.SayNRIConnected(p.RunDir, false) }() // Or the last beat goes stale.
	p.Log.Info("holding pods' starts", "socket", socket)
	for ctx.Err() == nil {
		if err := linux.SayNRIConnected(p.RunDir, true); err != nil {
			return err
		}
		select {
		case <-ctx.Done():
		case <-time.After(linux.NRIBeat):
		}
	}
	return nil
}

// start bounds the library's Start, which waits for the runtime to configure the plugin even once its connection or its
// context has ended. That leaves a goroutine behind, for each runtime that dies just then.
func start(ctx context.Context, s stub.Stub) error {
	started := make(chan error, 1)
	go func() { started <- s.Start(ctx) }()
	select {
	case err := <-started:
		return err
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(2 * stub.DefaultRegistrationTimeout):
		return errors.New("the runtime did not configure the plugin")
	}
}

// StartContainer implements [stub.StartContainerInterface]. It comes after the image's pull, and again at each restart.
// For a service it returns no error, since that would fail the start.
func (p *Plugin) StartContainer(_ context.Context, pod *api.PodSandbox, c *api.Container) error {
	if p.isLent(pod, c) {
		return p.startLent(pod, c)
	}
	made, _ := proc.StartedAt(int(c.GetPid())) // Zero stands for unknown.
	p.hold(pod, made)
	return nil
}

// UpdateContainer implements [stub.UpdateContainerInterface]. It comes before a container's resize in place. The kubelet's CPU manager
// also sends one to every container whenever the shared CPUs change. That names no size, and a hold would claim each pod's whole request.
func (p *Plugin) UpdateContainer(_ context.Context, pod *api.PodSandbox, c *api.Container, to *api.LinuxResources) ([]*api.ContainerUpdate, error) {
	sized := to.GetCpu().GetShares().GetValue() != 0 || to.GetCpu().GetQuota().GetValue() != 0 || to.GetMemory().GetLimit().GetValue() != 0
	if sized && !p.isLent(pod, c) {
		p.hold(pod, 0)
	}
	return nil, nil
}

func (p *Plugin) hold(pod *api.PodSandbox, made mono.Time) {
	parent, name := pod.GetLinux().GetCgroupParent(), pod.GetNamespace()+"/"+pod.GetName()
	if parent == "" { // Not a kubelet's.
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	since := p.last.waitingSince(mono.Now(), made, linux.LastStep(p.RunDir))
	if err := linux.Hold(p.RunDir, linux.Start{Group: p.Root.Child(parent), Name: name, Since: since}); err != nil {
		go p.Log.Warn("a pod starts anyway", "pod", name, "cause", err) // A blocked log must not block a start.
	}
	p.last = lastHold{since: since, released: mono.Now()}
}

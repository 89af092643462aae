//go:build linux

package nri

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/containerd/nri/pkg/adaptation"
	"github.com/containerd/nri/pkg/api"

	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/linux"
	"sublet.example/sublet/internal/node/linux/linuxtest"
	"sublet.example/sublet/mono"
)

func TestMain(m *testing.M) { linuxtest.Main(m, nil) }

// startRuntime runs the half of NRI that containerd links. internal/kube tests the plugin against containerd itself.
func startRuntime(t *testing.T, socket string) *adaptation.Adaptation {
	t.Helper()
	noPods := func(ctx context.Context, tell adaptation.SyncCB) error { _, err := tell(ctx, nil, nil); return err }
	noUpdates := func(context.Context, []*api.ContainerUpdate) ([]*api.ContainerUpdate, error) { return nil, nil }
	r, err := adaptation.New("test", "v1", noPods, noUpdates,
		adaptation.WithSocketPath(socket), adaptation.WithPluginPath(t.TempDir()), adaptation.WithPluginConfigPath(t.TempDir()))
	if err == nil {
		err = r.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(r.Stop)
	return r
}

func socketPath(t *testing.T) string {
	dir, err := os.MkdirTemp("", "nri") //nolint:usetesting // A socket's path must be short.
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	return filepath.Join(dir, "sock")
}

func startPlugin(t *testing.T, p *Plugin) (socket string) {
	socket, p.Log = socketPath(t), slog.New(slog.DiscardHandler)
	var running sync.WaitGroup
	running.Go(func() { p.Run(t.Context(), socket) })
	t.Cleanup(running.Wait)
	return socket
}

func TestThePluginSaysWhetherItIsConnected(t *testing.T) {
	p := &Plugin{RunDir: t.TempDir()}
	socket := startPlugin(t, p)
	if time.Sleep(host.Step); linux.NRIConnected(p.RunDir) {
		t.Error("it claims a runtime that is not there")
	}
	startRuntime(t, socket)
	linuxtest.Eventually(t, "it has connected", func() bool { return linux.NRIConnected(p.RunDir) })
}

func TestARuntimeThatWouldNotWaitForAHoldIsNoHook(t *testing.T) {
	adaptation.SetPluginRequestTimeout(time.Second)
	t.Cleanup(func() { adaptation.SetPluginRequestTimeout(adaptation.DefaultPluginRequestTimeout) })
	p, socket := &Plugin{RunDir: t.TempDir(), Log: slog.New(slog.DiscardHandler)}, socketPath(t)
	startRuntime(t, socket)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	if err := p.serve(ctx, socket, func() {}); err == nil || !strings.Contains(err.Error(), "plugin_request_timeout") {
		t.Errorf("got %v", err)
	}
}

func TestAResizeIsHeldLikeAStart(t *testing.T) {
	n := linuxtest.NewNode(t, 1)
	h, err := linux.Open(n.Config)
	if err != nil {
		t.Fatal(err)
	}
	defer h.Close()
	h.Arm(host.Watch{Beat: mono.Now().Add(time.Hour)}) // Nobody lets it go.
	n.Service("a")
	runtime := startRuntime(t, startPlugin(t, &Plugin{RunDir: n.RunDir, Root: n.Scope.Parent}))
	resize := &api.LinuxResources{Cpu: &api.LinuxCPU{Shares: api.UInt64(2), Cpus: "0"}}
	linuxtest.Eventually(t, "a resize waits", func() bool { // The first may come before the runtime lists the plugin.
		began := time.Now()
		_, err := runtime.UpdateContainer(t.Context(), &api.UpdateContainerRequest{
			Pod: &api.PodSandbox{Name: "a", Linux: &api.LinuxPodSandbox{CgroupParent: "/a"}}, Container: &api.Container{}, LinuxResources: resize,
		})
		return err == nil && time.Since(began) > host.LongestHold-host.Step
	})
}

func TestANewSetOfCPUsIsNoResize(t *testing.T) {
	p, pod := &Plugin{RunDir: t.TempDir(), Root: root, Log: slog.New(slog.DiscardHandler)}, &api.PodSandbox{Linux: &api.LinuxPodSandbox{CgroupParent: "/a"}}
	asContainerdGivesIt := &api.LinuxResources{
		Cpu: &api.LinuxCPU{Shares: api.UInt64(0), Quota: api.Int64(0), Period: api.UInt64(0), Cpus: "2-7"}, Memory: &api.LinuxMemory{Limit: api.Int64(0)},
	}
	if _, err := p.UpdateContainer(t.Context(), pod, &api.Container{}, asContainerdGivesIt); err != nil || p.last != (lastHold{}) {
		t.Errorf("the pod was held, and so claimed its whole request (%v)", err)
	}
}

func TestStartsInLineAreHeldNoLongerThanOneAndNoneFails(t *testing.T) {
	n := linuxtest.NewNode(t, 1)
	h, err := linux.Open(n.Config)
	if err != nil {
		t.Fatal(err)
	}
	defer h.Close()
	h.Arm(host.Watch{Beat: mono.Now().Add(time.Hour)}) // Nobody lets a start go.
	runtime := startRuntime(t, startPlugin(t, &Plugin{RunDir: n.RunDir, Root: n.Scope.Parent}))
	start := func(name string) {
		pod := &api.PodSandbox{Namespace: "shop", Name: name, Linux: &api.LinuxPodSandbox{CgroupParent: "/" + name}}
		if err := runtime.StartContainer(t.Context(), &api.StartContainerRequest{Pod: pod, Container: &api.Container{}}); err != nil {
			t.Error(err)
		}
	}
	pods := []string{"a", "b", "c"}
	for _, name := range pods {
		n.Service(name)
	}
	linuxtest.Eventually(t, "it has connected", func() bool { return linux.NRIConnected(n.RunDir) })
	time.Sleep(linux.NRIBeat) // The runtime lists a plugin only after it has answered.

	began := time.Now()
	var all sync.WaitGroup
	for _, name := range pods {
		all.Go(func() { start(name) })
	}
	linuxtest.Eventually(t, "a pod shows as held", func() bool {
		var s host.Sample
		return h.Sample(&s) == nil && slices.ContainsFunc(s.Services, func(v host.Service) bool { return v.Held })
	})
	if all.Wait(); time.Since(began) < host.LongestHold-host.Step || time.Since(began) > 5*host.LongestHold/2 {
		t.Errorf("%d starts took %v", len(pods), time.Since(began))
	}
}

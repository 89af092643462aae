//go:build linux

package nri

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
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

func startPlugin(t *testing.T, p *Plugin) (socket string) {
	dir, err := os.MkdirTemp("", "nri") //nolint:usetesting // A socket's path must be short.
	if err != nil {
		t.Fatal(err)
	}
	socket, p.Log = filepath.Join(dir, "sock"), slog.New(slog.DiscardHandler)
	var running sync.WaitGroup
	running.Go(func() { p.Run(t.Context(), socket) })
	t.Cleanup(func() { running.Wait(); _ = os.RemoveAll(dir) })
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

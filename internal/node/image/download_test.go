//go:build linux

package image

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

func TestADownloadRunsOutsideTheAgentAtIdlePriority(t *testing.T) {
	r, group := newRig(t), linuxtest.NewNode(t, 1).Scope.Downloads()
	var confined, seen atomic.Bool
	r.on(func(_ http.ResponseWriter, q *http.Request) bool {
		if strings.Contains(q.URL.Path, "/blobs/") {
			pids, _ := group.Processes()
			idle, err := os.ReadFile(filepath.Join(group.Dirs[cgroup.CPU], "cpu.idle"))
			seen.Store(confined.Load() && len(pids) == 1 && pids[0] != os.Getpid() && (err != nil || string(idle) == "1\n"))
		}
		return false
	})
	s := r.agent()
	s.DownloadIn(group, func(g cgroup.Group) error { confined.Store(g.Exists()); return nil })
	if _, err := s.Prepare(t.Context(), "a", &container.Spec{Image: r.name, Login: good}); err != nil || !seen.Load() || group.Exists() {
		t.Errorf("the pull gave %v; an idle, confined process made it: %v; its group is left: %v", err, seen.Load(), group.Exists())
	}
}

func TestSheddingRemovesThePulledImages(t *testing.T) {
	r := newRig(t)
	s := r.agent()
	img, err := s.Prepare(t.Context(), "a", &container.Spec{Image: r.name, Login: good})
	if err != nil {
		t.Fatal(err)
	}
	there := func() bool { _, err := os.Stat(filepath.Join(img.Layers[0], "file")); return err == nil }
	if s.Shed(t.Context()); !there() {
		t.Fatal("a running container lost its layer")
	}
	if err := s.Release(t.Context(), "a"); err != nil {
		t.Fatal(err)
	}
	linuxtest.Eventually(t, "the layer is collected", func() bool { return !there() })
}

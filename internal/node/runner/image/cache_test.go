//go:build linux

package image

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	oci "github.com/opencontainers/image-spec/specs-go/v1"
	"golang.org/x/sys/unix"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

func TestAContainerFindsNoneOfItsImageInAnothersCache(t *testing.T) {
	r := newRig(t)
	var disk unix.Statfs_t
	if err := unix.Statfs(filepath.Dir(r.socket), &disk); err != nil || disk.Type == unix.TMPFS_MAGIC {
		t.Skip("this test needs containerd's files on a disk", err)
	}
	model := strings.Repeat("weights ", 1<<20)
	address, _ := linuxtest.Registry(t, oci.ImageConfig{}, linuxtest.Layer(t,
		linuxtest.Entry{Name: "data/model", Content: model, Mode: 0o644}, linuxtest.Entry{Name: "nowhere", Link: "/no/such/file"}))
	agent, spec := r.agent(), &container.Spec{Image: address + "/job:1", Login: good}
	cached := func(id container.ID) (path string, pages uint64) {
		image, err := agent.Prepare(t.Context(), id, spec)
		if err != nil {
			t.Fatal(err)
		}
		f, err := os.Open(filepath.Join(image.Layers[0], "data/model"))
		if err != nil {
			t.Fatal(err)
		}
		defer f.Close()
		var stat unix.Cachestat_t
		if err := unix.Cachestat(uint(f.Fd()), &unix.CachestatRange{}, &stat, 0); err != nil {
			t.Skip("this test needs Linux 6.5:", err)
		}
		return f.Name(), stat.Cache
	}
	path, pages := cached("first")
	if pages > 0 {
		t.Errorf("%d pages that containerd wrote are still cached", pages)
	}
	if got, err := os.ReadFile(path); err != nil || string(got) != model {
		t.Fatalf("the file has %d bytes of %d: %v", len(got), len(model), err)
	}
	if _, pages := cached("second"); pages == 0 {
		t.Error("what the first container read was dropped for the second")
	}
}

//go:build linux

package image

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"

	"github.com/containerd/containerd/v2/client"
	"github.com/containerd/containerd/v2/core/leases"
	"github.com/distribution/reference"
	oci "github.com/opencontainers/image-spec/specs-go/v1"
	"golang.org/x/sys/unix"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/node/linux/linuxtest"
	"sublet.example/sublet/internal/node/scratch"
	"sublet.example/sublet/internal/node/scratch/scratchtest"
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

func TestALayerWhoseWriteFailedIsUnpackedAgain(t *testing.T) {
	r := newRig(t)
	layerOf := func(name string) []byte {
		return linuxtest.Layer(t, linuxtest.Entry{Name: name, Content: "right", Mode: 0o644})
	}
	names := []string{"top", "middle", "bottom"}
	address, _ := linuxtest.Registry(t, oci.ImageConfig{}, layerOf(names[2]), layerOf(names[1]), layerOf(names[0]))
	agent, spec := r.agent(), &container.Spec{Image: address + "/job:1", Login: good}
	agent.awaitWrites = func(fd int) error {
		path, err := os.Readlink(fmt.Sprint("/proc/self/fd/", fd))
		if filepath.Base(path) != "middle" {
			return err
		}
		agent.awaitWrites = awaitWrites
		return cmp.Or(os.WriteFile(path, make([]byte, len("right")), 0), error(unix.EIO))
	}
	if _, err := agent.Prepare(t.Context(), "first", spec); !errors.Is(err, unix.EIO) {
		t.Fatal("the start after a failed write:", err)
	}
	for id, s := range map[container.ID]*Store{"same-agent": agent, "next-agent": r.agent()} {
		image, err := s.Prepare(t.Context(), id, spec)
		if err != nil {
			t.Fatal(id, err)
		}
		for i, name := range names {
			if got, err := os.ReadFile(filepath.Join(image.Layers[i], name)); string(got) != "right" {
				t.Errorf("%s: %s holds %q: %v", id, name, got, err)
			}
		}
	}
}

// The file whose write failed is gone by the time of the sync, as one of the layer's is once the kernel has dropped its inode.
func TestALayerIsNotCommittedIfItsDiskFailedAnyWriteMeanwhile(t *testing.T) {
	r := newRig(t)
	agent, spec := r.agent(), &container.Spec{Image: r.name, Login: good}
	failWrites := scratchtest.ThinDisk(t, filepath.Join(filepath.Dir(r.socket), "root/io.containerd.snapshotter.v1.overlayfs/snapshots"))
	agent.awaitWrites = func(int) error {
		failWrites()
		agent.awaitWrites = awaitWrites
		return nil
	}
	if _, err := agent.Prepare(t.Context(), "first", spec); !errors.Is(err, scratch.ErrWriteFailed) || !isNodeFault(err) {
		t.Error("the start during a failed write:", err)
	}
	r.expect(agent, "next", good, true)
}

// afterAFailedWrite returns what is wrong with the next agent's start. The first agent calls hear as a write fails.
func afterAFailedWrite(t *testing.T, hear func(kill func())) error {
	r := newRig(t)
	address, _ := linuxtest.Registry(t, oci.ImageConfig{}, linuxtest.Layer(t, linuxtest.Entry{Name: "file", Content: "right", Mode: 0o644}))
	first, spec := r.agent(), &container.Spec{Image: address + "/job:1", Login: good}
	ctx, kill := context.WithCancel(t.Context())
	defer kill()
	failed := false
	first.awaitWrites = func(fd int) error {
		failed = os.WriteFile(fmt.Sprint("/proc/self/fd/", fd), make([]byte, len("right")), 0) == nil
		hear(kill)
		return unix.EIO
	}
	var start sync.WaitGroup
	start.Go(func() { _, _ = first.Prepare(ctx, "first", spec) })
	if start.Wait(); !failed {
		t.Fatal("no write has failed")
	}
	image, err := r.agent().Prepare(t.Context(), "next", spec)
	if err != nil {
		t.Fatal(err)
	}
	if got, err := os.ReadFile(filepath.Join(image.Layers[0], "file")); string(got) != "right" {
		return errors.Join(fmt.Errorf("it starts on %q", got), err)
	}
	return nil
}

func TestNoAgentUsesALayerWhoseWriteFailed(t *testing.T) {
	for name, hear := range map[string]func(kill func()){
		"its start is killed":        func(kill func()) { kill() },
		"its agent dies as it hears": func(func()) { runtime.Goexit() },
	} {
		if err := afterAFailedWrite(t, hear); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// 0.3.0 left such layers, with a label if it had heard of the failure, and so may `ctr import`.
func TestALayerThatContainerdUnpackedByItselfIsNotTrustedOrKept(t *testing.T) {
	r := newRig(t)
	address, _ := linuxtest.Registry(t, oci.ImageConfig{}, linuxtest.Layer(t, linuxtest.Entry{Name: "file", Content: "right", Mode: 0o644}))
	agent, spec := r.agent(), &container.Spec{Image: address + "/job:1", Login: good}
	ref, _ := reference.ParseDockerRef(spec.Image)
	c, _ := agent.connect()
	img, err := c.Pull(t.Context(), spec.Image, client.WithPullUnpack, client.WithPullSnapshotter(snapshotter), client.WithResolver(DefaultHosts.resolver(t.Context(), ref, good)))
	if err != nil {
		t.Fatal(err)
	}
	spoiled, _ := filepath.Glob(filepath.Join(filepath.Dir(r.socket), "root/*overlayfs/snapshots/*/fs/file"))
	if len(spoiled) != 1 || os.WriteFile(spoiled[0], make([]byte, len("right")), 0) != nil {
		t.Fatal("containerd has unpacked", spoiled)
	}
	image, err := agent.Prepare(t.Context(), "first", spec)
	if err != nil {
		t.Fatal(err)
	}
	if err := c.LeasesService().Delete(t.Context(), leases.Lease{ID: leaseID("first")}, leases.SynchronousDelete); err != nil {
		t.Fatal(err)
	}
	if got, err := os.ReadFile(filepath.Join(image.Layers[0], "file")); string(got) != "right" {
		t.Errorf("after a collection, the image holds %q: %v", got, err)
	}
	if kept, err := img.IsUnpacked(t.Context(), snapshotter); kept || err != nil {
		t.Error("the other copy still takes room", err)
	}
}

// A copy of a loop device's file has just what reached the device, as a disk has after a loss of power.
func TestALayerOutlastsALossOfPowerOnAnyFileSystem(t *testing.T) {
	for _, mkfs := range []string{"mkfs.btrfs", "mkfs.ext4", "mkfs.ext4 -O ^has_journal"} {
		t.Run(mkfs, func(t *testing.T) {
			top := t.TempDir()
			sh := func(script string) (string, error) {
				cmd := exec.CommandContext(t.Context(), "sh", "-ec", "PATH=$PATH:/usr/sbin; "+script)
				cmd.Dir = top
				said, err := cmd.CombinedOutput()
				return string(said), err
			}
			if said, err := sh("truncate -s 256M disk; mkdir on; " + mkfs + " -q disk; mount -o loop disk on"); err != nil {
				t.Skipf("this test needs root, %s and a loop device: %s", mkfs, said)
			}
			t.Cleanup(func() { _ = unix.Unmount(filepath.Join(top, "on"), unix.MNT_DETACH) })
			if said, err := sh("mkdir -p on/layer/fs/data; sync -f on; cd on/layer/fs/data; for i in $(seq 100); do echo $i >$i; done; ln -s 1 link"); err != nil {
				t.Fatal(said, err)
			}
			if err := (&Store{awaitWrites: awaitWrites}).writeOut(t.Context(), filepath.Join(top, "on/layer/fs")); err != nil {
				t.Fatal(err)
			}
			if lines, err := sh("cp disk after; umount -l on; mount -o loop after on; cat on/layer/fs/data/* | wc -l"); lines != "101\n" {
				t.Errorf("of 101 lines, the layer has %s: %v", lines, err)
			}
		})
	}
}

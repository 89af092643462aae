//go:build linux

package linux_test

import (
	"archive/tar"
	"bytes"
	"debug/elf"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/opencontainers/go-digest"
	"github.com/opencontainers/image-spec/specs-go"
	oci "github.com/opencontainers/image-spec/specs-go/v1"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/host"
	"sublet.example/sublet/internal/linux/linuxtest"
	"sublet.example/sublet/internal/runner/image"
)

// privateContainerd starts a containerd that shares no socket or folder with any other.
func privateContainerd(t *testing.T) (socket string) {
	program, err := exec.LookPath("containerd")
	if err != nil {
		t.Skip("this test needs containerd:", err)
	}
	dir, err := os.MkdirTemp("", "ctd") // A socket's path must be short.
	if err != nil {
		t.Fatal(err)
	}
	socket = filepath.Join(dir, "sock")
	config := fmt.Sprintf(`version = 2
root = "%[1]s/root"
state = "%[1]s/state"
disabled_plugins = ["io.containerd.grpc.v1.cri", "io.containerd.internal.v1.opt", "io.containerd.snapshotter.v1.aufs", "io.containerd.nri.v1.nri"]
grpc.address = %[2]q
`, dir, socket)
	cmd := exec.Command(program, "--config", filepath.Join(dir, "config"))
	if err := errors.Join(os.WriteFile(filepath.Join(dir, "config"), []byte(config), 0o600), cmd.Start()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _, _ = cmd.Process.Kill(), cmd.Wait(), os.RemoveAll(dir) })
	return socket
}

type entry struct {
	name, content, link string
	mode                int64
}

func layer(t *testing.T, entries ...entry) []byte {
	var b bytes.Buffer
	w := tar.NewWriter(&b)
	for _, e := range entries {
		h := &tar.Header{Name: e.name, Mode: e.mode, Size: int64(len(e.content)), Linkname: e.link}
		if e.link != "" {
			h.Typeflag = tar.TypeSymlink
		}
		err := w.WriteHeader(h)
		if _, wrote := w.Write([]byte(e.content)); errors.Join(err, wrote) != nil {
			t.Fatal(err, wrote)
		}
	}
	_ = w.Close()
	return b.Bytes()
}

// registry serves one image, under any name, to the user "me".
func registry(t *testing.T, config oci.ImageConfig, layers ...[]byte) (address string, requests *atomic.Int64) {
	blobs := map[string][]byte{}
	add := func(kind string, content []byte) oci.Descriptor {
		blobs[digest.FromBytes(content).String()] = content
		return oci.Descriptor{MediaType: kind, Digest: digest.FromBytes(content), Size: int64(len(content))}
	}
	encode := func(v any) []byte { b, _ := json.Marshal(v); return b }
	manifest := oci.Manifest{Versioned: specs.Versioned{SchemaVersion: 2}, MediaType: oci.MediaTypeImageManifest}
	described := oci.Image{Platform: oci.Platform{OS: "linux", Architecture: runtime.GOARCH}, Config: config, RootFS: oci.RootFS{Type: "layers"}}
	for _, l := range layers {
		manifest.Layers = append(manifest.Layers, add(oci.MediaTypeImageLayer, l))
		described.RootFS.DiffIDs = append(described.RootFS.DiffIDs, digest.FromBytes(l))
	}
	manifest.Config = add(oci.MediaTypeImageConfig, encode(described))
	blobs["1"] = blobs[add(manifest.MediaType, encode(manifest)).Digest.String()]
	requests = new(atomic.Int64)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		requests.Add(1)
		blob, found := blobs[path.Base(r.URL.Path)]
		if user, password, _ := r.BasicAuth(); user != "me" || password != "hunter2" {
			w.Header().Set("WWW-Authenticate", `Basic realm="test"`)
			w.WriteHeader(http.StatusUnauthorized)
		} else if !found {
			w.WriteHeader(http.StatusNotFound)
		} else {
			w.Header().Set("Content-Type", manifest.MediaType)
			w.Header().Set("Content-Length", fmt.Sprint(len(blob)))
			w.Header().Set("Docker-Content-Digest", digest.FromBytes(blob).String())
			_, _ = w.Write(blob)
		}
	}))
	t.Cleanup(server.Close)
	return server.Listener.Addr().String(), requests
}

func staticBusyBox(t *testing.T) string {
	program, err := exec.LookPath("busybox")
	if f, notELF := elf.Open(program); err != nil || notELF != nil || f.Section(".interp") != nil {
		t.Skip("this test needs a static busybox")
	}
	content, _ := os.ReadFile(program)
	return string(content)
}

func TestAnImageRunsThroughContainerd(t *testing.T) {
	n := newNode(t, 2)
	bait := filepath.Join(n.Share, "bait")
	address, requests := registry(t,
		oci.ImageConfig{Entrypoint: []string{"sh", "-c"}, Cmd: []string{"echo $GREETING from $PWD as $(id -u)"}, Env: []string{"GREETING=hello", "PATH=/bin"}, WorkingDir: "/app", User: "root"},
		layer(t, entry{name: "bin/busybox", content: staticBusyBox(t), mode: 0o4755}, entry{name: "bin/sh", link: "busybox"}, entry{name: "old", mode: 0o644}),
		layer(t, entry{name: ".wh.old"}, entry{name: "out", link: n.Share}, entry{name: "etc/hosts", link: bait}, entry{name: "up", link: "/proc/1/root" + n.Share}))
	store, err := image.New(privateContainerd(t), []string{address + "/team/"})
	if err != nil {
		t.Fatal(err)
	}
	linuxtest.Eventually(t, "containerd answers", func() bool { _, err := store.Version(t.Context()); return err == nil })
	n.Containers.Access.Images = store
	r := open(t, n)
	task := func(args ...string) *container.Spec {
		return &container.Spec{Image: address + "/team/job:1", Args: args, Request: shell("").Request, Login: &container.Login{User: "me", Password: "hunter2"}}
	}

	anonymous := task()
	anonymous.Login = nil
	r.start("anonymous", anonymous)
	r.expectEnd("anonymous", container.FailedToStart, 127)
	if got := r.run("first", task()); got != "hello from /app as 65534\n" {
		t.Errorf("the image said %q", got)
	}

	pulled := requests.Load()
	second := task(`test ! -e /old -a ! -e ` + n.Keeper + ` && echo x >/data/new && cat /etc/job/token && grep NoNewPrivs /proc/self/status && id -u`)
	second.User, second.Files = "1234", []container.File{{Path: "/etc/job/token", Content: []byte("secret\n"), Mode: 0o400}, {Path: "/data", Folder: true}}
	if got := r.run("second", second); got != "secret\nNoNewPrivs:\t1\n1234\n" || requests.Load() != pulled {
		t.Errorf("the image said %q, after %d more requests to the registry", got, requests.Load()-pulled)
	}

	for i, through := range []string{"/out/bait", "/up/bait"} { // The launcher writes files as root.
		s := task("true")
		s.Files = []container.File{{Path: through, Content: []byte("x")}}
		r.start(container.ID(fmt.Sprint("link-", i)), s)
		r.end(container.ID(fmt.Sprint("link-", i)))
	}
	if _, err := os.Lstat(bait); err == nil {
		t.Error("a link in the image led to a file of the node")
	}

	r.start("killed", task("echo ready; sleep 1000"))
	r.hear("killed", "ready")
	r.kill("killed", container.ReclaimedCPU)
	r.expectEnd("killed", container.ReclaimedCPU, 137)
	r.with(func() {
		for _, name := range []string{address + "/teams/job:1", "alpine", address + "/team/../x"} {
			if err := r.h.Start("other", &container.Spec{Image: name}); !errors.Is(err, host.ErrNotAllowed) || !strings.Contains(err.Error(), name) {
				t.Errorf("%s: %v", name, err)
			}
		}
	})
	linuxtest.Eventually(t, "every image is released", func() bool {
		left, _ := os.ReadDir(filepath.Join(n.StateDir, "scratch"))
		return len(left) == 0
	})
}

//go:build linux

package linux_test

import (
	"strings"
	"testing"

	oci "github.com/opencontainers/image-spec/specs-go/v1"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/node/image"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

// linkedImage opens a node with a store, and returns the specs of an image that has the usual links to /run and /dev/shm.
func linkedImage(t *testing.T) (*rig, func(script string) *container.Spec) {
	n, shared := newNode(t, 2), newGatedStore(t)
	close(shared.gate)
	address, _ := linuxtest.Registry(t, oci.ImageConfig{Entrypoint: []string{"sh", "-c"}, Env: []string{"PATH=/bin"}},
		linuxtest.Layer(t, linuxtest.Entry{Name: "bin/busybox", Content: linuxtest.BusyBox(t), Mode: 0o755}, linuxtest.Entry{Name: "bin/sh", Link: "busybox"},
			linuxtest.Entry{Name: "dev/shm/old"}, linuxtest.Entry{Name: "run/old"}, linuxtest.Entry{Name: "shm", Link: "/dev/shm"}, linuxtest.Entry{Name: "var/run", Link: "/run"}))
	images, err := image.New(linuxtest.Containerd(t), []string{address + "/"})
	if err != nil {
		t.Fatal(err)
	}
	linuxtest.Eventually(t, "containerd answers", func() bool { _, err := images.Version(t.Context()); return err == nil })
	n.Containers.Store, n.Containers.Access.Images = shared, images
	return open(t, n), func(script string) *container.Spec {
		return &container.Spec{Image: address + "/job:1", Args: []string{script}, Request: shell("").Request, Login: &container.Login{User: "me", Password: "hunter2"}}
	}
}

func TestAFileThatAMountWouldCoverIsRefused(t *testing.T) {
	r, task := linkedImage(t)
	for id, path := range map[container.ID]string{"memory": "/dev/shm/in", "link": "/shm/in", "device": "/dev/null", "proc": "/proc/in", "sys": "/sys/in"} {
		s := task("true")
		s.Files = []container.File{{Path: path, Content: []byte("x")}}
		r.start(id, s)
		if end := r.end(id); end.Reason != container.FailedToStart || !strings.Contains(end.Detail, "files: ") {
			t.Errorf("with a file at %s, it ended as %+v", path, end)
		}
	}
	s := task("echo x >/dev/shm/x && cat /dev/shm/x") // As many pods have it.
	s.Files = []container.File{{Path: "/dev/shm", Folder: true}}
	if got := r.run("folder", s); got != "x\n" {
		t.Errorf("with an empty folder at /dev/shm, it said %q", got)
	}
}

func TestNoFileReplacesACheckpointsThroughAnImagesLink(t *testing.T) {
	r, task := linkedImage(t)
	for key, paths := range map[string][2]string{"file": {"/var/run/in", "/run"}, "folder": {"/run/in", "/var/run"}} {
		s := task("cat /run/in /other; echo 7 >/run/in; exit 1")
		s.Files = []container.File{{Path: paths[0], Content: []byte("0\n")}, {Path: "/other", Content: []byte("x")}}
		s.Checkpoint, s.CheckpointKey = paths[1], key
		for _, attempt := range [][2]string{{"first", "0\nx"}, {"second", "7\nx"}} {
			id := container.ID(key + "-" + attempt[0])
			r.start(id, s)
			if _, got := r.output(id); got != attempt[1] {
				t.Errorf("%s found %q", id, got)
			}
		}
	}
}

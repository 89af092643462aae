//go:build linux

package linux_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	oci "github.com/opencontainers/image-spec/specs-go/v1"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/node/image"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

// expectFiles runs a task that leaves some of its outputs, and lacks others.
func (r *rig) expectFiles(id container.ID, s *container.Spec, want map[string]string) {
	r.t.Helper()
	var missing []string
	for _, name := range slices.Sorted(maps.Keys(want)) {
		s.Outputs = append(s.Outputs, name)
		if want[name] == container.NotWritten {
			missing = append(missing, name)
		}
	}
	r.start(id, s)
	if end := r.end(id); end.Cause != container.CauseMissingOutput || !strings.HasSuffix(end.Detail, " "+strings.Join(missing, ", ")) {
		r.t.Errorf("%s lacks %q, and ended as %+v", id, missing, end)
	}
	for name, content := range want {
		if got := r.readBack(id, container.Output{File: name}); got != content {
			r.t.Errorf("%s of %s is %q; want %q", name, id, got, content)
		}
	}
}

func TestAnOutputIsFoundThroughLinksAsTheCommandFindsIt(t *testing.T) {
	n, shared := newNode(t, 1), newGatedStore(t)
	close(shared.gate)
	n.Containers.Store = shared
	s := shell(`mkdir run; echo 1 >run/a; echo 2 >saved/b; ln -s $PWD/run latest; ln -s /tmp/saved best; cp -r run /var/tmp; ln -s /var/tmp/run/a var; ln -s ../../tmp/run/a run/up; ln -s gone dangling`)
	s.Checkpoint = "saved"
	open(t, n).expectFiles("task", s, map[string]string{
		"latest/a": "1\n", "best/b": "2\n", "var": "1\n", "latest/up": "1\n", "dangling": container.NotWritten, "run/a/b": container.NotWritten,
	})
}

func TestATaskThatExitsWithZeroAndLacksAnOutputFailsByNameAndKeepsTheRest(t *testing.T) {
	for _, stored := range []bool{false, true} {
		t.Run(fmt.Sprint("store=", stored), func(t *testing.T) {
			n, shared := newNode(t, 1), newGatedStore(t)
			close(shared.gate)
			if stored {
				n.Containers.Store = shared
			}
			r := open(t, n)
			for id, c := range map[container.ID]struct {
				script string
				want   container.End
			}{
				"whole":  {": >a", container.End{Reason: container.Exited}},
				"lacks":  {"", container.End{Reason: container.BadOutput, Cause: container.CauseMissingOutput, ExitCode: 137}},
				"failed": {"exit 3", container.End{Reason: container.Exited, ExitCode: 3}},
			} {
				s := shell("echo said; echo kept >b; " + c.script)
				s.Outputs, s.Labels = []string{"a", "b"}, map[string]string{container.MessageLabel: container.MessagePath} // A message is optional.
				r.start(id, s)
				end := r.end(id)
				if end.Reason != c.want.Reason || end.Cause != c.want.Cause || end.ExitCode != c.want.ExitCode || end.OutputOnNode == stored ||
					strings.HasSuffix(end.Detail, "the output a") != (id == "lacks") {
					t.Errorf("%s ended as %+v", id, end)
				}
				for part, want := range map[container.Output]string{{}: "said\n", {File: "b"}: "kept\n"} {
					if got := r.readBack(id, part); got != want {
						t.Errorf("%+v of %s is %q", part, id, got)
					}
					if stored { // It was there before the end was shown.
						if chunk, err := shared.ReadOutput(t.Context(), link.LogQuery{ID: id, Output: part}); err != nil || string(chunk.Data) != want {
							t.Errorf("the store has %q for %+v of %s, %v", chunk.Data, part, id, err)
						}
					}
				}
			}
		})
	}
}

func TestATaskWhoseOutputCantBeKeptFailsByName(t *testing.T) {
	r := open(t, newNode(t, 1))
	for id, script := range map[container.ID]string{
		"folder": "mkdir out", "pipe": "mkfifo out", "loop": "ln -s out out", "memory": "echo >/dev/shm/f; ln -s /dev/shm/f out",
		"of-the-node": "ln -s /etc/passwd out", "failed": "mkdir out; exit 3",
	} {
		s := shell(script)
		s.Outputs = []string{"out"}
		if r.start(id, s); id == "failed" {
			r.expectEnd(id, container.Exited, 3)
		} else if end := r.end(id); end.Reason != container.BadOutput || end.Cause != container.CauseUnkeepableOutput || !strings.Contains(end.Detail, "the output out") {
			t.Errorf("%s ended as %+v", id, end)
		}
		linuxtest.Eventually(t, "its file is refused", func() bool {
			chunk, err := r.h.ReadLog(link.LogQuery{ID: id, Output: container.Output{File: "out"}})
			if len(chunk.Data) > 0 {
				t.Fatalf("the output of %s is %q", id, chunk.Data)
			}
			return err != nil
		})
	}
}

func TestAnImagesLinksAndTemporaryFoldersAreAsItWasBuilt(t *testing.T) {
	type entry = linuxtest.Entry
	n := newNode(t, 1)
	n.Containers.Scratch = 16 * grant.MiB
	address, _ := linuxtest.Registry(t, oci.ImageConfig{Entrypoint: []string{"sh", "-c"}, Env: []string{"PATH=/bin"}, Volumes: map[string]struct{}{"/data": {}}},
		linuxtest.Layer(t, entry{Name: "bin/busybox", Content: linuxtest.BusyBox(t), Mode: 0o755}, entry{Name: "bin/sh", Link: "busybox"},
			entry{Name: "opt/app-1/version", Content: "1", Mode: 0o644}, entry{Name: "opt/app", Link: "app-1"}, entry{Name: "removed", Content: "x", Mode: 0o644},
			entry{Name: "run/old", Mode: 0o644}, entry{Name: "var/run", Link: "/run"}, entry{Name: "replaced/old", Content: "x", Mode: 0o644}),
		linuxtest.Layer(t, entry{Name: ".wh.removed"}, entry{Name: "var/tmp/model", Content: "weights", Mode: 0o644}, entry{Name: "tmp/cache", Content: "warm", Mode: 0o644}))
	images, err := image.New(linuxtest.Containerd(t), nil)
	if err != nil {
		t.Fatal(err)
	}
	linuxtest.Eventually(t, "containerd answers", func() bool { _, err := images.Version(t.Context()); return err == nil })
	n.Containers.Access.Images = images
	r := open(t, n)
	task := func(script string) *container.Spec {
		return &container.Spec{Image: address + "/job:1", Args: []string{script}, Request: shell("").Request, Login: &container.Login{User: "me", Password: "hunter2"}}
	}

	linked := task("echo 42 >model; echo a >/tmp/same; echo b >/var/tmp/same; ln -s /opt/app/work /tmp/latest")
	linked.Dir, linked.Files = "/opt/app/work", []container.File{{Path: "/replaced", Folder: true}}
	r.expectFiles("linked", linked, map[string]string{
		"model": "42\n", "/tmp/latest/model": "42\n", "/opt/app/version": "1", "/tmp/same": "a\n", "/var/tmp/same": "b\n",
		"/removed": container.NotWritten, "/replaced/old": container.NotWritten,
	})

	given := task("cat /var/tmp/model /tmp/cache /run/token; echo /run/*")
	given.Files = []container.File{{Path: "/var/run", Folder: true}, {Path: "/var/run/token", Content: []byte("key ")}}
	if got := r.run("given", given); got != "weightswarmkey /run/token\n" {
		t.Errorf("it found %q", got)
	}

	r.run("volume", task(": >/data/new"))
	atVolume := task("test -f /data")
	atVolume.Files = []container.File{{Path: "/data", Content: []byte("x")}}
	r.run("at-volume", atVolume)

	inMemory := task("echo >/dev/shm/f")
	inMemory.Outputs = []string{"/dev/shm/f"}
	r.start("in-memory", inMemory)
	r.expectEnd("in-memory", container.FailedToStart, 127)

	r.start("unnamed", task("exec 3>/tmp/f; rm /tmp/f; dd if=/dev/zero bs=1M count=24 >&3; sleep 1000"))
	r.expectEnd("unnamed", container.OverDisk, 137)
}

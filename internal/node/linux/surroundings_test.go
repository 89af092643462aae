//go:build linux

package linux_test

import (
	"bytes"
	"errors"
	"os"
	"testing"
	"testing/fstest"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

func TestABareCommandsTwoTemporaryFoldersAreApart(t *testing.T) {
	s := shell("sort rows >/var/tmp/rows")
	s.Files = []container.File{{Path: "rows", Content: []byte("b\na\n")}}
	open(t, newNode(t, 1)).expectFiles("task", s, map[string]string{"rows": "b\na\n", "/var/tmp/rows": "a\nb\n", "/var/tmp/none": container.NotWritten})
}

func TestStoredInputIsAPipeOrAFileAsItsSourceWas(t *testing.T) {
	r := open(t, newNode(t, 1))
	for label, want := range map[string]string{container.StdinPipe: "499999\n", "file": "500000\n"} {
		s := shell("read first; wc -l </dev/stdin")
		s.Stdin, s.Labels = bytes.Repeat([]byte("x\n"), 500_000), map[string]string{container.StdinLabel: label}
		if got := r.run(container.ID(label), s); got != want {
			t.Errorf("after the first line, the %s had %q more", label, got)
		}
	}
}

// Mono complains of any other on its standard output.
func TestACommandHasTheNormalSchedulingPolicy(t *testing.T) {
	if got := open(t, newNode(t, 1)).run("task", shell("cut -d ' ' -f 41 /proc/self/stat")); got != "0\n" {
		t.Errorf("its policy is %q", got)
	}
}

func TestAnExitStandsWhileALeftoverHoldsAllOfTheContainersPIDs(t *testing.T) {
	if _, err := os.Stat("/usr/bin/python3"); err != nil {
		t.Skip("it needs /usr/bin/python3")
	}
	n := newNode(t, 2)
	n.Containers.PIDs = 32
	s := spec(128*grant.MiB, "/usr/bin/python3", "-c", `import os, time
if os.fork(): os._exit(0)
until = time.time() + 3
while time.time() < until:
    try:
        if not os.fork(): time.sleep(max(0, until - time.time())); os._exit(0)
    except BlockingIOError: pass
print("done")`)
	if got := open(t, n).run("task", s); got != "done\n" {
		t.Errorf("it wrote %q", got)
	}
}

func TestAFirstCheckpointStartsWithWhatTheImageHasInItsFolder(t *testing.T) {
	n, shared := imageNode(t), newGatedStore(t)
	close(shared.gate)
	images := linuxtest.NewFolderImages(t)
	n.Containers.Store, n.Containers.Access.Images = shared, images
	if home := images.Layers[0] + "/home/app/"; errors.Join(unix.Mkfifo(home+".pipe", 0o600), os.WriteFile(home+".\xff", nil, 0o600)) != nil {
		t.Fatal("the image can't have odd files")
	}
	r := open(t, n)
	s := inImage("app", "cd /home/app; echo *; stat -c '%U %a' tool; tool; mv tool moved; exit 1")
	s.Checkpoint, s.CheckpointKey, s.SplitStderr = "/home/app", "task", true
	for _, attempt := range [][2]string{{"first", "tool\napp 700\ntool\n"}, {"second", "moved\n"}} {
		r.start(container.ID(attempt[0]), s)
		if _, got := r.output(container.ID(attempt[0])); got != attempt[1] {
			t.Errorf("the %s attempt found %q", attempt[0], got)
		}
	}
}

func TestAnInputFolderTakesAnImagesFolderOnlyIfItsUserCouldNotWriteThere(t *testing.T) {
	r := open(t, imageNode(t))
	for user, want := range map[string]string{"root": "root 1777\napp 700\nroot 755\n", "app": "root 1777\napp 700\napp 755\n"} {
		s := inImage(user, "stat -c '%U %a' /tmp /home/app /app")
		for path, name := range map[string]string{"/tmp": "a", "/home": "app/a", "/app": "a"} {
			s.Files = append(s.Files, folderInput(t, path, fstest.MapFS{name: {Mode: 0o644}}))
		}
		if got := r.run(container.ID(user), s); got != want {
			t.Errorf("%s found %q", user, got)
		}
	}
	s := inImage("root", "true")
	s.Files = []container.File{{Path: "/tmp", Content: []byte("x")}}
	r.start("file", s)
	r.expectEnd("file", container.FailedToStart, 127)
}

//go:build linux

package linux_test

import (
	"errors"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/container"
)

func TestAFileSystemInsideASharedFolderIsSharedToo(t *testing.T) {
	r, shared, _ := mountNode(t)
	disk := shared + "/disk"
	if err := errors.Join(os.Mkdir(disk, 0o777), unix.Mount("disk", disk, "tmpfs", 0, "mode=777"), os.WriteFile(disk+"/rows", []byte("rows\n"), 0o644)); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = unix.Unmount(disk, unix.MNT_DETACH) })
	r.run("bare", shell("cd "+disk+"; cp rows bare"))
	r.run("image", mounting(inImage("", "cd /in/disk; cp rows image"), "", container.Mount{Source: shared, Target: "/in"}))
	if got := readFile(disk+"/bare") + readFile(disk+"/image"); got != "rowsrows" {
		t.Errorf("they left %q there", got)
	}
}

func TestASharedFolderThatIsNamedThroughALinkShowsNothingHidden(t *testing.T) {
	n := newNode(t, 1)
	real, link := n.File("real"), n.File("link")
	if err := errors.Join(os.MkdirAll(real+"/keys", 0o755), os.WriteFile(real+"/keys/key", []byte("secret"), 0o644), os.Symlink("real", link)); err != nil {
		t.Fatal(err)
	}
	n.Containers.Shared, n.Containers.Hidden = []string{link}, []string{real + "/keys"}
	if got := open(t, n).run("task", shell("cd "+link+"; ls; cat keys/key 2>/dev/null; true")); got != "keys\n" {
		t.Errorf("it found %q", got)
	}
}

func TestAVisibleFolderInsideASharedOneIsReadOnly(t *testing.T) {
	notEmulated(t)
	n := imageNode(t)
	shared := n.Share
	for _, dir := range []string{"", "/sets", "/sets/inner", "/sets/inner/out"} {
		if err := errors.Join(os.MkdirAll(shared+dir, 0o777), os.Chmod(shared+dir, 0o777)); err != nil {
			t.Fatal(err)
		}
	}
	n.Containers.Visible, n.Containers.Shared = []string{shared + "/sets/inner"}, []string{shared, shared + "/sets/inner/out"}
	r := open(t, n)
	const script = `; exec 2>/dev/null
		for dir in . sets sets/inner sets/inner/out; do touch $dir/new && echo $dir; done
		for dir in sets/inner sets; do mv $dir $dir.old && echo moved $dir; done; true`
	for id, spec := range map[container.ID]*container.Spec{
		"bare":  shell("cd " + shared + script),
		"image": mounting(inImage("", "cd /in"+script), "", container.Mount{Source: shared, Target: "/in"}),
	} {
		if got := r.run(id, spec); got != ".\nsets\nsets/inner/out\n" {
			t.Errorf("%s could write to %q", id, got)
		}
	}
}

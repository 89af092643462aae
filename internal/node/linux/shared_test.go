//go:build linux

package linux_test

import (
	"errors"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/base/knownbug"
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
	n := newNode(t, 1)
	inner := n.File("inner")
	if err := errors.Join(os.Mkdir(inner, 0o777), os.Chmod(inner, 0o777)); err != nil {
		t.Fatal(err)
	}
	n.Containers.Visible = []string{inner}
	var broken error
	if open(t, n).run("task", shell("touch "+inner+"/new 2>/dev/null; ls "+inner)) != "" {
		broken = errors.New("a task wrote there")
	}
	knownbug.Shows(t, "visible-inside-shared", "wrote there", broken)
}

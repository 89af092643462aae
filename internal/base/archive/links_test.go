//go:build linux

package archive

import (
	"archive/tar"
	"bytes"
	"os"
	"runtime"
	"syscall"
	"testing"
)

// wantSecondName unpacks ck/seed and its second name beside a folder ck, and checks that only that name is added there.
func wantSecondName(t *testing.T, dir string, skip func(string) bool) {
	t.Helper()
	var packed bytes.Buffer
	w := tar.NewWriter(&packed)
	check(t, w.WriteHeader(&tar.Header{Name: "ck/seed", Mode: 0o750, Size: 5}))
	_, err := w.Write([]byte("input"))
	check(t, err, w.WriteHeader(&tar.Header{Name: "second", Typeflag: tar.TypeLink, Linkname: "ck/seed"}), w.Close())
	root, err := os.OpenRoot(dir)
	check(t, err)
	defer root.Close()
	check(t, UnpackExcept(root, &packed, Caller, skip))
	got, unread := root.ReadFile("second")
	info, lost := root.Stat("second")
	entries, err := os.ReadDir(dir)
	if check(t, unread, lost, err); string(got) != "input" || info.Mode() != 0o750 || len(entries) != 2 {
		t.Errorf("the second name has %q and the mode %v, among %v", got, info.Mode(), entries)
	}
}

func TestASecondNameOfASkippedFileHasTheArchivesContent(t *testing.T) {
	dir := t.TempDir()
	check(t, os.Mkdir(dir+"/ck", 0o700), os.WriteFile(dir+"/ck/seed", []byte("saved"), 0o600))
	wantSecondName(t, dir, func(name string) bool { return name == "ck/seed" })
	if got, err := os.ReadFile(dir + "/ck/seed"); string(got) != "saved" {
		t.Errorf("the skipped file has %q; %v", got, err)
	}
}

func TestASecondNameAcrossAMountIsACopy(t *testing.T) {
	dir := t.TempDir()
	runtime.LockOSThread() // The thread ends with the test, and its mounts with it.
	if err := syscall.Unshare(syscall.CLONE_NEWNS); err != nil {
		t.Skipf("it needs root, for a mount: %v", err)
	}
	check(t, syscall.Mount("", "/", "", syscall.MS_REC|syscall.MS_PRIVATE, ""))
	check(t, os.Mkdir(dir+"/ck", 0o700), syscall.Mount("tmpfs", dir+"/ck", "tmpfs", 0, ""))
	defer func() { check(t, syscall.Unmount(dir+"/ck", syscall.MNT_DETACH)) }()
	wantSecondName(t, dir, skipNone)
}

//go:build linux

package linux

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestAFileSystemThatOnlySubletWritesToIsKnown(t *testing.T) {
	top := t.TempDir()
	must := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	mount := func(source, at, kind string, flags uintptr) {
		at = filepath.Join(top, at)
		must(os.MkdirAll(at, 0o700))
		if err := syscall.Mount(source, at, kind, flags, ""); errors.Is(err, syscall.EPERM) {
			t.Skip("this test needs the right to mount")
		} else if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { must(syscall.Unmount(at, syscall.MNT_DETACH)) })
	}
	for _, at := range []string{"own", "only-scratch/scratch", "roomy", "shared"} {
		mount("disk", at, "tmpfs", 0)
	}
	for _, dir := range []string{"own/logs", "roomy/lost+found", "shared/lib/sublet", "shared/database"} {
		must(os.MkdirAll(filepath.Join(top, dir), 0o700))
	}
	mount(filepath.Join(top, "shared/lib/sublet"), "bound", "", syscall.MS_BIND)
	must(os.Symlink("own", filepath.Join(top, "linked")))
	for state, own := range map[string]bool{
		"own": true, "linked": true, "only-scratch": true, "roomy/not/yet": true, "shared/lib/sublet": false, "bound": false, "plain": false,
	} {
		if err := CheckOwnDisk(filepath.Join(top, state)); (err == nil) != own {
			t.Errorf("%s: %v", state, err)
		}
	}
}

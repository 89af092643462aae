//go:build linux

// Package scratchtest makes disks that fail.
package scratchtest

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

// ThinDisk mounts on dir a disk that is larger than its pool. The result has that fail some writes, and mends it.
func ThinDisk(t testing.TB, dir string) (failWrites func()) {
	check := func(errs ...error) {
		t.Helper()
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
	}
	pool := t.TempDir()
	image := filepath.Join(pool, "disk")
	if err := unix.Mount("pool", pool, "tmpfs", 0, "size=64m"); err != nil {
		t.Skip("this test needs the right to mount:", err)
	}
	t.Cleanup(func() { check(unix.Unmount(pool, unix.MNT_DETACH)) })
	check(os.MkdirAll(dir, 0o700))
	check(os.WriteFile(image, make([]byte, 8<<20), 0o600)) // The file system's own tables are in there.
	check(os.Truncate(image, 64<<20))
	const script = `PATH=$PATH:/usr/sbin; mkfs.ext4 -q -b 4096 -O ^has_journal -E nodiscard "$0" && mount -o loop,noinit_itable "$0" "$1"`
	if said, err := exec.CommandContext(t.Context(), "sh", "-c", script, image, dir).CombinedOutput(); err != nil {
		t.Skipf("this test needs mkfs.ext4 and a loop device: %s", said)
	}
	t.Cleanup(func() { check(unix.Unmount(dir, unix.MNT_DETACH)) })
	return func() {
		f, err := os.Create(filepath.Join(dir, ".written"))
		check(err, unix.Mount("", pool, "", unix.MS_REMOUNT, "size=16m"))
		_, err = f.Write(make([]byte, 20<<20))
		check(err)
		if unix.SyncFileRange(int(f.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT) == nil {
			t.Fatal("the disk took it all")
		}
		check(unix.Mount("", pool, "", unix.MS_REMOUNT, "size=64m"), os.Remove(f.Name()), f.Close())
	}
}

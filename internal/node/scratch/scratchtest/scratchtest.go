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

func check(t testing.TB, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// mountThin mounts on dir a disk that takes each new block from a pool.
func mountThin(t testing.TB, dir string) (pool string) {
	pool = t.TempDir()
	image := filepath.Join(pool, "disk")
	if err := unix.Mount("pool", pool, "tmpfs", 0, "size=64m"); err != nil {
		t.Skip("this test needs the right to mount:", err)
	}
	t.Cleanup(func() { check(t, unix.Unmount(pool, unix.MNT_DETACH)) })
	check(t, os.MkdirAll(dir, 0o700))
	check(t, os.WriteFile(image, make([]byte, 8<<20), 0o600)) // The file system's own tables are in there.
	check(t, os.Truncate(image, 64<<20))
	const script = `PATH=$PATH:/usr/sbin; mkfs.ext4 -q -b 4096 -O ^has_journal -E nodiscard "$0" && mount -o loop,noinit_itable "$0" "$1"`
	if said, err := exec.CommandContext(t.Context(), "sh", "-c", script, image, dir).CombinedOutput(); err != nil {
		t.Skipf("this test needs mkfs.ext4 and a loop device: %s", said)
	}
	t.Cleanup(func() { check(t, unix.Unmount(dir, unix.MNT_DETACH)) })
	return pool
}

// Thin is a disk that takes each new block from a pool.
type Thin struct {
	Dir  string
	t    testing.TB
	pool string
}

// NewThin mounts one for the rest of a test.
func NewThin(t testing.TB) Thin {
	dir := t.TempDir()
	return Thin{dir, t, mountThin(t, dir)}
}

func (d Thin) run(script string) {
	said, err := exec.CommandContext(d.t.Context(), "sh", "-c", "PATH=$PATH:/usr/sbin; "+script, filepath.Join(d.pool, "disk"), d.Dir).CombinedOutput()
	if err != nil {
		d.t.Fatalf("%s: %s", script, said)
	}
}

// WhileFull runs f while the pool has no block to give.
func (d Thin) WhileFull(f func()) {
	d.run(`sync -f "$1" && fstrim "$1" && ! cat /dev/zero >"$0.filler"`)
	defer d.run(`rm "$0.filler"`)
	f()
}

// Reboot syncs the disk, and leaves nothing of it in the page cache.
func (d Thin) Reboot() {
	d.run(`sync -f "$1" || true`) // It reports earlier failures too.
	d.LosePower()
}

// LosePower mounts a copy of the disk as it is. The same one would keep its cache while another namespace had it mounted.
func (d Thin) LosePower() {
	d.run(`cp --sparse=always "$0" "$0.cut" && mv "$0.cut" "$0" && umount -l "$1" && mount -o loop,noinit_itable "$0" "$1"`)
}

// LeaveOnlyInCache zeroes a file's blocks beneath its clean pages, which is what a failed sync leaves.
func (d Thin) LeaveOnlyInCache(path string) {
	inside, err := filepath.Rel(d.Dir, path)
	check(d.t, err)
	d.run(`set -e; sync -f "$1"; cat "$1/` + inside + `" >/dev/null; blocks=$(debugfs -R "blocks ` + inside + `" "$0"); test -n "$blocks"
		for b in $blocks; do dd if=/dev/zero of="$0" bs=4096 seek=$b count=1 conv=notrunc; done`)
}

// ThinDisk mounts on dir a disk that is larger than its pool. The result has that fail some writes, and mends it.
func ThinDisk(t testing.TB, dir string) (failWrites func()) {
	pool := mountThin(t, dir)
	return func() {
		f, err := os.Create(filepath.Join(dir, ".written"))
		check(t, err, unix.Mount("", pool, "", unix.MS_REMOUNT, "size=16m"))
		_, err = f.Write(make([]byte, 20<<20))
		check(t, err)
		if unix.SyncFileRange(int(f.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT) == nil {
			t.Fatal("the disk took it all")
		}
		check(t, unix.Mount("", pool, "", unix.MS_REMOUNT, "size=64m"), os.Remove(f.Name()), f.Close())
	}
}

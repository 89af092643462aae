//go:build linux

package daemon

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/container"
)

// thinDisk puts scratch space on a disk that is larger than its pool. The result has that fail some writes, and mends it.
func (c *cluster) thinDisk() (failWrites func()) {
	pool, scratch := c.t.TempDir(), filepath.Join(c.StateDir, "scratch")
	image := filepath.Join(pool, "disk")
	sure(0, os.MkdirAll(scratch, 0o700))
	sure(0, unix.Mount("pool", pool, "tmpfs", 0, "size=64m"))
	c.t.Cleanup(func() { sure(0, unix.Unmount(pool, unix.MNT_DETACH)) })
	sure(0, os.WriteFile(image, make([]byte, 8<<20), 0o600)) // The file system's own tables are in there.
	sure(0, os.Truncate(image, 64<<20))
	const script = `PATH=$PATH:/usr/sbin; mkfs.ext4 -q -b 4096 -O ^has_journal -E nodiscard "$0" && mount -o loop,noinit_itable "$0" "$1"`
	if said, err := exec.CommandContext(c.t.Context(), "sh", "-c", script, image, scratch).CombinedOutput(); err != nil {
		c.t.Skipf("this test needs mkfs.ext4 and a loop device: %s", said)
	}
	c.t.Cleanup(func() { sure(0, unix.Unmount(scratch, unix.MNT_DETACH)) })
	return func() {
		f := sure(os.Create(filepath.Join(scratch, ".written")))
		sure(0, unix.Mount("", pool, "", unix.MS_REMOUNT, "size=16m"))
		sure(f.Write(make([]byte, 20<<20)))
		if unix.SyncFileRange(int(f.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT) == nil {
			c.t.Fatal("the disk took it all")
		}
		sure(0, unix.Mount("", pool, "", unix.MS_REMOUNT, "size=64m"))
		sure(0, os.Remove(f.Name()))
		sure(0, f.Close())
	}
}

func TestADiskThatFailedAWriteGivesNoSuccess(t *testing.T) {
	underEither(t, func(c *cluster, leave, back func()) {
		failWrites := c.thinDisk()
		c.launch()
		c.halves("task", "true")
		stamper := c.stamper(0)
		leave()
		failWrites()
		disk := sure(os.Open(filepath.Join(c.StateDir, "scratch")))
		_, _ = unix.Syncfs(int(disk.Fd())), disk.Close() // Once the kernel has told one program, it tells none that comes later.
		c.awaitFault()
		c.Signal("rest")
		c.Signal("task")
		back()
		if end := c.end("task"); end.Reason != container.NodeFault || !strings.Contains(end.Detail, "failed a write") {
			c.t.Errorf("it ended as %+v", end)
		}
		c.awaitExit(stamper) // It may note the fault later than the agent.
		c.script("next", "", "true")
		c.expectEnd("next", container.Exited, 0)
	})
}

func TestAWriteThatFailedBeforeAContainerBeganDoesNotCountAgainstIt(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	c.thinDisk()()
	c.launch()
	c.script("task", "", "true")
	c.expectEnd("task", container.Exited, 0)
}

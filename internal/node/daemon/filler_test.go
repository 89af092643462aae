//go:build linux

package daemon

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/linux"
)

// The disks with project quotas are those that .ci/kernel makes.
func TestATaskThatFillsADiskIsEvictedAloneAndItsNeighbourFinishes(t *testing.T) {
	const reserve, room = 256 * grant.MiB, 72 * grant.MiB
	for _, disk := range append(filepath.SplitList(os.Getenv("SUBLET_TEST_QUOTA_DISKS")), "tmpfs", "volume") {
		t.Run(filepath.Base(disk), func(t *testing.T) {
			c := newCluster(t, 1, "--disk-reserve="+reserve.String(), "--scratch-disk="+room.String())
			sure(0, os.MkdirAll(c.StateDir, 0o700))
			switch disk {
			case "volume":
			case "tmpfs":
				sure(0, syscall.Mount("disk", c.StateDir, "tmpfs", 0, fmt.Sprintf("size=%d,nr_inodes=100000", reserve+room)))
			default: // All of it, so that it is the state folder's own.
				t.Cleanup(func() {
					for _, left := range sure(filepath.Glob(disk + "/*")) {
						sure(0, os.RemoveAll(left))
					}
				})
				sure(0, syscall.Mount(disk, c.StateDir, "", syscall.MS_BIND, ""))
				ballast := sure(os.Create(filepath.Join(disk, "ballast")))
				sure(0, syscall.Fallocate(int(ballast.Fd()), 0, 0, int64(sure(linux.ReadDisk(disk)).Bytes-reserve-room)))
				sure(0, ballast.Close())
			}
			if disk != "volume" {
				t.Cleanup(func() { sure(0, syscall.Unmount(c.StateDir, syscall.MNT_DETACH)) })
			}
			c.launch()
			c.halves("neighbour", "echo second | tee -a result")
			for _, id := range []container.ID{"filler", "its-next-try"} {
				c.start(id, &container.Spec{
					Command: []string{"sh", "-c", "dd if=/dev/zero of=big bs=1M count=80; sleep 3600"},
					Request: grant.Resources{CPU: 500, Memory: 128 * grant.MiB},
				})
				if end := c.end(id); end.Reason != container.NodeFault || end.Cause != container.CauseFilledDisk {
					t.Fatalf("%s ended as %+v", id, end)
				}
			}
			c.Signal("rest")
			c.Signal("neighbour")
			c.expectEnd("neighbour", container.Exited, 0)
			if result, _ := c.wholeOutput("neighbour", container.Output{File: "result"}); result != "first\nsecond\n" {
				t.Errorf("the neighbour's result is %q", result)
			}
		})
	}
}

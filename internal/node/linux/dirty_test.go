//go:build linux

package linux_test

import (
	"os/exec"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

func TestAWriterWaitsUntilItsDirtyPagesAreWrittenAndItsNeighbourDoesNot(t *testing.T) {
	n := newNode(t, 1)
	disk := n.File("disk") // Of its own, which no other program syncs.
	const script = `PATH=$PATH:/usr/sbin; mkdir "$1" && truncate -s 128M "$0" && mkfs.ext4 -q -b 4096 -O ^has_journal "$0" && mount -o loop "$0" "$1" && chmod 777 "$1"`
	if said, err := exec.CommandContext(t.Context(), "sh", "-c", script, filepath.Join(t.TempDir(), "image"), disk).CombinedOutput(); err != nil {
		t.Skipf("this test needs mkfs.ext4 and a loop device: %s", said)
	}
	t.Cleanup(func() { _ = unix.Unmount(disk, unix.MNT_DETACH) })
	n.Containers.Shared = append(n.Containers.Shared, disk)
	r := open(t, n)
	idle := "echo ready; until [ -e " + n.File("end") + " ]; do sleep 0.1; "
	r.start("quiet", spec(64*grant.MiB, "sh", "-c", idle+"done"))
	// It writes again and again, since the kernel may write the pages out before a step has seen them.
	r.start("writer", spec(256*grant.MiB, "sh", "-c", idle+"[ -e "+n.File("enough")+" ] || dd if=/dev/zero of="+disk+"/data bs=1M count=64 conv=notrunc || exit; done"))
	r.hear("quiet", "ready")
	r.hear("writer", "ready")
	waits := func(id string) bool {
		limits, err := n.Batch().Leaf("c-" + id).Limits()
		if err != nil {
			t.Fatal(err)
		}
		return limits.CPU != 0
	}
	r.with(func() {
		r.limits.Dirty = 16 * grant.MiB
		linuxtest.Eventually(t, "the writer waits", func() bool { r.stepLocked(); return waits("writer") })
		if waits("quiet") {
			t.Error("one that wrote nothing waits too")
		}
	})
	n.Signal("enough")
	r.until("the writer runs again", func() bool { return !waits("writer") })
	n.Signal("end")
	r.expectEnd("writer", container.Exited, 0)
}

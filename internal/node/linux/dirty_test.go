//go:build linux

package linux_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/knownbug"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/linux/linuxtest"
	"sublet.example/sublet/mono"
)

// shareDisk returns a shared folder on a disk of its own, which no other program syncs.
func shareDisk(t *testing.T, n *linuxtest.Node) string {
	disk := n.File("disk")
	const script = `PATH=$PATH:/usr/sbin; mkdir "$1" && truncate -s 512M "$0" && mkfs.ext4 -q -b 4096 -O ^has_journal "$0" && mount -o loop "$0" "$1" && chmod 777 "$1"`
	if said, err := exec.CommandContext(t.Context(), "sh", "-c", script, filepath.Join(t.TempDir(), "image"), disk).CombinedOutput(); err != nil {
		t.Skipf("this test needs mkfs.ext4 and a loop device: %s", said)
	}
	t.Cleanup(func() { _ = unix.Unmount(disk, unix.MNT_DETACH) })
	n.Containers.Shared = append(n.Containers.Shared, disk)
	return disk
}

func TestAWriterWaitsUntilItsDirtyPagesAreWrittenAndItsNeighbourDoesNot(t *testing.T) {
	n := newNode(t, 1)
	disk := shareDisk(t, n)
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

func TestAWriterThatNoQuotaStopsIsHeldByItsMemoryLimitAndFinishes(t *testing.T) {
	n := newNode(t, 1)
	if n.Scope.Parent.V2 {
		t.Skip("v2 makes it wait")
	}
	data := shareDisk(t, n) + "/data"
	r := open(t, n)
	const request = 900 * grant.MiB
	// It makes its one call again and again, since that may be over before two steps have seen it.
	r.start("writer", spec(request, "sh", "-c", "echo ready; until [ -e "+n.File("enough")+" ]; do rm -f "+data+"; dd if=/dev/zero of="+data+
		" bs=384M count=1 || exit; done; until [ -e "+n.File("end")+" ]; do sleep 0.1; done"))
	r.hear("writer", "ready")
	limits := func() grant.Resources {
		limits, err := n.Batch().Leaf("c-writer").Limits()
		if err != nil {
			t.Fatal(err)
		}
		return limits
	}
	r.with(func() {
		r.limits.Dirty = 16 * grant.MiB
		linuxtest.Eventually(t, "its limit is lowered", func() bool { r.stepLocked(); return limits().Memory < request })
	})
	n.Signal("enough")
	r.until("it runs again", func() bool {
		is := limits()
		return is.CPU == 0 && is.Memory >= request
	})
	n.Signal("end")
	r.expectEnd("writer", container.Exited, 0)
}

// unwritten returns a group's pages that are dirty, or on their way to a disk.
func unwritten(t *testing.T, g cgroup.Group) grant.Bytes {
	meter, err := g.Meter()
	if err != nil {
		t.Fatal(err)
	}
	defer meter.Close()
	usage, err := meter.Memory()
	if err != nil {
		t.Fatal(err)
	}
	return usage.Dirty
}

func TestOneLongWriteToScratchSpaceKeepsToTheBoundOnDirtyPagesWhileNoAgentSteps(t *testing.T) {
	n := newNode(t, 1)
	if bounded, _ := filepath.Glob("/sys/class/bdi/*/max_bytes"); n.Scope.Parent.V2 || len(bounded) == 0 {
		t.Skip("this test needs cgroup v1 and Linux 6.2")
	}
	const allowed = 32 * grant.MiB
	r := open(t, n)
	r.with(func() {
		r.limits.Dirty = allowed
		r.stepLocked()
	})
	r.start("writer", spec(600*grant.MiB, "sh", "-ec", "echo ready; until [ -e "+n.File("go")+" ]; do sleep 0.02; done; "+
		"dd if=/dev/zero of=data bs=200M count=1 iflag=fullblock; : >"+n.File("written")+"; until [ -e "+n.File("end")+" ]; do sleep 0.1; done"))
	r.hear("writer", "ready")
	var most grant.Bytes
	r.with(func() {
		r.arm(mono.Now().Add(linuxtest.Patience)) // The keeper stays out too.
		n.Signal("go")
		linuxtest.Eventually(t, "it has written", func() bool {
			_, err := os.Stat(n.File("written"))
			most = max(most, unwritten(t, n.Batch().Leaf("c-writer")))
			return err == nil
		})
	})
	if most > 2*allowed {
		t.Errorf("it had %v dirty", most)
	}
	n.Signal("end")
	r.expectEnd("writer", container.Exited, 0)
}

func TestATaskThatRewritesOneSmallFileDoesNotWaitForTheDiskEachTime(t *testing.T) {
	n := newNode(t, 1)
	data := shareDisk(t, n) + "/data"
	r := open(t, n)
	r.start("a", spec(256*grant.MiB, "sh", "-c", "echo ready; while dd if=/dev/zero of="+data+" bs=1M count=64 conv=notrunc; do :; done"))
	r.hear("a", "ready")
	var broken error
	r.with(func() {
		r.limits.Dirty = 16 * grant.MiB
		for waits, waiting, began := 0, false, time.Now(); broken == nil && time.Since(began) < linuxtest.Patience; time.Sleep(2 * time.Millisecond) {
			r.stepLocked()
			limits, err := n.Batch().Leaf("c-a").Limits()
			if err != nil {
				t.Fatal(err)
			}
			if limits.CPU != 0 && !waiting {
				waits++
			}
			if waiting = limits.CPU != 0; waits == 3 {
				broken = errors.New("it waits again and again for the same pages")
			}
		}
	})
	r.kill("a", container.Stopped)
	knownbug.Shows(t, "rewritten-file-crawls", "again and again", broken)
}

func TestALentPodWaitsUntilItsDirtyPagesAreWritten(t *testing.T) {
	n := newPodNode(t)
	disks := filepath.SplitList(os.Getenv("SUBLET_TEST_QUOTA_DISKS"))
	if len(disks) == 0 {
		t.Skip("this test needs a disk that nothing else syncs, in SUBLET_TEST_QUOTA_DISKS")
	}
	volume, err := os.MkdirTemp(disks[0], "volume") //nolint:usetesting // It must be on that disk.
	n.must(err)
	t.Cleanup(func() { _ = os.RemoveAll(volume) })
	quiet, writer := n.admit("quiet"), n.admit("writer")
	writer.sandbox.Volumes = []string{volume}
	quiet.run("main", 64*grant.MiB)
	writer.run("main", 192*grant.MiB)
	write := func() {
		dir, err := os.Open(writer.gate.Group.Child("main").String())
		n.must(err)
		dd := exec.CommandContext(t.Context(), "dd", "if=/dev/zero", "of="+volume+"/data", "bs=1M", "count=64", "conv=notrunc")
		dd.SysProcAttr = &syscall.SysProcAttr{UseCgroupFD: true, CgroupFD: int(dir.Fd())}
		n.must(errors.Join(dd.Run(), dir.Close()))
	}
	waits := func(p *testPod) bool {
		limits, err := p.gate.Group.Limits()
		n.must(err)
		return limits.CPU != 0
	}
	n.with(func() {
		n.limits.Dirty = 16 * grant.MiB
		// It writes again and again, since the pages may be written out before a step has seen them.
		linuxtest.Eventually(t, "the writer waits", func() bool { write(); n.stepLocked(); return waits(writer) })
		if waits(quiet) {
			t.Error("one that wrote nothing waits too")
		}
	})
	n.until("the writer runs again", func() bool { return !waits(writer) })
}

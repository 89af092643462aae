//go:build linux

package linux_test

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/linux"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

func TestBatchsIOIsLimitedWhileAServiceUsesADiskAndNoVictimIsHurried(t *testing.T) {
	n := newNode(t, 1)
	n.DiskRate = 4 * grant.MiB
	db := n.Service("db", "say", "await="+n.File("write"), "cache=2Mi", "say", "await="+n.File("commit"), "commit")
	db.Heard()
	if _, err := db.Group.IOWait(); err != nil {
		t.Skip("the kernel does not track pressure")
	}
	r := open(t, n, linux.Rule{Cgroup: "db"})
	r.realPace.Store(true) // The kernel drops the waits of a group that was active for under a tick since its pressure was last read.
	limited := func() bool {
		dir := n.Batch().Dirs[cgroup.IO]
		return strings.Contains(readFile(filepath.Join(dir, "io.max"))+readFile(filepath.Join(dir, "blkio.throttle.write_bps_device")), "4194304")
	}
	began := time.Now()
	before, _ := db.Group.IOWait()
	r.until("the agent has looked at the service", func() bool { return time.Since(began) > 1200*time.Millisecond })
	n.Signal("write")
	db.Heard()
	if after, _ := db.Group.IOWait(); after == before {
		t.Skip("the temporary folder is not on a disk")
	}
	began = time.Now()
	r.until("it has looked again", func() bool { return time.Since(began) > 1200*time.Millisecond })
	if limited() {
		t.Error("batch is limited beside a service that waited only once")
	}

	n.Signal("commit")
	linuxtest.Eventually(t, "batch is limited", limited)
	began = time.Now()
	r.run("writer", shell("dd if=/dev/zero of=/tmp/out bs=1M count=8 conv=fsync"))
	if took := time.Since(began); took < time.Second {
		t.Errorf("8 MiB were written in %v, at a limit of 4 MiB a second", took)
	}

	r.start("syncer", spec(256*grant.MiB, "sh", "-c", "dd if=/dev/zero of=/tmp/out bs=1M count=128; echo syncing; sync /tmp/out"))
	r.hear("syncer", "syncing")
	time.Sleep(300 * time.Millisecond)
	began = time.Now()
	r.kill("syncer", container.Stopped)
	if r.end("syncer"); time.Since(began) > 15*time.Second {
		t.Errorf("a victim that waited for its writes took %v to die", time.Since(began))
	}

	linuxtest.Eventually(t, "batch is limited again", limited)
	r.with(func() { r.limits.Hurry = true })
	began = time.Now()
	if linuxtest.Eventually(t, "the limit is lifted", func() bool { return !limited() }); time.Since(began) > 15*time.Second {
		t.Error("it only ran out")
	}
}

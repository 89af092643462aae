//go:build linux

package daemon

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

// awaitHeartbeat returns once the agent or the disk watchdog has made a whole heartbeat.
func (c *cluster) awaitHeartbeat() {
	c.t.Helper()
	twin := sure(filepath.Glob(c.RunDir + "/*/.stamp"))[0]
	for range 3 { // Each of the two may be in the middle of one.
		before := sure(os.Stat(twin)).Size()
		linuxtest.Eventually(c.t, "a heartbeat is made", func() bool { return sure(os.Stat(twin)).Size() != before })
	}
}

// underEither runs a story with an agent, and again without one between its calls of leave and back: with a keeper, and with none.
func underEither(t *testing.T, story func(c *cluster, leave, back func())) {
	t.Run("agent", func(t *testing.T) {
		t.Parallel()
		story(newCluster(t, 1), func() {}, func() {})
	})
	t.Run("keeper", func(t *testing.T) {
		t.Parallel()
		c := newCluster(t, 1)
		story(c, func() { c.stop(syscall.SIGKILL) }, c.launch)
	})
	t.Run("neither", func(t *testing.T) {
		t.Parallel()
		c := newCluster(t, 1)
		story(c, c.killBoth, c.launch)
	})
}

func (c *cluster) awaitFile(name string) {
	c.t.Helper()
	linuxtest.Eventually(c.t, name+" is there", func() bool {
		_, err := os.Stat(c.File(name))
		return err == nil
	})
}

func TestASnapshotThatIsPutBackUnderARunningContainerIsNoticed(t *testing.T) {
	underEither(t, func(c *cluster, leave, back func()) {
		c.launch()
		c.halves("task", "echo second >>result; : >"+c.File("written"))
		leave()
		putBack := c.snapshot(filepath.Join(c.StateDir, "scratch"))
		c.Signal("rest")
		c.awaitFile("written")
		c.awaitHeartbeat()
		putBack()
		c.Signal("task")
		back()
		c.expectEnd("task", container.NodeFault, 137)
		c.script("next", "", "true")
		c.expectEnd("next", container.Exited, 0)
	})
}

func TestADiskThatWasFullForAWhileGivesNoSuccess(t *testing.T) {
	underEither(t, func(c *cluster, leave, back func()) {
		scratch := filepath.Join(c.StateDir, "scratch")
		sure(0, os.MkdirAll(scratch, 0o700))
		sure(0, syscall.Mount("disk", scratch, "tmpfs", 0, "size=32m"))
		c.t.Cleanup(func() { sure(0, syscall.Unmount(scratch, syscall.MNT_DETACH)) })
		c.launch()
		c.halves("task", "head -c 100000 /dev/zero >>result || : >"+c.File("refused"))
		leave()
		hog := sure(os.Create(filepath.Join(scratch, ".hog")))
		var room syscall.Statfs_t
		sure(0, syscall.Statfs(scratch, &room))
		sure(hog.Write(make([]byte, (int64(room.Bavail)-4)*room.Bsize))) // The agent's own writes still fit.
		c.Signal("rest")
		linuxtest.Eventually(c.t, "a write is refused", func() bool {
			_, err := os.Stat(c.File("refused"))
			return err == nil || !c.running("task")
		})
		if c.running("task") {
			c.awaitFault()
		}
		sure(0, hog.Truncate(0))
		sure(0, hog.Close())
		c.Signal("task")
		back()
		c.expectEnd("task", container.NodeFault, 137)
	})
}

func (c *cluster) awaitFault() {
	c.t.Helper()
	linuxtest.Eventually(c.t, "the fault is noted", func() bool { return len(sure(filepath.Glob(c.RunDir+"/*/disk-fault"))) > 0 })
}

func TestANodeWhoseDiskHangsGivesUpItsWorkUntilItIsBack(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	c.launch()
	heartbeats := filepath.Join(c.StateDir, "scratch", ".stamp")
	sure(0, syscall.Mkfifo(heartbeats, 0o600)) // Opening it hangs.
	c.script("stuck", "", "true")
	c.until("the node offers nothing", func() bool { return c.terms.Target.CPU == 0 })
	if end := c.end("stuck"); end.Reason != container.NodeFault || !strings.Contains(end.Detail, "has taken no write") {
		t.Errorf("it ended as %+v", end)
	}
	sure(0, os.Rename(heartbeats, heartbeats+".old"))
	defer sure(os.OpenFile(heartbeats+".old", os.O_RDWR, 0)).Close()
	c.until("the node lends again", func() bool { return c.terms.Target.CPU > 0 })
	c.script("next", "", "true")
	c.expectEnd("next", container.Exited, 0)
}

// diskWatchdog waits for one other than the given one, and returns its PID.
func (c *cluster) diskWatchdog(not int) (pid int) {
	c.t.Helper()
	linuxtest.Eventually(c.t, "a disk watchdog runs", func() bool {
		return slices.ContainsFunc(sure(filepath.Glob("/proc/[0-9]*")), func(dir string) bool {
			if name, _ := os.ReadFile(dir + "/comm"); string(name) != "sublet-stamper\n" {
				return false
			}
			input, _ := os.Readlink(dir + "/fd/0")
			pid = sure(strconv.Atoi(filepath.Base(dir)))
			return pid != not && strings.HasPrefix(input, c.RunDir+"/")
		})
	})
	return pid
}

func (c *cluster) awaitExit(pid int) {
	c.t.Helper()
	linuxtest.Eventually(c.t, "it has closed its files", func() bool {
		return len(sure(filepath.Glob("/proc/"+strconv.Itoa(pid)+"/task/*/fd/*"))) == 0
	})
}

func TestAnExitIsNoSuccessIfNothingWatchedItsDisk(t *testing.T) {
	for _, disk := range []string{"own", "volume"} {
		t.Run(disk, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 1)
			scratch := filepath.Join(c.StateDir, "scratch")
			if disk == "own" {
				sure(0, os.MkdirAll(scratch, 0o700))
				sure(0, syscall.Mount("disk", scratch, "tmpfs", 0, "size=32m"))
				t.Cleanup(func() { sure(0, syscall.Unmount(scratch, syscall.MNT_DETACH)) })
			}
			c.launch()
			c.halves("task", "echo second >>result; : >"+c.File("written"))
			c.killBoth()
			diskWatchdog := c.diskWatchdog(0)
			c.signal(diskWatchdog, syscall.SIGKILL)
			c.awaitExit(diskWatchdog)
			putBack := diskFaults["snapshot"](scratch)
			c.Signal("rest")
			c.awaitFile("written")
			putBack()
			c.exitUnwatched("task")
			c.launch()
			c.expectEnd("task", container.NodeFault, 137)
			c.script("next", "", "true")
			c.expectEnd("next", container.Exited, 0)
		})
	}
}

func TestADiskWatchdogIsReplacedAndLeavesWithTheLastContainer(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	c.launch()
	c.lastWords("task")
	first := c.diskWatchdog(0)
	c.signal(first, syscall.SIGKILL)
	second := c.diskWatchdog(first)
	c.killBoth()
	c.exitUnwatched("task")
	c.launch()
	c.expectLastWords("task")
	c.awaitExit(second)
}

func TestADiskWatchdogThatStoodStillStaysWithItsContainers(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	c.launch()
	c.lastWords("task")
	c.diskWatchdog(0)
	c.killBoth()
	release := c.holdDiskWatchdog()
	time.Sleep(4 * time.Second) // Longer than it outlasts the last container.
	release()
	c.awaitHeartbeat()
	c.exitUnwatched("task")
	c.launch()
	c.expectLastWords("task")
}

// holdDiskWatchdog keeps it between two heartbeats until the result is called.
func (c *cluster) holdDiskWatchdog() (release func()) {
	c.t.Helper()
	diskWatchdog := c.diskWatchdog(0)
	c.signal(diskWatchdog, syscall.SIGSTOP)
	linuxtest.Eventually(c.t, "it is held", func() bool {
		return !slices.ContainsFunc(sure(filepath.Glob("/proc/"+strconv.Itoa(diskWatchdog)+"/task/*/status")), func(path string) bool {
			return !strings.Contains(string(sure(os.ReadFile(path))), "State:\tT")
		})
	})
	return func() { c.signal(diskWatchdog, syscall.SIGCONT) }
}

// skipIfHeldLong is for a test of what happens within one gap. A machine may be so slow that the gap itself counts as a fault.
func (c *cluster) skipIfHeldLong() {
	for _, path := range sure(filepath.Glob(c.RunDir + "/*/disk-fault")) {
		if strings.Contains(string(sure(os.ReadFile(path))), "was not stamped") {
			c.t.Skip("the watchdog was held for longer than a gap may be")
		}
	}
}

// fillBriefly has a disk refuse a container's write between two heartbeats, while no agent runs. The heartbeat before finds so much room.
func fillBriefly(t *testing.T, room grant.Bytes) (broken error) {
	c := newCluster(t, 1, "--disk-reserve=16Mi")
	scratch := filepath.Join(c.StateDir, "scratch")
	sure(0, os.MkdirAll(scratch, 0o700))
	sure(0, syscall.Mount("disk", scratch, "tmpfs", 0, "size=32m"))
	t.Cleanup(func() { sure(0, syscall.Unmount(scratch, syscall.MNT_DETACH)) })
	c.launch()
	c.halves("task", "head -c 100000 /dev/zero >>result || : >"+c.File("refused"))
	c.killBoth()
	hog := sure(os.Create(filepath.Join(scratch, ".hog")))
	leave := func(room grant.Bytes) {
		var now syscall.Statfs_t
		sure(0, syscall.Statfs(scratch, &now))
		sure(hog.Write(make([]byte, int64(now.Bavail)*now.Bsize-int64(room))))
	}
	leave(room)
	c.awaitHeartbeat()
	release := c.holdDiskWatchdog()
	leave(16 << 10)
	c.Signal("rest")
	c.awaitFile("refused")
	sure(0, hog.Truncate(0))
	sure(0, hog.Close())
	release()
	c.exitUnwatched("task")
	c.launch()
	if end := c.end("task"); end.Reason != container.NodeFault {
		broken = fmt.Errorf("it ended as %v with %d", end.Reason, end.ExitCode)
	}
	return broken
}

func TestAWriterThatFillsTheDiskAndClearsUpAtOnceGivesNoSuccess(t *testing.T) {
	t.Parallel()
	if err := fillBriefly(t, 6*grant.MiB); err != nil {
		t.Error(err)
	}
}

// One fallocate takes a whole disk in a few milliseconds.
func TestADiskThatGoesFromRoomyToFullAndBackBetweenTwoHeartbeatsCutsNoFile(t *testing.T) {
	for _, kind := range []string{"ext4", "xfs", "btrfs", "tmpfs"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 1, "--disk-reserve=16Mi", "--scratch-disk=32Mi")
			hog := sure(os.Create(filepath.Join(c.shareStateDisk(kind), "hog")))
			defer hog.Close()
			c.launch()
			c.halves("task", "head -c 1000000 /dev/zero >>result || true; sync result || true; : >"+c.File("written"))
			c.killBoth()
			release := c.holdDiskWatchdog()
			var taken int64
			for piece := int64(grant.GiB); piece >= 4096; {
				if syscall.Fallocate(int(hog.Fd()), 0, taken, piece) == nil {
					taken += piece
				} else {
					piece /= 2
				}
			}
			c.Signal("rest")
			c.awaitFile("written")
			sure(0, hog.Truncate(0))
			sure(0, hog.Sync())
			release()
			c.exitUnwatched("task")
			c.launch()
			c.skipIfHeldLong()
			c.expectEnd("task", container.Exited, 0)
			if result, _ := c.wholeOutput("task", container.Output{File: "result"}); len(result) != len("first\n")+1000000 {
				t.Errorf("it succeeded with a result of %d bytes", len(result))
			}
		})
	}
}

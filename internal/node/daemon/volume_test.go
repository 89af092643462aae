//go:build linux

package daemon

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/linux"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

// shareStateDisk puts the state folder on a small disk that has other programs' files too, and returns the top of that.
func (c *cluster) shareStateDisk(kind string) string {
	top := filepath.Dir(c.StateDir)
	script := `PATH=$PATH:/usr/sbin; truncate -s 400M "$0" && mkfs.$2 -q "$0" && mount -o loop "$0" "$1" && mkdir "$1/others"`
	if kind == "tmpfs" {
		script = `mount -t tmpfs -o size=256m disk "$1" && mkdir "$1/others"`
	}
	if said, err := exec.CommandContext(c.t.Context(), "sh", "-c", script, filepath.Join(c.t.TempDir(), "image"), top, kind).CombinedOutput(); err != nil {
		c.t.Skipf("this test needs %s: %s", kind, said)
	}
	c.t.Cleanup(func() { sure(0, syscall.Unmount(top, syscall.MNT_DETACH)) })
	return top
}

// volume returns a path to the scratch spaces on the node's volume, for as long as the present disk watchdog runs.
func (c *cluster) volume() (path string) {
	c.t.Helper()
	linuxtest.Eventually(c.t, "the disk watchdog has the volume", func() bool {
		for _, path = range sure(filepath.Glob("/proc/" + strconv.Itoa(c.diskWatchdog(0)) + "/fd/*")) {
			if name, _ := os.Readlink(path); strings.HasSuffix(name, "/scratch-spaces") {
				return true
			}
		}
		return false
	})
	return path + "/."
}

// snapshot is that of diskFaults for a folder and for the volume, whose image is on the same disk.
func (c *cluster) snapshot(dir string) (putBack func()) {
	folder, volume := diskFaults["snapshot"](dir), diskFaults["snapshot"](c.volume())
	return func() {
		volume()
		folder()
	}
}

// awaitRoom waits until a disk has nearly as much free as it once had.
func (c *cluster) awaitRoom(dir string, before grant.Bytes) {
	c.t.Helper()
	linuxtest.Eventually(c.t, "the room is back", func() bool { return sure(linux.ReadDisk(dir)).Bytes > before-8*grant.MiB })
}

func TestTheKernelFreesAVolumeOnceAllThatUsedItAreKilled(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, "--scratch-disk=0")
	disk := c.shareStateDisk("ext4")
	before := sure(linux.ReadDisk(disk)).Bytes
	c.launch()
	c.halves("task", "true")
	if free := sure(linux.ReadDisk(disk)).Bytes; free > before/2 || free < before/4 {
		t.Errorf("of %v, the volume has left %v", before, free)
	}
	if mounts := string(sure(os.ReadFile("/proc/self/mountinfo"))); strings.Contains(mounts, c.RunDir) || strings.Contains(mounts, c.StateDir) {
		t.Errorf("the machine has these mounts:\n%s", mounts)
	}
	c.killBoth()
	c.signal(c.diskWatchdog(0), syscall.SIGKILL)
	for _, pid := range sure(c.Batch().Leaf("c-task").Processes()) {
		_ = syscall.Kill(pid, syscall.SIGKILL) // It may have just ended.
	}
	c.awaitRoom(disk, before)
	c.launch()
	c.end("task")
	c.script("next", "", "echo >file")
	c.expectEnd("next", container.Exited, 0)
	c.stop(syscall.SIGKILL)
	sure(0, linux.Remove(c.Scope, c.RunDir, c.StateDir))
	c.awaitRoom(disk, before)
}

func TestAVolumeGoesBackToADiskThatRunsShortAndTheNextIsSmaller(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, "--disk-reserve=16Mi", "--scratch-disk=0")
	disk := c.shareStateDisk("xfs")
	c.launch()
	c.halves("task", "true")
	left := sure(linux.ReadDisk(disk)).Bytes
	sure(0, os.WriteFile(filepath.Join(disk, "database"), make([]byte, left-12*grant.MiB), 0o600))
	c.expectEnd("task", container.NodeFault, 137)
	c.awaitRoom(disk, 128*grant.MiB)
	c.script("next", "", "echo >file")
	c.expectEnd("next", container.Exited, 0)
}

func TestFilesThatTakeTurnsBesideAVolumeAreNoFault(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, "--disk-reserve=16Mi", "--scratch-disk=32Mi")
	other := sure(os.Create(filepath.Join(c.shareStateDisk("xfs"), "other")))
	defer other.Close()
	c.launch()
	c.halves("task", "true")
	for range 200 {
		sure(0, syscall.Fallocate(int(other.Fd()), 0, 0, int64(64*grant.MiB)))
		sure(0, other.Truncate(0))
	}
	c.Signal("rest")
	c.Signal("task")
	c.expectEnd("task", container.Exited, 0)
}

// A loop device that is cut short fails every write past its end, as one on a failing disk does.
func TestAVolumeThatFailsAWriteGivesNoSuccessAndIsReplaced(t *testing.T) {
	underEither(t, func(c *cluster, leave, back func()) {
		c.launch()
		c.halves("task", "echo second >>result; sync result || true; : >"+c.File("written"))
		leave()
		c.cutVolume()
		c.Signal("rest")
		c.Signal("task")
		c.awaitFault()
		back()
		c.expectEnd("task", container.NodeFault, 137)
		for try := 0; ; try++ { // One may come before the volume has gone.
			id := container.ID("next-" + strconv.Itoa(try))
			c.script(id, "", "echo >file")
			if end := c.end(id); end.Reason == container.Exited && end.ExitCode == 0 {
				break
			} else if end.Reason != container.NodeFault || try > 0 {
				c.t.Fatalf("%s ended as %+v", id, end)
			}
		}
	})
}

func (c *cluster) cutVolume() {
	var volume unix.Stat_t
	sure(0, unix.Stat(c.volume(), &volume))
	name := sure(os.Readlink(fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(volume.Dev), unix.Minor(volume.Dev))))
	device := sure(os.OpenFile("/dev/"+filepath.Base(name), os.O_RDWR, 0))
	defer device.Close()
	status := sure(unix.IoctlLoopGetStatus64(int(device.Fd())))
	status.Sizelimit = 4096
	sure(0, unix.IoctlLoopSetStatus64(int(device.Fd()), status))
}

func TestANodeWithNoRoomForItsVolumeSaysSoAndTakesNoWork(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, "--scratch-disk=1Gi")
	c.shareStateDisk("tmpfs")
	c.launch()
	c.script("task", "", "true")
	if end := c.end("task"); end.Reason != container.NodeFault || !strings.Contains(end.Detail, "scratch disk needs") {
		t.Errorf("it ended as %+v", end)
	}
	c.until("the node offers nothing", func() bool { return c.terms.Target.CPU == 0 })
}

// A node with no volume keeps scratch space as 0.5.0 did, so the first agent stands for one of that release.
func TestAContainerFromBeforeTheVolumeFinishesBesideOneOnIt(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	disk := c.shareStateDisk("tmpfs")
	sure(0, os.Remove(filepath.Join(disk, "others")))
	c.command = append(c.command, "--scratch-disk=32Mi")
	c.launch()
	c.halves("old", "echo second >>result")
	c.stop(syscall.SIGKILL)
	sure(0, os.Mkdir(filepath.Join(disk, "others"), 0o700))
	c.launch()
	c.halves("new", "echo second >>result")
	if spaces := sure(os.ReadDir(c.volume())); len(spaces) != 1 || spaces[0].Name() != "new" {
		t.Fatalf("the volume has %v", spaces)
	}
	c.killBoth()
	c.Signal("rest")
	c.launch()
	for _, id := range []container.ID{"old", "new"} {
		c.Signal(string(id))
		c.expectEnd(id, container.Exited, 0)
		if result, _ := c.wholeOutput(id, container.Output{File: "result"}); result != "first\nsecond\n" {
			t.Errorf("the result of %s is %q", id, result)
		}
	}
}

// A named output is copied off the volume, and a short disk beneath that ends all of batch.
func TestAnOutputThatDoesNotFitBeneathTheVolumeEndsItsOwnTaskAlone(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, "--disk-reserve=16Mi", "--scratch-disk=128Mi")
	disk := c.shareStateDisk("ext4")
	c.launch()
	c.halves("neighbour", "true")
	ballast := sure(os.Create(filepath.Join(disk, "ballast")))
	defer ballast.Close()
	sure(0, syscall.Fallocate(int(ballast.Fd()), 0, 0, int64(sure(linux.ReadDisk(disk)).Bytes-24*grant.MiB)))
	write := func(id container.ID, output, script string) {
		c.start(id, &container.Spec{
			Command: []string{"sh", "-ec", script}, Outputs: []string{output}, PackOutputs: true, Request: grant.Resources{CPU: 100, Memory: small},
		})
	}

	write("holes", "out", "printf a >out; truncate -s 6M out; printf b >>out; truncate -s 10M out")
	c.expectEnd("holes", container.Exited, 0)
	want := make([]byte, 10*grant.MiB)
	want[0], want[6*grant.MiB] = 'a', 'b'
	if got, _ := c.wholeOutput("holes", container.Output{File: "out"}); got != string(want) {
		t.Errorf("a file with holes came back changed, with %d bytes", len(got))
	}
	for id, output := range map[container.ID]string{"file": "folder/out", "folder": "folder/"} {
		write(id, output, "mkdir folder; head -c 10M /dev/urandom >folder/out")
		if end := c.end(id); end.Reason != container.NodeFault || end.Cause != container.CauseFilledDisk || !strings.Contains(end.Detail, "no room") {
			t.Errorf("the %s ended as %+v", id, end)
		}
	}
	c.Signal("rest")
	c.Signal("neighbour")
	c.expectEnd("neighbour", container.Exited, 0)
}

func TestASmallVolumeHasAnInodeForEachOfItsBlocks(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, "--scratch-disk=1100Mi")
	if sure(linux.ReadDisk(linux.Nearest(c.StateDir))).Bytes < 2*grant.GiB {
		t.Skip("this test needs 2 GiB free")
	}
	c.launch()
	c.script("task", "", `test $(stat -f -c %d .) -ge $((1090 * 256))`)
	c.expectEnd("task", container.Exited, 0)
}

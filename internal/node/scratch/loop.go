//go:build linux

package scratch

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/grant"
)

// Sublet makes its own loop devices, numbered far above those that the kernel offers to others, since a limit on dirty pages stays with
// a device after its file has gone.
const firstLoop, loops = 7400, 1024

const loopControl = "/dev/loop-control"

// attachLoop returns a device that lets go of the file once it is neither open nor mounted.
func attachLoop(file *os.File) (*os.File, error) {
	control, err := os.Open(loopControl)
	if err != nil {
		return nil, err
	}
	defer control.Close()
	config := unix.LoopConfig{Fd: uint32(file.Fd()), Info: unix.LoopInfo64{Flags: unix.LO_FLAGS_AUTOCLEAR | unix.LO_FLAGS_DIRECT_IO}}
	for n := firstLoop; n < firstLoop+loops; n++ {
		if err := unix.IoctlSetInt(int(control.Fd()), unix.LOOP_CTL_ADD, n); errors.Is(err, unix.EEXIST) {
			continue
		} else if err != nil {
			return nil, os.NewSyscallError("LOOP_CTL_ADD", err)
		}
		device, err := os.OpenFile(fmt.Sprint("/dev/loop", n), os.O_RDWR, 0)
		if err == nil {
			if err = unix.IoctlLoopConfigure(int(device.Fd()), &config); err == nil {
				return device, nil
			}
			_ = device.Close() // Nothing was written.
		}
		if _, gone := os.Stat(fmt.Sprint("/sys/block/loop", n)); gone == nil && !errors.Is(err, unix.EBUSY) && !errors.Is(err, unix.ENXIO) {
			return nil, err // Otherwise another program has just taken it, or removed it.
		}
	}
	return nil, errors.New("every loop device of Sublet's is in use")
}

// RemoveIdleLoops removes those of Sublet's loop devices that have no file, whichever agent made them. The kernel refuses for any other.
func RemoveIdleLoops() {
	control, err := os.Open(loopControl)
	if err != nil {
		return // Then none was made.
	}
	defer control.Close()
	devices, _ := filepath.Glob("/sys/block/loop*") // Only a bad pattern fails.
	for _, device := range devices {
		if n, _ := strconv.Atoi(strings.TrimPrefix(device, "/sys/block/loop")); n >= firstLoop && n < firstLoop+loops {
			_ = unix.IoctlSetInt(int(control.Fd()), unix.LOOP_CTL_REMOVE, n)
		}
	}
}

// limitDirty has the kernel hold a device to so many pages that are dirty or on their way, by making its writers wait inside their calls.
// The kernel keeps the limit as a share of its own, which moves with free memory, so call it often.
//
// Errors are dropped. A tmpfs has no such pages. Before Linux 6.2 there are no such files, but there a CPU quota stops a long call.
func limitDirty(device uint64, most grant.Bytes) {
	set := func(name string, value int64) error {
		return os.WriteFile(fmt.Sprintf("/sys/class/bdi/%d:%d/%s", unix.Major(device), unix.Minor(device), name), fmt.Append(nil, value), 0)
	}
	if most > 0 && set("max_bytes", int64(most)) == nil { // It refuses more than the whole machine may have.
		_ = set("strict_limit", 1)
	} else if set("strict_limit", 0) == nil {
		_ = set("max_ratio", 100)
	}
}

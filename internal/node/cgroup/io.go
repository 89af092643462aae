//go:build linux

package cgroup

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/grant"
)

// bytesPerOperation makes a limit on bytes a limit on operations too.
const bytesPerOperation = 32 * grant.KiB

// LimitIO holds g's reads, and its writes, to so many bytes a second on each disk. Zero lifts the limit. It writes only
// what is not in force. The first limit on a disk makes the kernel drain that disk's queue, so this may be slow.
func (g Group) LimitIO(rate grant.Bytes) error {
	dir, ok := g.Dirs[IO]
	if !ok {
		return errors.New("the blkio cgroup controller is not mounted")
	}
	bytes, operations := itoa(int64(rate)), itoa(int64((rate+bytesPerOperation-1)/bytesPerOperation+min(rate, 1))) // v2 refuses 1.
	if !g.V2 {
		var err error
		for _, way := range []string{"read", "write"} {
			prefix := filepath.Join(dir, "blkio.throttle."+way)
			err = cmp.Or(err, keepOnDisks(prefix+"_bps_device", bytes, rate == 0), keepOnDisks(prefix+"_iops_device", operations, rate == 0))
		}
		return err
	}
	if rate == 0 {
		bytes, operations = "max", "max"
	}
	return keepOnDisks(filepath.Join(dir, "io.max"), fmt.Sprintf("rbps=%[1]s wbps=%[1]s riops=%[2]s wiops=%[2]s", bytes, operations), rate == 0)
}

// keepOnDisks keeps a setting in a file that has a line for each disk with a limit. If the setting lifts, there is to be no line.
func keepOnDisks(path, setting string, lifts bool) error {
	text, err := readText(path)
	if err != nil {
		return err
	}
	inForce := map[string]string{}
	for line := range strings.Lines(text) {
		disk, is, _ := strings.Cut(strings.TrimSpace(line), " ")
		if inForce[disk] = is; lifts {
			err = cmp.Or(err, write(path, disk+" "+setting))
		}
	}
	if lifts {
		return err
	}
	for _, disk := range disks() {
		if inForce[disk] == setting {
			continue
		}
		if failed := write(path, disk+" "+setting); !errors.Is(failed, unix.ENODEV) { // It may be hidden, or have just gone.
			err = cmp.Or(err, failed)
		}
	}
	return err
}

// disks returns the numbers of the machine's whole disks, such as "8:0".
func disks() (numbers []string) {
	const folder = "/sys/block"
	entries, _ := os.ReadDir(folder) // A machine may have none.
	for _, e := range entries {
		size, _ := readText(filepath.Join(folder, e.Name(), "size"))
		number, _ := readText(filepath.Join(folder, e.Name(), "dev"))
		if size != "0" && number != "" && !strings.HasPrefix(e.Name(), "zram") && !strings.HasPrefix(e.Name(), "ram") {
			numbers = append(numbers, number)
		}
	}
	return numbers
}

// IOWait returns the total time in which some of g's threads waited for a disk. It needs the kernel's pressure readings.
func (g Group) IOWait() (time.Duration, error) {
	var f file
	dir, ok := g.Dirs[Unified]
	if !ok {
		return 0, errors.New("no cgroup2 file system is mounted")
	}
	if err := f.open(filepath.Join(dir, "io.pressure")); err != nil {
		return 0, err
	}
	defer f.close()
	return f.pressure()
}

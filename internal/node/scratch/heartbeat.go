//go:build linux

package scratch

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/mono"
)

const (
	// heartbeatFile, beside the scratch folders, grows by a byte at each heartbeat. Its twin in the run folder is as long.
	heartbeatFile = ".stamp"
	// lastHeartbeatFile, in the run folder, is as long as the seconds from the boot to the last heartbeat.
	lastHeartbeatFile = "stamped"
	// marginFile, in the run folder, has the bytes that each heartbeat must find free. A writer that fills a disk may clear up at
	// once, so that is more than could be written before the next heartbeat.
	marginFile = "disk-margin"
	// With less than this left, a file system may have refused a write. Some refuse before they count as full.
	leastRoom  = 4 * grant.MiB
	leastFiles = 16
)

// heartbeat vouches for the disk, or notes why it can't. It fails only if that could not be noted. Any number of processes may call it at once.
func (d *Disk) heartbeat(clock func() mono.Time) error {
	d.beating.Lock()
	defer d.beating.Unlock()
	twin := d.inRunDir(heartbeatFile)
	want := length(twin) // Asked first, since the file on the disk grows first.
	heartbeats, fault := addHeartbeat(filepath.Join(d.dir, heartbeatFile))
	if fault == nil && heartbeats <= want {
		fault = ErrRolledBack
	}
	fault = cmp.Or(fault, d.lodging.with((*volume).check))
	now := int64(time.Duration(clock()) / time.Second)
	last := length(d.inRunDir(lastHeartbeatFile))
	if fault == nil && last > 0 && time.Duration(now-last)*time.Second > HungAfter {
		fault = ErrMissedHeartbeats
	}
	if room := d.checkRoom(); fault == nil || room != nil && !errors.Is(room, errLow) {
		fault = room
	}
	if fault != nil {
		if err := d.faults.note(fault); err != nil || heartbeats == 0 {
			return err
		}
	}
	if now > last {
		if err := lengthen(d.inRunDir(lastHeartbeatFile), now); err != nil {
			return err
		}
	}
	return setLength(twin, heartbeats)
}

// lengthen never shortens a file, however long its caller stood still. The file takes one page.
func lengthen(path string, size int64) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = f.WriteAt([]byte{0}, size-1)
	_ = unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 0, size-1) // Or else it takes 84 KiB a day.
	return cmp.Or(err, f.Close())
}

// setMargin is for a disk watchdog too, which may be older than this agent. An agent gives up its batch at the reserve, so half of that costs nothing.
func (d *Disk) setMargin(reserve grant.Bytes) error {
	return replaceFile(d.inRunDir(marginFile), fmt.Append(nil, int64(reserve/2)))
}

// replaceFile is for the run folder, which needs no sync. Any number of processes may call it at once.
func replaceFile(path string, content []byte) error {
	draft := fmt.Sprintf("%s.%d", path, os.Getpid())
	if err := os.WriteFile(draft, content, 0o600); err != nil {
		return err
	}
	return os.Rename(draft, path)
}

// addHeartbeat returns the new count. It appends, since setting a length would hide a snapshot that had just been put back.
func addHeartbeat(path string) (int64, error) {
	const freeEvery = 1 << 16
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return 0, err
	}
	defer f.Close()
	if _, err := f.Write([]byte{0}); err != nil {
		return 0, err
	}
	heartbeats, err := f.Seek(0, io.SeekCurrent)
	if heartbeats%freeEvery == 0 {
		_ = unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 0, heartbeats) // Or else it takes about 1 MiB a day.
	}
	return heartbeats, err
}

// checkRoom returns the worse of what the disk and the volume have.
func (d *Disk) checkRoom() error {
	disk, volume := d.checkRoomOf(d.dir), d.lodging.with(func(*volume) error { return d.checkRoomOf(d.Volume()) })
	if errors.Is(disk, errLow) {
		return cmp.Or(volume, disk)
	}
	return cmp.Or(disk, volume)
}

// checkRoomOf leaves out what is kept for root, in which the agent's own writes go on succeeding.
func (d *Disk) checkRoomOf(dir string) error {
	switch s, err := statfs(dir); {
	case err != nil:
		return err
	case s.Files > 0 && s.Ffree < leastFiles:
		return errFull
	case s.Blocks > 0:
		return d.judgeRoom(grant.Bytes(s.Bavail) * grant.Bytes(s.Bsize))
	}
	return nil
}

func (d *Disk) judgeRoom(free grant.Bytes) error {
	text, _ := os.ReadFile(d.inRunDir(marginFile)) // Without one, the least will do.
	switch margin, _ := strconv.ParseInt(string(text), 10, 64); {
	case free < leastRoom:
		return errFull
	case free < grant.Bytes(margin):
		return errLow
	}
	return nil
}

func statfs(dir string) (s unix.Statfs_t, _ error) {
	if err := unix.Statfs(dir, &s); err != nil {
		return s, &os.PathError{Op: "statfs", Path: dir, Err: err}
	}
	return s, nil
}

func length(path string) int64 {
	info, err := os.Stat(path)
	if err != nil {
		return 0
	}
	return info.Size()
}

func setLength(path string, size int64) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(f.Truncate(size), f.Close())
}

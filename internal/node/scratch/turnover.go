//go:build linux

package scratch

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/grant"
)

// One fallocate takes a whole disk in milliseconds, and a truncation gives it back as quickly, so no look at the room is sure to see
// that. But XFS counts the blocks that it hands out and takes back, which bounds how low the room has been between two looks. Ext4 and
// Btrfs keep no such count: see journal/bugs/a-full-or-put-back-disk-gave-success.md.

// turnoverFile, in the run folder, has the last heartbeat's look, whichever process made that. Its name has its format.
const turnoverFile = "disk-turnover-1"

// turnover is in blocks, since the mount. Both counts wrap.
type turnover struct{ Taken, Freed uint32 }

// look is a disk's room, and its turnover just before that was read.
type look struct {
	turnover
	Free grant.Bytes
}

// noteTurnover notes a fault if fallocate can have left an XFS short of room since the last heartbeat.
func (d *Disk) noteTurnover() error {
	if !countsTurnover(d.dir) {
		return nil
	}
	path := d.inRunDir(turnoverFile)
	text, _ := os.ReadFile(path) // Asked first, so that it is older than this look. The first heartbeat finds none.
	before, err := readTurnover(d.dir)
	if err != nil {
		return err
	}
	s, err := statfs(d.dir)
	if err != nil {
		return err
	}
	after, err := readTurnover(d.dir)
	if err != nil {
		return err
	}
	block := grant.Bytes(s.Bsize)
	now := look{before, grant.Bytes(s.Bavail) * block}
	least := now.Free
	if last := (look{}); json.Unmarshal(text, &last) == nil { // The room was low only if that much was both taken and given back.
		least = min(least, max(last.Free-grant.Bytes(after.Taken-last.Taken)*block, now.Free-grant.Bytes(after.Freed-last.Freed)*block))
	}
	if fault := d.judgeRoom(least); fault != nil { // It is noted before the next look can start from this one.
		if err := d.faults.note(fault); err != nil {
			return err
		}
	}
	text, err = json.Marshal(now)
	if err != nil {
		return err
	}
	return replaceFile(path, text)
}

// countsTurnover reports whether a folder's file system shows that it was full, however briefly.
func countsTurnover(dir string) bool {
	s, err := statfs(dir)
	return err == nil && s.Type == unix.XFS_SUPER_MAGIC
}

func readTurnover(dir string) (t turnover, _ error) {
	var s unix.Stat_t
	if err := unix.Stat(dir, &s); err != nil {
		return t, &os.PathError{Op: "stat", Path: dir, Err: err}
	}
	device, err := os.Readlink(fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(s.Dev), unix.Minor(s.Dev)))
	if err != nil {
		return t, err
	}
	path := filepath.Join("/sys/fs/xfs", filepath.Base(device), "stats/stats")
	text, err := os.ReadFile(path)
	if err != nil {
		return t, err
	}
	var extents uint32
	if _, err := fmt.Sscanf(string(text), "extent_alloc %d %d %d %d", &extents, &t.Taken, &extents, &t.Freed); err != nil {
		return t, fmt.Errorf("%s: %w", path, err)
	}
	return t, nil
}

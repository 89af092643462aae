//go:build linux

package linux

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/tick"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/proc"
	"sublet.example/sublet/internal/node/scratch"
)

const (
	// offFile, in the state folder, is the node's off switch. It holds across a boot.
	offFile      = "off"
	localEvery   = 500 * time.Millisecond
	quickestLook = 10 * time.Millisecond
	scratchEvery = time.Second
	// fastestFill is how much batch may write in a second, which goes to the page cache and is counted at once.
	fastestFill = 20 * grant.GiB
	// fastestFiles is how many files batch may make in a second.
	fastestFiles = 1_000_000
)

// localState is what is read from the disk, in the background.
type localState struct {
	off    bool
	closed string
	disk   scratch.Room
	floor  Floor // With the reserve of disk space.

	scratch  scratch.Room // Where scratch space is.
	onVolume bool
}

// SwitchOff sets or clears a node's off switch. An agent that runs sees it within a second.
func SwitchOff(stateDir string, off bool) error {
	path := filepath.Join(stateDir, offFile)
	if !off {
		return os.RemoveAll(path)
	}
	if err := cmp.Or(os.MkdirAll(stateDir, 0o700), os.WriteFile(path, nil, 0o600)); err != nil {
		return err
	}
	dir, err := os.Open(stateDir)
	if err != nil {
		return err
	}
	defer dir.Close()
	return os.NewSyscallError("syncfs", unix.Syncfs(int(dir.Fd()))) // It must outlast a loss of power, with any folder that is new.
}

// IsSwitchedOff reads the switch. One that can't be read is off.
func IsSwitchedOff(stateDir string) bool {
	_, err := os.Lstat(filepath.Join(stateDir, offFile))
	return !errors.Is(err, fs.ErrNotExist)
}

// Nearest returns dir, or the closest folder above it that exists.
func Nearest(dir string) string {
	for ; dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		if _, err := os.Stat(dir); err == nil {
			break
		}
	}
	return dir
}

// ReadDisk returns the room on the file system that holds dir.
func ReadDisk(dir string) (scratch.Room, error) {
	var s unix.Statfs_t
	if err := unix.Statfs(dir, &s); err != nil {
		return scratch.Room{}, &fs.PathError{Op: "statfs", Path: dir, Err: err}
	}
	disk := scratch.Room{Bytes: grant.Bytes(s.Bavail) * grant.Bytes(s.Bsize), Files: int64(s.Ffree)}
	if s.Files == 0 { // It has no fixed number of inodes.
		disk.Files = 1 << 40
	}
	return disk, nil
}

// nextLook returns how long the disk may go unwatched. In that time batch can take only half of what is left above half of the reserve,
// where all of it would have to go.
func (s *localState) nextLook(reserve grant.Bytes) time.Duration {
	look := lookWithin(s.disk, s.floor, reserve)
	if s.onVolume {
		look = min(look, lookWithin(s.scratch, Floor{Disk: reserve}, reserve))
	}
	return look
}

func lookWithin(free scratch.Room, floor Floor, reserve grant.Bytes) time.Duration {
	bytes := float64(free.Bytes-floor.Disk+reserve/2) / float64(fastestFill)
	files := float64(free.Files-(floor.leastFiles()+floor.Files)/2) / fastestFiles
	return time.Duration(min(min(bytes, files)/2, localEvery.Seconds()) * float64(time.Second))
}

func (h *Host) keepCheckingLocal(ctx context.Context) {
	h.background.Go(func() { tick.Every(ctx, host.Step, h.driver.DiskHeartbeat) }) // Apart, since the rest may hang with the disk.
	for halting := false; ; {
		state, soonest := h.local.Load(), host.Step
		if state.closed == "" && h.driver.MayWrite() {
			soonest = quickestLook
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(tick.Within(max(soonest, state.nextLook(h.cfg.DiskReserve)))):
		}
		if h.checkLocal(); halting != h.driver.HaltingForDisk() {
			halting = !halting
			h.nudge()
		}
	}
}

// SameDisk reports whether two folders are, or would be made, on one file system.
func SameDisk(a, b string) bool {
	first, err := proc.InodeOf(Nearest(a))
	if err != nil {
		return false
	}
	second, err := proc.InodeOf(Nearest(b))
	return err == nil && first.Device == second.Device
}

func (h *Host) diskFloor() grant.Bytes {
	found, _ := h.finder.findings() // Old ones will do.
	return found.Floor.Disk
}

// checkDisks notes the room for scratch space, and says why all of batch must leave, if a disk is too short for it to stay.
func (h *Host) checkDisks(state *localState) (closed string) {
	dir, reserve := h.cfg.StateDir, h.cfg.DiskReserve
	free, err := ReadDisk(dir)
	if err != nil {
		return err.Error()
	}
	state.disk, state.scratch = free, free
	reopening, margin := scratch.Room{Bytes: reserve / 4, Files: filesReserve}, scratch.Room{}
	last := h.local.Load()
	wasOpen := last == nil || last.closed == ""
	if !wasOpen { // Or it would open again as soon as its victims were gone.
		margin = reopening
	}
	need := Floor{Disk: state.floor.Disk + margin.Bytes, Files: state.floor.Files + margin.Files}
	h.driver.NoteRoom(free.Bytes - need.Disk)
	closed = need.diskBreach(dir, free)
	volume := h.driver.Disk().Volume()
	inVolume, noVolume := ReadDisk(volume)
	if noVolume == nil {
		state.scratch, state.onVolume = inVolume, true
	}
	if state.onVolume && closed == "" {
		dir, free, need = volume, inVolume, Floor{Disk: reserve + margin.Bytes, Files: margin.Files}
		closed = need.diskBreach("batch's scratch space", free)
	}
	if wasOpen {
		least := scratch.Room{Bytes: need.Disk, Files: need.leastFiles()}
		slack := scratch.Room{Bytes: reserve / 2, Files: (least.Files - need.Files) / 2}
		reread := func() (scratch.Room, error) { return ReadDisk(dir) }
		now := scratch.Reading{Free: free, Least: least, Slack: slack, OfVolume: dir == volume, Reread: reread}
		if now.OfVolume == state.onVolume && h.driver.EvictForDisk(now) { // No eviction from a volume gives the disk beneath it any room.
			closed = ""
		} else if closed != "" {
			h.driver.NoteShortage(free.Files < least.Files, reopening)
		}
	}
	defer func() { h.driver.Disk().NoteClosed(closed != "") }()
	if h.cfg.ImageDir != "" && !SameDisk(h.cfg.ImageDir, h.cfg.StateDir) { // A pull onto a full disk would fail its task for good.
		images := Floor{Disk: reserve + margin.Bytes, Files: margin.Files}
		closed = cmp.Or(closed, images.Breach(Nearest(h.cfg.ImageDir)))
	}
	return closed
}

func (h *Host) checkLocal() {
	state := &localState{off: IsSwitchedOff(h.cfg.StateDir)}
	found, _ := h.finder.findings() // Old ones will do.
	state.floor = found.Floor
	state.floor.Disk += h.cfg.DiskReserve
	state.closed = cmp.Or(h.checkDisks(state), state.floor.pidBreach(), found.Closed)
	if err := found.reach.confine(h.cfg.Scope.batch()); err != nil {
		state.closed = cmp.Or(state.closed, err.Error())
	}
	for _, beside := range h.cfg.Scope.besideBatch() {
		if beside.Exists() {
			_ = found.reach.confine(beside) // The group may be half made, and the next check tries again.
		}
	}
	if found.Floor.PIDs > 0 {
		if err := capPIDs(h.cfg.Scope.batch(), found.Floor.PIDs); err != nil {
			state.closed = cmp.Or(state.closed, err.Error())
		}
	}
	h.local.Store(state)
}

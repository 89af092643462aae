//go:build linux

package runner

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

// A command writes to its scratch space unseen, so nothing tells that a write was refused, or undone by a snapshot that
// was put back. Instead the disk itself is vouched for. While there are containers, the agent and the stamper stamp
// it at each step, and an agent does so at each start and each exit. A fault that any of them finds is noted in the run
// folder, and no container that began before it succeeds.
//
// A writer that fills a disk may clear up at once. So a stamp asks for more room than could be written before the next.

const (
	// diskStampFile, beside the scratch folders, grows by a byte at each stamp. Its twin in the run folder is as long.
	diskStampFile = ".stamp"
	// diskFaultFile, in the run folder, has the time and the cause of the last fault.
	diskFaultFile = "disk-fault"
	// diskLowFile has the same of the last time that the disk was only near to full.
	diskLowFile = "disk-low"
	// stampedFile, in the run folder, is as long as the seconds from the boot to the last stamp.
	stampedFile = "stamped"
	// marginFile, in the run folder, has the bytes that each stamp must find free.
	marginFile = "disk-margin"
	// With less than this left, a file system may have refused a write. Some refuse before they count as full.
	leastRoom  = 4 * grant.MiB
	leastFiles = 16
)

var (
	errDiskFull  = errors.New("the node's disk was full, so it may have refused some of what it wrote")
	errDiskLow   = errors.New("the node's disk was nearly full, so it may have refused some of what it wrote")
	errUnstamped = fmt.Errorf("the node's disk was not stamped for over %v, so it may have lost some of what it wrote", diskHung)
)

// stamping keeps this process from noting one fault twice, the second time against a container that began after it.
var stamping sync.Mutex

// StampDisk vouches for the disk of a node's scratch space, or notes why it can't. It fails only if that could not be
// noted. It may block, and any number of processes may call it at once.
func (l Layout) StampDisk(stateDir string) error { return l.stampDisk(stateDir, mono.Now) }

func (l Layout) stampDisk(stateDir string, clock func() mono.Time) error {
	stamping.Lock()
	defer stamping.Unlock()
	dir, twin := filepath.Join(stateDir, scratchDir), filepath.Join(l.RunDir, diskStampFile)
	want := length(twin) // Asked first, since the disk is stamped first.
	stamps, fault := addStamp(filepath.Join(dir, diskStampFile))
	if fault == nil && stamps <= want {
		fault = errOtherDisk
	}
	now := int64(time.Duration(clock()) / time.Second)
	last := length(filepath.Join(l.RunDir, stampedFile))
	if fault == nil && last > 0 && time.Duration(now-last)*time.Second > diskHung {
		fault = errUnstamped
	}
	if room := l.checkRoom(dir); fault == nil || room != nil && !errors.Is(room, errDiskLow) {
		fault = room
	}
	if fault != nil {
		if err := l.noteDiskFault(fault); err != nil || stamps == 0 {
			return err
		}
	}
	if now > last {
		if err := lengthen(filepath.Join(l.RunDir, stampedFile), now); err != nil {
			return err
		}
	}
	return setLength(twin, stamps)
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

// setMargin is for a stamper too, which may be older than this agent. An agent gives up its batch at the reserve, so half of that costs nothing.
func (l Layout) setMargin(reserve grant.Bytes) error {
	path := filepath.Join(l.RunDir, marginFile)
	if err := os.WriteFile(path+".new", fmt.Append(nil, int64(reserve/2)), 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// addStamp returns the new count. It appends, since setting a length would hide a snapshot that had just been put back.
func addStamp(path string) (int64, error) {
	const freeEvery = 1 << 16
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return 0, err
	}
	defer f.Close()
	if _, err := f.Write([]byte{0}); err != nil {
		return 0, err
	}
	stamps, err := f.Seek(0, io.SeekCurrent)
	if stamps%freeEvery == 0 {
		_ = unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 0, stamps) // Or else it takes about 1 MiB a day.
	}
	return stamps, err
}

// checkRoom leaves out what is kept for root, in which the agent's own writes go on succeeding.
func (l Layout) checkRoom(dir string) error {
	margin, _ := strconv.ParseInt(folder(l.RunDir).text(marginFile), 10, 64) // Without one, the least will do.
	var s unix.Statfs_t
	if err := unix.Statfs(dir, &s); err != nil {
		return &os.PathError{Op: "statfs", Path: dir, Err: err}
	}
	switch free := grant.Bytes(s.Bavail) * grant.Bytes(s.Bsize); {
	case s.Blocks > 0 && free < leastRoom, s.Files > 0 && s.Ffree < leastFiles:
		return errDiskFull
	case s.Blocks > 0 && free < grant.Bytes(margin):
		return errDiskLow
	}
	return nil
}

// noteDiskFault writes over the last note, which so never reads as empty.
func (l Layout) noteDiskFault(fault error) error {
	name := diskFaultFile
	if errors.Is(fault, errDiskLow) {
		name = diskLowFile
	}
	f, err := os.OpenFile(filepath.Join(l.RunDir, name), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(f, "%-20d %-*s", mono.Now(), container.MaxDetail, container.Clip(fault.Error()))
	return cmp.Or(err, f.Close())
}

// noteEnd parts the note of a fault from that of a low disk.
const noteEnd = "\x00"

// lastDiskFault returns a note that differs for each fault, and is empty if there has been none.
func (l Layout) lastDiskFault() (string, error) {
	var notes []string
	for _, name := range []string{diskFaultFile, diskLowFile} {
		note, err := os.ReadFile(filepath.Join(l.RunDir, name))
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			return "", err
		}
		notes = append(notes, strings.TrimSpace(string(note)))
	}
	return strings.TrimSuffix(strings.Join(notes, noteEnd), noteEnd), nil
}

// diskFaultSince returns the fault that has taken the place of the given note, if one has.
func (l Layout) diskFaultSince(note string) error {
	last, err := l.lastDiskFault()
	if err != nil || last == note {
		return err
	}
	last, _, _ = strings.Cut(last, noteEnd)
	if before, _, _ := strings.Cut(note, noteEnd); last == before {
		return errDiskLow
	}
	_, cause, _ := strings.Cut(last, " ")
	return errors.New(cmp.Or(strings.TrimSpace(cause), errOtherDisk.Error()))
}

// blamePause gives a gap between stamps its cause, if the node stood still for so long that its lease ran out.
func (r *Runner) blamePause(t *task, end container.End) container.End {
	if end.Reason == container.NodeFault && strings.HasSuffix(end.Detail, errUnstamped.Error()) && r.cfg.Lapsed(t.record.Started) {
		end.Reason, end.Detail = container.LeaseExpired, "the node stood still until its grant had run out"
	}
	return end
}

// How long a stamp may take before the node takes no more work, and before it gives up what it has. A backup may freeze a disk for some seconds.
const diskSlow, diskHung = 3 * time.Second, 20 * time.Second

// StampDisk is for each step, from one goroutine. It never waits for the disk.
func (r *Runner) StampDisk() {
	if r.stamp.Outstanding() {
		if _, done := r.stamp.Try(0, nil); !done {
			r.stampLate.Add(int64(host.Step)) // Counted in steps, so that a pause of this process is no hang.
			return
		}
	}
	if r.stampLate.Store(0); r.logs.anyOpen() {
		// If a failure lasts, the next start fails too, or the stamp at each exit.
		_, _ = r.stamp.Try(0, func() error { return errors.Join(r.vouch(), r.startStamper()) })
	} else if r.writes.begun.Load() && !r.at.hasContainers() { // An idle node's disk can be unmounted.
		_, _ = r.stamp.Try(0, func() error { r.writes.close(); return nil })
	}
}

// DiskHung says why no container can finish, or is empty. Any goroutine may call it.
func (r *Runner) DiskHung() string { return r.diskLate(diskHung) }

func (r *Runner) diskLate(by time.Duration) string {
	if time.Duration(r.stampLate.Load()) < by {
		return ""
	}
	return fmt.Sprintf("the disk of %s has taken no write for over %v", r.cfg.StateDir, by)
}

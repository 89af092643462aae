//go:build linux

package scratch

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/google/renameio/v2"

	"sublet.example/sublet/internal/node/fifo"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/proc"
)

// Heartbeats vouch for a disk only if they never stopped. So while there are containers, a disk watchdog makes them beside the agent,
// and outlives any restart of the agent and the keeper. Both hold one FIFO open. An agent that can join
// it has proof that one of them has been there all along.

// DiskWatchdogArg is the first argument of a disk watchdog.
const DiskWatchdogArg = "stamp"

const (
	diskWatchdogName = "sublet-stamper"
	diskWatchdogFIFO = "stamper" // A FIFO in the run folder: a line in it ends the disk watchdog.
	watchedFIFO      = "watched" // A FIFO in the run folder, which is open for as long as heartbeats go on.
	// overlayFD is the disk watchdog's file of its agent's writeWatch.
	overlayFD = 4
	// volumeFD is its file of the volume's namespace, if there is a volume.
	volumeFD = 5
	// diskWatchdogStays is how long it outlasts the last container, and diskWatchdogLeaves how long it is given to exit.
	diskWatchdogStays, diskWatchdogLeaves = 3 * time.Second, 5 * time.Second
)

var errUnwatched = errors.New("nothing watched the node's disk for a while, since the agent and its stamper were both gone")

// joinWatch opens watchedFIFO. If nothing had that open, the gap is noted against the containers that there are.
func (d *Disk) joinWatch() error {
	path := d.inRunDir(watchedFIFO)
	if err := fifo.Make(path); err != nil {
		return err
	}
	fd, err := fifo.Join(path)
	if errors.Is(err, fifo.ErrNotHeld) {
		if d.cfg.HasContainers() {
			if err := d.faults.note(errUnwatched); err != nil {
				return err
			}
		}
		fd, err = fifo.Open(path)
	}
	if err != nil {
		return err
	}
	d.watched = os.NewFile(uintptr(fd), path)
	return nil
}

// StartDiskWatchdog sees that there is one.
func (d *Disk) StartDiskWatchdog() error {
	d.starting.Lock()
	defer d.starting.Unlock()
	return d.startWatchdogLocked()
}

func (d *Disk) startWatchdogLocked() error {
	path := d.inRunDir(diskWatchdogFIFO)
	if fifo.Held(path) {
		return nil
	}
	if err := fifo.Make(path); err != nil {
		return err
	}
	input, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer input.Close()
	cmd := &exec.Cmd{
		Path: d.cfg.Launcher, Args: []string{d.cfg.Launcher, DiskWatchdogArg, d.cfg.RunDir, d.cfg.StateDir}, Dir: "/", Env: []string{"GOMAXPROCS=1", "GOGC=25"},
		Stdin: input, SysProcAttr: &syscall.SysProcAttr{Setsid: true},
	}
	if err := d.writes.share(func(overlay *os.File) error {
		cmd.ExtraFiles = []*os.File{d.watched, overlay}
		_ = d.lodging.with(func(v *volume) error {
			cmd.ExtraFiles = append(cmd.ExtraFiles, v.mounts)
			return nil
		})
		return proc.Start(cmd)
	}); err != nil {
		return err
	}
	unlinked := renameio.Symlink(fmt.Sprintf("/proc/%d/fd/%d", cmd.Process.Pid, volumeFD), d.inRunDir(volumeLink))
	diskWatchdog, err := proc.Open(cmd.Process.Pid)
	if err == nil {
		go func() {
			diskWatchdog.Wait()
			diskWatchdog.Close()
		}()
	}
	return errors.Join(unlinked, err, cmd.Process.Release())
}

// StopDiskWatchdog waits for its exit, so that it makes no file in a folder that is being removed.
func StopDiskWatchdog(runDir string) {
	path := filepath.Join(runDir, diskWatchdogFIFO)
	fifo.Release(path)
	for began := time.Now(); fifo.Held(path) && time.Since(began) < diskWatchdogLeaves; {
		time.Sleep(time.Millisecond)
	}
}

// RunDiskWatchdog is the disk watchdog's program, whose further arguments are RunDir and StateDir. It returns once it is told to, or the node
// has no containers.
func RunDiskWatchdog(cfg Config) {
	_ = os.WriteFile("/proc/self/comm", []byte(diskWatchdogName), 0)
	over := make(chan struct{}, 2)
	go func() {
		_, _ = os.Stdin.Read(make([]byte, 1))
		over <- struct{}{}
	}()
	go func() { // Apart, since it may hang with the disk.
		d := newDisk(cfg)
		d.writes.inherit(overlayFD, d.dir)
		unseen := d.findVolume(fmt.Sprint("/proc/self/fd/", volumeFD))
		for neededAt := time.Now(); unseen == nil; time.Sleep(host.Step) {
			if cfg.HasContainers() {
				if d.Vouch() != nil {
					break // A fault that it can't note must leave a gap.
				}
				neededAt = time.Now()
			} else if time.Since(neededAt) >= diskWatchdogStays {
				break
			}
		}
		over <- struct{}{}
	}()
	<-over
}

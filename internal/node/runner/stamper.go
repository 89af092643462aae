//go:build linux

package runner

import (
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/proc"
)

// Stamps vouch for a disk only if they never stopped. So while there are containers, a stamper makes them beside the agent,
// and outlives any restart of the agent and the keeper. Both hold one FIFO open. As with a holder's, an agent that can join
// it has proof that one of them has been there all along.

// StamperArg is the first argument of a stamper.
const StamperArg = "stamp"

const (
	stamperName = "sublet-stamper"
	stamperFile = "stamper" // A FIFO in the run folder: a line in it ends the stamper.
	watchedFile = "watched" // A FIFO in the run folder, which is open for as long as the disk is stamped.
	// overlayFD is the stamper's file of its agent's writeWatch.
	overlayFD = 4
	// stamperStays is how long it outlasts the last container, and stamperLeaves how long it is given to exit.
	stamperStays, stamperLeaves = 3 * time.Second, 5 * time.Second
)

var errUnwatched = errors.New("nothing watched the node's disk for a while, since the agent and its stamper were both gone")

// diskWatch is an agent's part in the stamping.
type diskWatch struct {
	mu      sync.Mutex
	watched *os.File
}

// watchDisk joins the watch. If that has had a gap, it is noted against the containers that there are.
func (r *Runner) watchDisk() error {
	path := filepath.Join(r.at.RunDir, watchedFile)
	fd, err := joinFIFO(path)
	switch {
	case errors.Is(err, fs.ErrNotExist): // The first agent since the boot, or since 0.2.0.
		err = os.NewSyscallError("mkfifo", unix.Mkfifo(path, 0o600))
	case errors.Is(err, errNotHeld):
		held, _ := filepath.Glob(r.at.folder("*").path(holderFile)) // Those of 0.2.0 have no holder, and were never watched.
		if err = nil; len(held) > 0 {
			err = r.at.noteDiskFault(errUnwatched)
		}
	}
	if fd < 0 && err == nil {
		fd, err = openFIFO(path)
	}
	if err == nil {
		r.watch.watched = os.NewFile(uintptr(fd), path)
	}
	return err
}

func (l Layout) hasContainers() bool {
	ids, err := listIDs(l.containers())
	return len(ids) > 0 || err != nil
}

// startStamper sees that there is one.
func (r *Runner) startStamper() error {
	r.watch.mu.Lock()
	defer r.watch.mu.Unlock()
	if r.at.hasStamper() {
		return nil
	}
	path := filepath.Join(r.at.RunDir, stamperFile)
	if err := unix.Mkfifo(path, 0o600); err != nil && !errors.Is(err, fs.ErrExist) {
		return &fs.PathError{Op: "mkfifo", Path: path, Err: err}
	}
	input, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer input.Close()
	cmd := &exec.Cmd{
		Path: r.cfg.Launcher, Args: []string{r.cfg.Launcher, StamperArg, r.at.RunDir, r.cfg.StateDir}, Dir: "/", Env: []string{"GOMAXPROCS=1", "GOGC=25"},
		Stdin: input, SysProcAttr: &syscall.SysProcAttr{Setsid: true},
	}
	if err := r.writes.share(func(overlay *os.File) error {
		cmd.ExtraFiles = []*os.File{r.watch.watched, overlay}
		return proc.Start(cmd)
	}); err != nil {
		return err
	}
	stamper, err := proc.Open(cmd.Process.Pid)
	if err == nil {
		go func() {
			stamper.Wait()
			stamper.Close()
		}()
	}
	return errors.Join(err, cmd.Process.Release())
}

func (l Layout) hasStamper() bool {
	fd, err := openNonblocking(filepath.Join(l.RunDir, stamperFile), unix.O_WRONLY)
	return err == nil && unix.Close(fd) == nil
}

// stopStamper waits for its exit, so that it makes no file in a folder that is being removed.
func (l Layout) stopStamper() {
	releaseHolder(filepath.Join(l.RunDir, stamperFile))
	for began := time.Now(); l.hasStamper() && time.Since(began) < stamperLeaves; {
		time.Sleep(time.Millisecond)
	}
}

// runStamper returns once it is told to, or the node has no containers.
func runStamper(at Layout, stateDir string) {
	_ = os.WriteFile("/proc/self/comm", []byte(stamperName), 0)
	over := make(chan struct{}, 2)
	go func() {
		_, _ = os.Stdin.Read(make([]byte, 1))
		over <- struct{}{}
	}()
	go func() { // Apart, since it may hang with the disk.
		writes := inheritWriteWatch(overlayFD, stateDir)
		for neededAt := time.Now(); ; time.Sleep(host.Step) {
			if at.hasContainers() {
				if writes.vouch(at, stateDir) != nil {
					break // A fault that it can't note must leave a gap.
				}
				neededAt = time.Now()
			} else if time.Since(neededAt) >= stamperStays {
				break
			}
		}
		over <- struct{}{}
	}()
	<-over
}

//go:build linux

package runner

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/internal/node/proc"
)

// The kernel drops what is in a FIFO when its last file closes. So each container has a holder: a shell outside it that
// keeps its FIFOs open from before the command starts until an agent has read them to their end.
//
// A holder can be killed too. So only the agent that makes a FIFO is ever the first to open it, and all others join. A
// join that works then proves that the FIFO has been open all along.

var errNotHeld = errors.New("its output was lost, since the agent, the keeper and its holder were all gone at once")

// openFIFO opens a FIFO as a writer too, so that it never reads as closed.
func openFIFO(path string) (int, error) { return openNonblocking(path, unix.O_RDWR) }

func openNonblocking(path string, mode int) (int, error) {
	fd, err := unix.Open(path, mode|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return -1, &fs.PathError{Op: "open", Path: path, Err: err}
	}
	return fd, nil
}

// joinFIFO is openFIFO for one that is open already. A writer that won't wait is refused if there is no reader, and once
// it is let in, it keeps the content too.
func joinFIFO(path string) (int, error) {
	writer, err := openNonblocking(path, unix.O_WRONLY)
	if errors.Is(err, unix.ENXIO) {
		return -1, errNotHeld
	} else if err != nil {
		return -1, err
	}
	defer unix.Close(writer)
	return openFIFO(path)
}

// heldOutput keeps what is in a container's FIFOs from being lost.
type heldOutput []int

// holdOutput joins those that it can. The agent's own join tells whether anything is lost.
func holdOutput(f folder) (held heldOutput) {
	for _, name := range []string{outputFile, stderrFile} {
		if fd, err := joinFIFO(f.path(name)); err == nil {
			held = append(held, fd)
		}
	}
	return held
}

func (h heldOutput) unread() bool { return slices.ContainsFunc(h, proc.Readable) }

func (h heldOutput) close() {
	for _, fd := range h {
		_ = unix.Close(fd) // Nothing was written.
	}
}

// startHolder sees that the container has a holder. The caller must have its FIFOs open.
func (f folder) startHolder() error {
	path := f.path(holderFile)
	if fd, err := joinFIFO(path); err == nil {
		return unix.Close(fd)
	}
	if err := unix.Mkfifo(path, 0o600); err != nil && !errors.Is(err, fs.ErrExist) {
		return &fs.PathError{Op: "mkfifo", Path: path, Err: err}
	}
	input, err := unix.Open(path, unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return &fs.PathError{Op: "open", Path: path, Err: err}
	}
	defer unix.Close(input)
	held := holdOutput(f)
	defer held.close()
	const closed = ^uintptr(0)
	files := []uintptr{uintptr(input), closed, closed}
	for _, fd := range held {
		files = append(files, uintptr(fd))
	}
	pid, err := proc.StartShell([]string{"sh", "-c", "read -r _", "sublet-holder", filepath.Base(string(f))},
		&syscall.ProcAttr{Dir: "/", Files: files, Sys: &syscall.SysProcAttr{Setsid: true}})
	if err != nil {
		return err
	}
	holder, err := proc.Open(pid)
	if err == nil {
		go func() {
			holder.Wait()
			holder.Close()
		}()
	}
	return err
}

// releaseHolder ends the holder that reads the FIFO at path, if there is one.
func releaseHolder(path string) {
	if fd, err := openNonblocking(path, unix.O_WRONLY); err == nil {
		_, _ = unix.Write(fd, []byte("\n")) // It fails only if the holder has just gone.
		_ = unix.Close(fd)
	}
}

// ReleaseOrphans ends the holders whose folders have been removed.
func (l Layout) ReleaseOrphans() {
	base, err := filepath.EvalSymlinks(filepath.Dir(l.RunDir))
	if err != nil {
		base = filepath.Dir(l.RunDir)
	}
	containers := Layout{RunDir: filepath.Join(base, filepath.Base(l.RunDir))}.containers()
	processes, _ := filepath.Glob("/proc/[0-9]*")
	for _, dir := range processes {
		var owner unix.Stat_t
		if unix.Stat(dir, &owner) != nil || int(owner.Uid) != os.Geteuid() { // A look at a throttled command's files may wait for long.
			continue
		}
		input, _ := os.Readlink(dir + "/fd/0") // A process that is gone has none.
		if strings.HasPrefix(input, containers+"/") && strings.HasSuffix(input, "/"+holderFile+" (deleted)") {
			releaseHolder(dir + "/fd/0")
		}
	}
}

//go:build linux

package output

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/internal/node/fifo"
	"sublet.example/sublet/internal/node/proc"
)

// Pipes is the folder, in memory, that has a container's FIFOs.
//
// The kernel drops what is in a FIFO when its last file closes. So each container has a holder: a shell outside it that keeps its
// FIFOs open from before the command starts until an agent has read them to their end. A holder can be killed too, so only
// the agent that makes a FIFO opens it, and all others join it: see package fifo.
type Pipes string

// The files of Pipes.
const (
	StdoutFIFO  = "output"   // The command's standard output, and its standard error unless that is kept apart.
	StderrFIFO  = "stderr"   // Its standard error, if that is kept apart.
	holderFIFO  = "holder"   // A line in it ends the holder.
	drainedFile = "drained"  // Empty, and there once the output has been read to its end.
	transitExt  = ".transit" // After the name of a FIFO: its transit.
)

func (p Pipes) path(name string) string { return filepath.Join(string(p), name) }

var errNotHeld = errors.New("its output was lost, since the agent, the keeper and its holder were all gone at once")

// Held keeps what is in a container's FIFOs from being lost.
type Held []int

// Hold joins the FIFOs that it can. The agent's own join tells whether anything is lost.
func (p Pipes) Hold() (held Held) {
	for _, name := range []string{StdoutFIFO, StderrFIFO} {
		if fd, err := fifo.Join(p.path(name)); err == nil {
			held = append(held, fd)
		}
	}
	return held
}

// Unread reports whether the FIFOs have output that no agent has taken.
func (h Held) Unread() bool { return slices.ContainsFunc(h, proc.Readable) }

// Close lets go of the FIFOs.
func (h Held) Close() {
	for _, fd := range h {
		_ = unix.Close(fd) // Nothing was written.
	}
}

// StartHolder sees that the container has a holder. The caller must have its FIFOs open. A new holder also keeps extra open.
func (p Pipes) StartHolder(extra ...*os.File) error {
	path := p.path(holderFIFO)
	if fifo.Held(path) {
		return nil
	}
	if err := fifo.Make(path); err != nil {
		return err
	}
	input, err := unix.Open(path, unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return &fs.PathError{Op: "open", Path: path, Err: err}
	}
	defer unix.Close(input)
	held := p.Hold()
	defer held.Close()
	const closed = ^uintptr(0)
	files := []uintptr{uintptr(input), closed, closed}
	for _, fd := range held {
		files = append(files, uintptr(fd))
	}
	for _, file := range extra {
		files = append(files, file.Fd())
	}
	pid, err := proc.StartShell([]string{"sh", "-c", "read -r _", "sublet-holder", filepath.Base(string(p))},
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

// ReleaseOrphans ends the holders whose Pipes have been removed. All Pipes are in the folder named, beneath runDir, which may be gone too.
func ReleaseOrphans(runDir, folder string) {
	base, err := filepath.EvalSymlinks(filepath.Dir(runDir))
	if err != nil {
		base = filepath.Dir(runDir)
	}
	containers := filepath.Join(base, filepath.Base(runDir), folder)
	processes, _ := filepath.Glob("/proc/[0-9]*")
	for _, dir := range processes {
		var owner unix.Stat_t
		if unix.Stat(dir, &owner) != nil || int(owner.Uid) != os.Geteuid() { // A look at a throttled command's files may wait for long.
			continue
		}
		input, _ := os.Readlink(dir + "/fd/0") // A process that is gone has none.
		if strings.HasPrefix(input, containers+"/") && strings.HasSuffix(input, "/"+holderFIFO+" (deleted)") {
			fifo.Release(dir + "/fd/0")
		}
	}
}

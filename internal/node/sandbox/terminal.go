//go:build linux

package sandbox

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/scratch"
)

// terminal is the master side of a pseudo-terminal.
type terminal struct{ *os.File }

// newTerminal makes one in the container's own /dev/pts, where programs look for its name.
func newTerminal(in *Running) (master terminal, slave *os.File, _ error) {
	waitersRoot, err := os.Open(fmt.Sprintf("/proc/%d/root", in.PID))
	if err != nil {
		return master, nil, err
	}
	defer waitersRoot.Close()
	if in.Waiter.Exited() { // Its PID may be another's.
		return master, nil, unix.ESRCH
	}
	root, err := openInRoot(waitersRoot, filepath.Join(in.Scratch, scratch.RootDir), unix.O_PATH)
	if err != nil {
		return master, nil, err
	}
	defer root.Close()
	master.File, err = openInRoot(root, "/dev/pts/ptmx", unix.O_RDWR|unix.O_NOCTTY|unix.O_NONBLOCK)
	if err != nil {
		return master, nil, err
	}
	err = master.control(func(fd int) error {
		if err := unix.IoctlSetPointerInt(fd, unix.TIOCSPTLCK, 0); err != nil {
			return err
		}
		peer, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(fd), unix.TIOCGPTPEER, unix.O_RDWR|unix.O_NOCTTY|unix.O_CLOEXEC)
		if errno != 0 {
			return errno
		}
		slave = os.NewFile(peer, "terminal")
		return slave.Chown(in.UID, -1)
	})
	if err != nil {
		closeAll([]*os.File{master.File, slave})
	}
	return master, slave, err
}

// openInRoot lets no link lead out of a folder.
func openInRoot(root *os.File, path string, flags uint64) (*os.File, error) {
	for {
		fd, err := unix.Openat2(int(root.Fd()), path, &unix.OpenHow{Flags: flags | unix.O_CLOEXEC, Resolve: unix.RESOLVE_IN_ROOT | unix.RESOLVE_NO_MAGICLINKS})
		if err == nil {
			return os.NewFile(uintptr(fd), path), nil
		}
		if !errors.Is(err, unix.EINTR) {
			return nil, os.NewSyscallError("openat2", err)
		}
	}
}

func (t terminal) control(f func(fd int) error) error {
	raw, err := t.SyscallConn()
	if err != nil {
		return err
	}
	closed := raw.Control(func(fd uintptr) { err = f(int(fd)) })
	return errors.Join(closed, err)
}

func (t terminal) resize(size host.TerminalSize) {
	_ = t.control(func(fd int) error { // It fails only once the terminal is closed.
		return unix.IoctlSetWinsize(fd, unix.TIOCSWINSZ, &unix.Winsize{Row: size.Rows, Col: size.Columns})
	})
}

// Read gives the end of the output once no process has the terminal open.
func (t terminal) Read(b []byte) (int, error) {
	n, err := t.File.Read(b)
	if errors.Is(err, unix.EIO) {
		return n, io.EOF
	}
	return n, err
}

// Close ends only the input, by typing Ctrl-D. The first may just end a line.
//
// It goes on typing that while the terminal is open. Each ends only one read, and the kernel turns those that are unread into zeros
// when a program, such as a shell, begins to edit its own lines.
func (t terminal) Close() error {
	_, err := t.WriteString("\x04\x04")
	go func() {
		for failed := err; failed == nil; _, failed = t.WriteString("\x04") {
			time.Sleep(time.Second)
		}
	}()
	return err
}

//go:build linux

package proc

import (
	"bytes"
	"errors"
	"io/fs"
	"iter"
	"os"
	"strconv"

	securejoin "github.com/cyphar/filepath-securejoin"
	"golang.org/x/sys/unix"
)

// State is the scheduler's state of a thread.
type State byte

// The states that the node acts on.
const (
	Running  State = 'R' // Or waiting for a core.
	Sleeping State = 'S'
	Blocked  State = 'D' // No signal wakes it.
	zombie   State = 'Z'
)

// Status is the head of /proc/TID/status.
type Status struct {
	State State
	Root  bool
	Name  string // Its comm, which the process may set to anything.
}

// ReadStatus reports false if the thread is gone. It does not read /proc/TID/stat, which waits for the end of an execve. In a container
// that is throttled or paused, that may be never.
func ReadStatus(thread int) (status Status, there bool) {
	var head [320]byte // The user is on the ninth line, and all before it are short.
	n := 0
	fd, err := unix.Open("/proc/"+strconv.Itoa(thread)+"/status", unix.O_RDONLY|unix.O_CLOEXEC, 0) // os.ReadFile makes four times the calls.
	if err == nil {
		n, err = unix.Read(fd, head[:])
		_ = unix.Close(fd)
	}
	if err != nil {
		return status, !IsGone(err)
	}
	text := head[:n]
	if _, state, _ := bytes.Cut(text, []byte("\nState:\t")); len(state) > 0 {
		status.State = State(state[0])
	}
	name, _, _ := bytes.Cut(bytes.TrimPrefix(text, []byte("Name:\t")), []byte("\n"))
	status.Name, status.Root = string(name), bytes.Contains(text, []byte("\nUid:\t0\t"))
	return status, true
}

// BlockedWait reports whether a thread is [Blocked]. If so, it returns how often the thread has gone to sleep, which tells one wait from the next.
func BlockedWait(thread int) (sleeps uint64, blocked bool) {
	if status, _ := ReadStatus(thread); status.State != Blocked {
		return 0, false
	}
	text, _ := os.ReadFile("/proc/" + strconv.Itoa(thread) + "/status") // Then nothing parses.
	_, count, _ := bytes.Cut(text, []byte("\nvoluntary_ctxt_switches:\t"))
	count, _, _ = bytes.Cut(count, []byte("\n"))
	sleeps, err := strconv.ParseUint(string(count), 10, 64)
	return sleeps, err == nil
}

// IsGone reports whether an error means that a process, or a file of it, is no longer there.
func IsGone(err error) bool { return errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ESRCH) }

// HeldFiles yields the files that a process has open, and if asked those that it has mapped. It leaves out what has just been closed.
func HeldFiles(pid int, mapped bool) iter.Seq2[unix.Statx_t, error] {
	dirs := []string{"/fd/"}
	if mapped {
		dirs = append(dirs, "/map_files/")
	}
	return func(yield func(unix.Statx_t, error) bool) {
		for _, dir := range dirs {
			dir = "/proc/" + strconv.Itoa(pid) + dir
			entries, err := os.ReadDir(dir)
			if err != nil && !IsGone(err) && !yield(unix.Statx_t{}, err) {
				return
			}
			for _, e := range entries {
				if s, err := Statx(dir+e.Name(), 0); !IsGone(err) && !yield(s, err) {
					return
				}
			}
		}
	}
}

// Statx never waits for a network file system.
func Statx(path string, flags int) (s unix.Statx_t, err error) {
	const wanted = unix.STATX_NLINK | unix.STATX_INO | unix.STATX_BLOCKS | unix.STATX_MNT_ID | unix.STATX_CTIME
	err = unix.Statx(unix.AT_FDCWD, path, flags|unix.AT_STATX_DONT_SYNC, wanted, &s)
	return s, err
}

// StatxAs follows a path as a process would, in its own root. The kernel may not let root follow another user's link in /tmp.
func StatxAs(pid int, path string) (unix.Statx_t, error) {
	path, err := securejoin.SecureJoin("/proc/"+strconv.Itoa(pid)+"/root", path)
	if err != nil {
		return unix.Statx_t{}, err
	}
	return Statx(path, unix.AT_SYMLINK_NOFOLLOW)
}

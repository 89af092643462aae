//go:build linux

package runner

import (
	"bytes"
	"errors"
	"io/fs"
	"iter"
	"os"
	"strconv"
	"sync"
	"time"

	securejoin "github.com/cyphar/filepath-securejoin"
	"golang.org/x/sys/unix"

	"sublet.example/sublet/mono"
)

const (
	// threadReads is how many files of /proc are read each second, for each of the node's cores. One takes up to 40 µs, and the
	// agent's CPU is the services' loss.
	threadReads = 400
	readsAtOnce = 20
)

// procReads shares threadReads among all containers. The zero value is ready.
type procReads struct {
	queue sync.Mutex // Of those that wait.

	mu        sync.Mutex
	at        mono.Time
	allowance float64
}

// refill is for a caller that can't wait, and reads no more than is left.
func (p *procReads) refill(now mono.Time, cores float64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.allowance = max(0, p.allowance+now.Sub(p.at).Seconds()*threadReads*cores)
	p.at, p.allowance = now, min(p.allowance, askEvery.Seconds()*threadReads*cores)
}

func (p *procReads) left() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return max(0, int(p.allowance))
}

func (p *procReads) spend(files int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.allowance -= float64(files)
}

// await is for those that can wait. Together they take half of one core's share at the most.
func (p *procReads) await(files int) {
	p.queue.Lock()
	defer p.queue.Unlock()
	p.spend(files)
	time.Sleep(readTime(files))
}

func readTime(files int) time.Duration { return time.Duration(files) * 2 * time.Second / threadReads }

type threadState byte

const (
	running  threadState = 'R' // Or waiting for a core.
	sleeping threadState = 'S'
	blocked  threadState = 'D' // No signal wakes it.
)

type threadStatus struct {
	state    threadState
	root     bool
	launcher bool
}

// readStatus reports false if the thread is gone. It does not read /proc/TID/stat, which waits for the end of an execve. In a container
// that is throttled or paused, that may be never.
func readStatus(thread int) (status threadStatus, there bool) {
	var head [320]byte // The user is on the ninth line, and all before it are short.
	n := 0
	fd, err := unix.Open("/proc/"+strconv.Itoa(thread)+"/status", unix.O_RDONLY|unix.O_CLOEXEC, 0) // os.ReadFile makes four times the calls.
	if err == nil {
		n, err = unix.Read(fd, head[:])
		_ = unix.Close(fd)
	}
	if err != nil {
		return status, !isGone(err)
	}
	text := head[:n]
	if _, state, _ := bytes.Cut(text, []byte("\nState:\t")); len(state) > 0 {
		status.state = threadState(state[0])
	}
	status.root, status.launcher = bytes.Contains(text, []byte("\nUid:\t0\t")), bytes.HasPrefix(text, []byte("Name:\tsublet-keeper\n"))
	return status, true
}

func isGone(err error) bool { return errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ESRCH) }

// heldFiles yields the files that a process has open, and if asked those that it has mapped. It leaves out what has just been closed.
func heldFiles(pid int, mapped bool) iter.Seq2[unix.Statx_t, error] {
	dirs := []string{"/fd/"}
	if mapped {
		dirs = append(dirs, "/map_files/")
	}
	return func(yield func(unix.Statx_t, error) bool) {
		for _, dir := range dirs {
			dir = "/proc/" + strconv.Itoa(pid) + dir
			entries, err := os.ReadDir(dir)
			if err != nil && !isGone(err) && !yield(unix.Statx_t{}, err) {
				return
			}
			for _, e := range entries {
				if s, err := statx(dir+e.Name(), 0); !isGone(err) && !yield(s, err) {
					return
				}
			}
		}
	}
}

// statx never waits for a network file system.
func statx(path string, flags int) (s unix.Statx_t, err error) {
	const wanted = unix.STATX_NLINK | unix.STATX_INO | unix.STATX_BLOCKS | unix.STATX_MNT_ID
	err = unix.Statx(unix.AT_FDCWD, path, flags|unix.AT_STATX_DONT_SYNC, wanted, &s)
	return s, err
}

// statxAs follows a path as a process would, in its own root. The kernel may not let root follow another user's link in /tmp.
func statxAs(pid int, path string) (unix.Statx_t, error) {
	path, err := securejoin.SecureJoin("/proc/"+strconv.Itoa(pid)+"/root", path)
	if err != nil {
		return unix.Statx_t{}, err
	}
	return statx(path, unix.AT_SYMLINK_NOFOLLOW)
}

func inodeInStatx(s unix.Statx_t) inode { return inode{unix.Mkdev(s.Dev_major, s.Dev_minor), s.Ino} }

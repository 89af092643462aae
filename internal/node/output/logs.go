//go:build linux

// Package output keeps what a container writes: its standard output and error, its named files and its termination message.
//
// Streams pass through FIFOs in the container's run folder, which outlive any agent, and are copied to a log on the node's
// disk. A log is sealed once the container's processes are gone, and only a sealed log reads as complete.
//
// The keeper links this package, so it imports no network code.
package output

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/node/scratch"
)

const (
	// maxLogsKept bounds the number of ended containers whose output is kept.
	maxLogsKept = 2000
	// OwedFor is how long a scheduler has to copy named files that are in no store, although newer ones pass the bound on bytes.
	OwedFor = 5 * time.Minute
)

// Logs keeps containers' output. A log is a folder of segments, each named by the offset of its first byte.
// A whole log has one. Of a tail the last two are kept, so offsets stay true while old output is dropped. Standard error, if it is kept apart, is
// such a folder inside that one, beside the named files. The layout is version 1, which the folder's name says.
type Logs struct {
	dir     string
	tail    int64 // The most that is kept of a stream, if only its tail is.
	keep    int64
	epoll   int          // Not Go's poller, which would wake at each of a container's writes.
	closing int          // An eventfd in epoll.
	rate    atomic.Int64 // See LimitRate.

	mu        sync.Mutex
	open      map[container.ID]*Log
	byPipe    map[int32]*stream
	retired   []retiredLog // Oldest first.
	keptBytes int64
}

type retiredLog struct {
	id        container.ID
	size      int64
	owedUntil time.Time // Until then, it stays whatever its size.
}

// OpenLogs keeps logs in dir: up to size of each stream of which only the tail is wanted, and up to keep of all that are finished.
func OpenLogs(dir string, size, keep grant.Bytes) (*Logs, error) {
	s := &Logs{
		dir: filepath.Join(dir, "v1"), tail: int64(size), keep: int64(keep),
		open: map[container.ID]*Log{}, byPipe: map[int32]*stream{},
	}
	if err := os.MkdirAll(s.dir, 0o700); err != nil {
		return nil, err
	}
	var err error
	s.epoll, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create", err)
	}
	s.closing, err = unix.Eventfd(0, unix.EFD_CLOEXEC)
	if err == nil {
		err = s.poll(s.closing)
	}
	if err != nil {
		return nil, err
	}
	go s.copyAll()
	return s, nil
}

func (s *Logs) folder(id container.ID) string { return filepath.Join(s.dir, string(id)) }

// streamDir returns the folder of standard output or standard error.
func (s *Logs) streamDir(id container.ID, stderr bool) string {
	if stderr {
		return filepath.Join(s.folder(id), "stderr")
	}
	return s.folder(id)
}

// segments returns the offsets at which a stream's segments start, in order.
func segments(dir string) ([]int64, error) {
	entries, err := os.ReadDir(dir)
	var starts []int64
	for _, e := range entries {
		if start, err := strconv.ParseInt(e.Name(), 10, 64); err == nil {
			starts = append(starts, start)
		}
	}
	slices.Sort(starts)
	if errors.Is(err, fs.ErrNotExist) { // Nothing was written.
		return nil, nil
	}
	return starts, err
}

func segmentPath(dir string, start int64) string {
	return filepath.Join(dir, strconv.FormatInt(start, 10))
}

// RetireOthers takes over the logs of containers that ended under earlier agents.
func (s *Logs) RetireOthers() {
	entries, _ := os.ReadDir(s.dir) // OpenLogs has just made the folder.
	var infos []fs.FileInfo
	for _, e := range entries {
		if info, err := e.Info(); err == nil {
			infos = append(infos, info)
		}
	}
	slices.SortFunc(infos, func(a, b fs.FileInfo) int { return a.ModTime().Compare(b.ModTime()) })
	for _, info := range infos {
		if id := container.ID(info.Name()); !s.isOpen(id) {
			s.Retire(id, 0)
		}
	}
}

// Retire counts a finished log, and removes the oldest ones that are past the bounds. This one stays for owedFor.
func (s *Logs) Retire(id container.ID, owedFor time.Duration) {
	var size int64
	_ = filepath.WalkDir(s.folder(id), func(_ string, entry fs.DirEntry, _ error) error { // What can't be listed counts as empty.
		if entry != nil && !entry.IsDir() {
			if info, err := entry.Info(); err == nil {
				size += info.Size()
			}
		}
		return nil
	})
	s.mu.Lock()
	s.retired, s.keptBytes = append(s.retired, retiredLog{id, size, time.Now().Add(owedFor)}), s.keptBytes+size
	var dropped []retiredLog
	if len(s.retired) > maxLogsKept { // A scheduler copies short logs ahead of long ones, so those must not push these out.
		i := max(0, slices.IndexFunc(s.retired[:maxLogsKept/2], func(l retiredLog) bool { return l.size < link.UsualLogChunk || !time.Now().Before(l.owedUntil) }))
		dropped, s.keptBytes = append(dropped, s.retired[i]), s.keptBytes-s.retired[i].size
		s.retired = slices.Delete(s.retired, i, i+1)
	}
	for len(s.retired) > 1 && s.keptBytes > s.keep && !time.Now().Before(s.retired[0].owedUntil) {
		dropped, s.keptBytes, s.retired = append(dropped, s.retired[0]), s.keptBytes-s.retired[0].size, s.retired[1:]
	}
	s.mu.Unlock()
	for _, old := range dropped {
		s.Remove(old.id)
	}
}

// DropLong removes the finished logs that are longer than a tail, unless they are still owed.
func (s *Logs) DropLong() {
	var dropped []retiredLog
	s.mu.Lock()
	s.retired = slices.DeleteFunc(s.retired, func(l retiredLog) bool {
		if l.size <= s.tail || time.Now().Before(l.owedUntil) {
			return false
		}
		dropped, s.keptBytes = append(dropped, l), s.keptBytes-l.size
		return true
	})
	s.mu.Unlock()
	for _, l := range dropped {
		s.Remove(l.id)
	}
}

// TryWrite fails if the disk would take no log.
func (s *Logs) TryWrite() error {
	if err := os.MkdirAll(s.dir, 0o700); err != nil {
		return err
	}
	dir, err := os.MkdirTemp(s.dir, ".probe") // No container's id starts with a dot.
	if err != nil {
		return err
	}
	return errors.Join(os.WriteFile(filepath.Join(dir, manifestFile), []byte{0}, 0o600), os.RemoveAll(dir))
}

// Remove takes all of a log away at once, since a reader would take one that has lost its segments for empty.
func (s *Logs) Remove(id container.ID) {
	doomed := s.folder("." + id)
	if os.Rename(s.folder(id), doomed) != nil {
		doomed = s.folder(id)
	}
	_ = scratch.Remove(doomed, func() bool { return false }) // The next agent tries again.
}

// AnyOpen reports whether some container may still write.
func (s *Logs) AnyOpen() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.open) > 0
}

func (s *Logs) isOpen(id container.ID) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.open[id] != nil
}

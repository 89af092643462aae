//go:build linux

package runner

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/link"
)

const (
	// maxLogsKept bounds the number of ended containers whose output is kept.
	maxLogsKept = 2000
	// The agent copies output outside batch's throttle, so it takes at most copyAtOnce pipes' worth in each
	// copyEvery. A container that writes faster waits, and loses nothing.
	copyEvery  = 10 * time.Millisecond
	copyAtOnce = 4
	pipeSize   = 64 << 10
)

// logStore keeps containers' output. A log is a folder of segments, each named by the offset of its first byte.
// Only the last two are kept, so offsets stay true while old output is dropped. The layout is version 1, which the
// folder's name says.
type logStore struct {
	dir     string
	segment int64
	keep    int64
	epoll   int // Not Go's poller, which would wake at each of a container's writes.
	closing int // An eventfd in epoll.

	mu        sync.Mutex
	open      map[container.ID]*logFile
	byPipe    map[int32]*logFile
	retired   []retiredLog // Oldest first.
	keptBytes int64
}

type retiredLog struct {
	id   container.ID
	size int64
}

// logFile is the log of a container that has not ended.
type logFile struct {
	store *logStore
	id    container.ID

	mu         sync.Mutex
	pipe       int      // -1 unless it is attached.
	file       *os.File // The last segment, once there has been output.
	start, end int64    // Of the last segment.
}

func openLogs(dir string, size, keep grant.Bytes) (*logStore, error) {
	s := &logStore{
		dir: filepath.Join(dir, "v1"), segment: int64(size+1) / 2, keep: int64(keep),
		open: map[container.ID]*logFile{}, byPipe: map[int32]*logFile{},
	}
	if err := os.MkdirAll(s.dir, 0o700); err != nil {
		return nil, err
	}
	var err error
	if s.epoll, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return nil, os.NewSyscallError("epoll_create", err)
	}
	if s.closing, err = unix.Eventfd(0, unix.EFD_CLOEXEC); err == nil {
		err = s.poll(s.closing)
	}
	if err != nil {
		return nil, err
	}
	go s.copyAll()
	return s, nil
}

func (s *logStore) poll(fd int) error {
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(s.epoll, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(fd)}))
}

// close ends copyAll. No log may be open.
func (s *logStore) close() { _, _ = unix.Write(s.closing, []byte{1, 0, 0, 0, 0, 0, 0, 0}) }

func (s *logStore) copyAll() {
	defer unix.Close(s.epoll)
	defer unix.Close(s.closing)
	var events [copyAtOnce]unix.EpollEvent
	buf := make([]byte, pipeSize)
	for ; ; time.Sleep(copyEvery) {
		n, _ := unix.EpollWait(s.epoll, events[:], -1) // Only a signal can fail it.
		for _, e := range events[:max(0, n)] {
			if int(e.Fd) == s.closing {
				return
			}
			s.mu.Lock()
			l := s.byPipe[e.Fd]
			s.mu.Unlock()
			if l != nil {
				l.copy(buf)
			}
		}
	}
}

func (s *logStore) folder(id container.ID) string { return filepath.Join(s.dir, string(id)) }

// segments returns the offsets at which a log's segments start, in order.
func (s *logStore) segments(id container.ID) ([]int64, error) {
	entries, err := os.ReadDir(s.folder(id))
	var starts []int64
	for _, e := range entries {
		if start, err := strconv.ParseInt(e.Name(), 10, 64); err == nil {
			starts = append(starts, start)
		}
	}
	slices.Sort(starts)
	return starts, err
}

func (s *logStore) segmentPath(id container.ID, start int64) string {
	return filepath.Join(s.folder(id), strconv.FormatInt(start, 10))
}

// begin lists a log as open. It does not touch the disk.
func (s *logStore) begin(id container.ID) *logFile {
	l := &logFile{store: s, id: id, pipe: -1}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.open[id] = l
	return l
}

// openOutput opens a container's FIFO as a writer too, so that it never reads as closed.
func openOutput(f folder) (int, error) {
	fd, err := unix.Open(f.path(outputFile), unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return -1, &fs.PathError{Op: "open", Path: f.path(outputFile), Err: err}
	}
	return fd, nil
}

// attach starts copying a container's output.
func (l *logFile) attach(f folder) error {
	pipe, err := openOutput(f)
	if err != nil {
		return err
	}
	l.mu.Lock()
	l.pipe = pipe
	l.mu.Unlock()
	s := l.store
	s.mu.Lock()
	s.byPipe[int32(pipe)] = l
	s.mu.Unlock()
	return s.poll(pipe)
}

// copy moves one buffer of output to the disk, and reports whether there was any. What the disk refuses is lost:
// the container must not hang on it.
func (l *logFile) copy(buf []byte) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	n, _ := unix.Read(l.pipe, buf)
	for data := buf[:max(0, n)]; len(data) > 0 && l.makeRoom() == nil; {
		wrote, err := l.file.Write(data[:min(int64(len(data)), l.start+l.store.segment-l.end)])
		if data, l.end = data[wrote:], l.end+int64(wrote); err != nil {
			break
		}
	}
	return n > 0
}

// makeRoom sees that there is an open segment with room in it.
func (l *logFile) makeRoom() error {
	s := l.store
	if l.file != nil && l.end < l.start+s.segment {
		return nil
	}
	if err := os.MkdirAll(s.folder(l.id), 0o700); err != nil {
		return err
	}
	starts, err := s.segments(l.id)
	if err != nil {
		return err
	}
	if len(starts) > 0 { // Perhaps an earlier agent's.
		l.start = starts[len(starts)-1]
		info, err := os.Stat(s.segmentPath(l.id, l.start))
		if err != nil {
			return err
		}
		if l.end = l.start + info.Size(); info.Size() >= s.segment {
			l.start = l.end
			for _, old := range starts[:len(starts)-1] {
				_ = os.Remove(s.segmentPath(l.id, old)) // The next segment tries again.
			}
		}
	}
	_ = l.file.Close() // A nil file is fine.
	l.file, err = os.OpenFile(s.segmentPath(l.id, l.start), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	return err
}

// finish copies the last of the output, once the container's processes are gone, and retires the log.
func (l *logFile) finish() {
	s := l.store
	const mostLeft = 1 << 20 // The largest that the command can make its pipe.
	var buf [8 << 10]byte
	for i := 0; i < mostLeft/len(buf) && l.copy(buf[:]); {
		i++
	}
	l.mu.Lock()
	pipe := l.pipe
	_ = l.file.Close() // Each write was checked.
	l.pipe, l.file = -1, nil
	l.mu.Unlock()
	_ = os.MkdirAll(s.folder(l.id), 0o700) // An empty folder says that there was no output.
	s.mu.Lock()
	delete(s.open, l.id)
	delete(s.byPipe, int32(pipe))
	s.mu.Unlock()
	if pipe >= 0 {
		_ = unix.EpollCtl(s.epoll, unix.EPOLL_CTL_DEL, pipe, nil) // A child between fork and exec may share the file.
		_ = unix.Close(pipe)
	}
	s.retire(l.id)
}

// retireOthers takes over the logs of containers that ended under earlier agents.
func (s *logStore) retireOthers() {
	entries, _ := os.ReadDir(s.dir) // openLogs has just made the folder.
	var infos []fs.FileInfo
	for _, e := range entries {
		if info, err := e.Info(); err == nil {
			infos = append(infos, info)
		}
	}
	slices.SortFunc(infos, func(a, b fs.FileInfo) int { return a.ModTime().Compare(b.ModTime()) })
	for _, info := range infos {
		if id := container.ID(info.Name()); !s.isOpen(id) {
			s.retire(id)
		}
	}
}

// retire counts a finished log, and removes the oldest ones that are past the bounds.
func (s *logStore) retire(id container.ID) {
	var size int64
	starts, _ := s.segments(id) // A log that can't be listed counts as empty.
	for _, start := range starts {
		if info, err := os.Stat(s.segmentPath(id, start)); err == nil {
			size += info.Size()
		}
	}
	s.mu.Lock()
	s.retired, s.keptBytes = append(s.retired, retiredLog{id, size}), s.keptBytes+size
	var dropped []retiredLog
	for len(s.retired) > maxLogsKept || len(s.retired) > 1 && s.keptBytes > s.keep {
		dropped, s.keptBytes, s.retired = append(dropped, s.retired[0]), s.keptBytes-s.retired[0].size, s.retired[1:]
	}
	s.mu.Unlock()
	for _, old := range dropped {
		_ = os.RemoveAll(s.folder(old.id)) // The next agent tries again.
	}
}

func (s *logStore) isOpen(id container.ID) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.open[id] != nil
}

func (s *logStore) read(id container.ID, offset int64) (link.LogChunk, error) {
	if err := checkID(id); err != nil {
		return link.LogChunk{}, err
	}
	open := s.isOpen(id) // Asked first: a log that was finished before the read has nothing after it.
	chunk := link.LogChunk{Offset: max(0, offset)}
	starts, err := s.segments(id)
	if errors.Is(err, fs.ErrNotExist) && !open {
		return chunk, fmt.Errorf("the node no longer has the output of %s", id)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return chunk, err
	}
	more := false
	for i, start := range starts {
		if i+1 < len(starts) && starts[i+1] <= chunk.Offset {
			continue
		}
		chunk.Offset = max(chunk.Offset, start)
		if chunk.Data, err = readAt(s.segmentPath(id, start), chunk.Offset-start); errors.Is(err, fs.ErrNotExist) {
			continue // It has just been dropped.
		} else if err != nil {
			return chunk, err
		}
		if more = len(chunk.Data) == link.MaxLogChunk || i+1 < len(starts); len(chunk.Data) > 0 {
			break
		}
	}
	chunk.Done = !open && !more
	return chunk, nil
}

func readAt(path string, offset int64) ([]byte, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return io.ReadAll(io.NewSectionReader(f, offset, link.MaxLogChunk))
}

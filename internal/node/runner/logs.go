//go:build linux

package runner

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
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
	// filesOwedFor is how long a scheduler has to copy named files that are in no store, although newer ones pass the bound on bytes.
	filesOwedFor = 5 * time.Minute
	// The agent copies output outside batch's throttle, so it takes at most copyAtOnce pipes' worth in each
	// copyEvery. A container that writes faster waits, and loses nothing.
	copyEvery  = 10 * time.Millisecond
	copyAtOnce = 4
	pipeSize   = 64 << 10
)

// logStore keeps containers' output. A log is a folder of segments, each named by the offset of its first byte.
// A whole log has one. Of a tail the last two are kept, so offsets stay true while old output is dropped. Standard error, if it is kept apart, is
// such a folder inside that one, beside the named files. The layout is version 1, which the folder's name says.
type logStore struct {
	dir     string
	tail    int64 // The most that is kept of a stream, if only its tail is.
	keep    int64
	epoll   int // Not Go's poller, which would wake at each of a container's writes.
	closing int // An eventfd in epoll.

	mu        sync.Mutex
	open      map[container.ID]bool
	byPipe    map[int32]*logFile
	retired   []retiredLog // Oldest first.
	keptBytes int64
}

type retiredLog struct {
	id        container.ID
	size      int64
	owedUntil time.Time // Until then, it stays whatever its size.
}

// containerLog is the log of a container that has not ended.
type containerLog struct {
	id             container.ID
	stdout, stderr logFile
}

// logFile is one stream of a containerLog.
type logFile struct {
	store *logStore
	id    container.ID
	dir   string

	mu         sync.Mutex
	kill       func(container.End)
	segment    int64    // The most that one holds.
	whole      bool     // No second segment may begin.
	pipe       int      // -1 unless it is attached.
	file       *os.File // The last segment, once there has been output.
	start, end int64    // Of the last segment.
	transit    transit
	resumed    bool
	lost       error // Why some output could not be written.
}

func openLogs(dir string, size, keep grant.Bytes) (*logStore, error) {
	s := &logStore{
		dir: filepath.Join(dir, "v1"), tail: int64(size), keep: int64(keep),
		open: map[container.ID]bool{}, byPipe: map[int32]*logFile{},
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

// stream returns the folder of standard output or standard error.
func (s *logStore) stream(id container.ID, stderr bool) string {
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

// begin lists a log as open. It does not touch the disk.
func (s *logStore) begin(id container.ID) *containerLog {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.open[id] = true
	return &containerLog{id, logFile{store: s, id: id, dir: s.stream(id, false), pipe: -1}, logFile{store: s, id: id, dir: s.stream(id, true), pipe: -1}}
}

// attach starts copying a task's output, and kills the task if any of that can't be kept. A stream may hold up to most, unless its record says less.
func (c *containerLog) attach(t *task, most grant.Bytes) error {
	most = cmp.Or(t.record.StreamLimit, most)
	var err error
	if exists(t.folder.path(stderrFile)) {
		err = c.stderr.attach(t, stderrFile, int64(most))
	}
	return cmp.Or(err, c.stdout.attach(t, outputFile, int64(most)))
}

func (l *logFile) attach(t *task, name string, most int64) error {
	s, fifo := l.store, t.folder.path(name)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.kill, l.whole, l.segment = t.kill, t.record.Log == wholeLog, max(most, s.tail)
	switch t.record.Log {
	case wholeLog:
	case tailLog:
		l.segment = (s.tail + 1) / 2
	default: // It may be either, so it is not killed, and loses as little as it can.
		l.segment /= 2
	}
	if l.transit, l.end, l.lost = openTransit(fifo + transitExt); l.lost == nil && length(fifo+transitExt) == 0 {
		l.lost = l.transit.clear(0) // So that a loss can be noted once the run folder is full.
	}
	if exists(t.folder.path(drainedFile)) {
		return l.lost
	}
	pipe, err := joinFIFO(fifo)
	if err != nil {
		l.lost = err
		return err
	}
	l.pipe = pipe
	s.mu.Lock()
	s.byPipe[int32(pipe)] = l
	s.mu.Unlock()
	return cmp.Or(l.lost, s.poll(pipe))
}

// copy moves one buffer of output to the disk, and reports whether there was any, and room for it.
func (l *logFile) copy(buf []byte) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.pipe < 0 {
		return false
	}
	if !l.resumed {
		l.resumed = true
		l.commitLocked(l.resumeLocked())
	}
	data, err := l.transit.take(l.pipe, buf)
	if len(data) > 0 || err != nil {
		if err == nil && l.lost == nil { // What came after a gap would pass for what belongs in it.
			err = l.writeLocked(data)
		}
		l.commitLocked(err)
	}
	return len(data) > 0 && l.lost == nil
}

// resumeLocked finishes the copy that an earlier agent died in.
func (l *logFile) resumeLocked() error {
	_, end, err := l.onDiskLocked()
	data, unread := l.transit.pending()
	if err := cmp.Or(err, unread); err != nil {
		return err
	}
	data, l.end = data[min(int64(len(data)), end-l.end):], end
	return l.writeLocked(data)
}

func (l *logFile) writeLocked(data []byte) error {
	for len(data) > 0 {
		if err := l.makeRoom(); err != nil {
			return err
		}
		wrote, err := l.file.Write(data[:min(int64(len(data)), l.start+l.segment-l.end)])
		if data, l.end = data[wrote:], l.end+int64(wrote); err != nil {
			return err
		}
	}
	return nil
}

// commitLocked notes the outcome of a write. A container that has lost output can't succeed, so it need not go on.
func (l *logFile) commitLocked(err error) {
	end := l.end
	if err != nil || l.lost != nil {
		end = math.MaxInt64 // No log reaches it, so the next agent knows of the loss too.
	}
	switch err := cmp.Or(err, l.transit.clear(end)); {
	case errors.Is(err, errLogFull):
		l.lost = fmt.Errorf("%w, which is %v", err, grant.Bytes(l.segment))
		l.kill(container.End{Reason: container.OverDisk, Detail: l.lost.Error()})
	case err != nil:
		l.lost = fmt.Errorf("some of its output was lost: %w", err)
		l.kill(nodeFault(l.lost))
	}
}

var errLogFull = errors.New("it wrote more output than the node keeps of one stream")

// makeRoom sees that there is an open segment with room in it.
func (l *logFile) makeRoom() error {
	s := l.store
	if l.file != nil && l.end < l.start+l.segment {
		return nil
	}
	if err := cmp.Or(s.makeFolder(l.id), os.MkdirAll(l.dir, 0o700)); err != nil {
		return err
	}
	starts, end, err := l.onDiskLocked()
	if err != nil {
		return err
	}
	if len(starts) > 0 { // Perhaps an earlier agent's.
		if l.start, l.end = starts[len(starts)-1], end; l.end-l.start >= l.segment {
			if l.whole {
				return errLogFull
			}
			l.start = l.end
			for _, old := range starts[:len(starts)-1] {
				_ = os.Remove(segmentPath(l.dir, old)) // The next segment tries again.
			}
		}
	}
	_ = l.file.Close() // A nil file is fine.
	l.file, err = os.OpenFile(segmentPath(l.dir, l.start), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	return err
}

// onDiskLocked returns the segments, and where the last ends. It fails if that is before the end of what was written.
func (l *logFile) onDiskLocked() (starts []int64, end int64, err error) {
	if starts, err = segments(l.dir); len(starts) > 0 {
		last := starts[len(starts)-1]
		info, err := os.Stat(segmentPath(l.dir, last))
		if err != nil {
			return nil, 0, err
		}
		end = last + info.Size()
	}
	if err == nil && end < l.end {
		err = errOtherDisk
	}
	return starts, end, err
}

// check fails if the disk has less of the log than was written to it.
func (c *containerLog) check() error { return cmp.Or(c.stdout.check(), c.stderr.check()) }

func (l *logFile) check() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	_, _, err := l.onDiskLocked()
	return err
}

// drain copies the last of the output, once the container's processes are gone. It fails if any output was lost.
func (c *containerLog) drain() error { return cmp.Or(c.stdout.drain(), c.stderr.drain(), c.check()) }

func (l *logFile) drain() error {
	s := l.store
	var buf [8 << 10]byte
	for l.copy(buf[:]) { // A pipe's size does not bound this: one that was spliced to holds many pages in each slot.
	}
	l.mu.Lock()
	pipe, lost := l.pipe, l.lost
	_, _ = l.file.Close(), l.transit.Close() // Each write was checked.
	l.pipe, l.file = -1, nil
	l.mu.Unlock()
	if pipe >= 0 {
		s.mu.Lock()
		delete(s.byPipe, int32(pipe))
		s.mu.Unlock()
		_ = unix.EpollCtl(s.epoll, unix.EPOLL_CTL_DEL, pipe, nil) // A child between fork and exec may share the file.
		_ = unix.Close(pipe)
	}
	return lost
}

// close tells readers that nothing more will come.
func (c *containerLog) close() {
	s := c.stdout.store
	_ = s.makeFolder(c.id) // If it is new, it says that the output is lost.
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.open, c.id)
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
			s.retire(id, 0)
		}
	}
}

// retire counts a finished log, and removes the oldest ones that are past the bounds.
func (s *logStore) retire(id container.ID, owedFor time.Duration) {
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
	for len(s.retired) > maxLogsKept || len(s.retired) > 1 && s.keptBytes > s.keep && !time.Now().Before(s.retired[0].owedUntil) {
		dropped, s.keptBytes, s.retired = append(dropped, s.retired[0]), s.keptBytes-s.retired[0].size, s.retired[1:]
	}
	s.mu.Unlock()
	for _, old := range dropped {
		s.remove(old.id)
	}
}

// remove takes all of a log away at once, since a reader would take one that has lost its segments for empty.
func (s *logStore) remove(id container.ID) {
	doomed := s.folder("." + id)
	if os.Rename(s.folder(id), doomed) != nil {
		doomed = s.folder(id)
	}
	_ = os.RemoveAll(doomed) // The next agent tries again.
}

func (s *logStore) anyOpen() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.open) > 0
}

func (s *logStore) isOpen(id container.ID) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.open[id]
}

func (s *logStore) read(id container.ID, output container.Output, offset int64) (link.LogChunk, error) {
	if err := checkID(id); err != nil {
		return link.LogChunk{}, err
	}
	open := s.isOpen(id) // Asked first: a log that was finished before the read has nothing after it.
	chunk, err := link.LogChunk{Offset: max(0, offset)}, error(nil)
	switch {
	case output.File == "":
		chunk, err = readStream(s.stream(id, output.Stderr), chunk.Offset)
	case !open:
		chunk.Data, err = readAt(s.filePath(id, output.File), chunk.Offset)
		chunk.Done = len(chunk.Data) < link.MaxLogChunk
	}
	chunk.Done = chunk.Done && !open
	if !open && (chunk.Done || err != nil) { // Asked last, as it may be dropped during the read.
		if lost := s.checkWhole(id); lost != nil {
			if chunk.Done = false; len(chunk.Data) > 0 { // The next read fails.
				return chunk, nil
			}
			return chunk, lost
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		return chunk, errors.New(container.NotWritten)
	}
	return chunk, err
}

// readStream sets Done if there is nothing more for now.
func readStream(dir string, offset int64) (link.LogChunk, error) {
	chunk := link.LogChunk{Offset: offset}
	starts, err := segments(dir)
	if err != nil {
		return chunk, err
	}
	more := false
	for i, start := range starts {
		if i+1 < len(starts) && starts[i+1] <= chunk.Offset {
			continue
		}
		chunk.Offset = max(chunk.Offset, start)
		if chunk.Data, err = readAt(segmentPath(dir, start), chunk.Offset-start); errors.Is(err, fs.ErrNotExist) {
			continue // It has just been dropped.
		} else if err != nil {
			return chunk, err
		}
		if more = len(chunk.Data) == link.MaxLogChunk || i+1 < len(starts); len(chunk.Data) > 0 {
			break
		}
	}
	chunk.Done = !more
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

// parts opens those of a finished log's outputs that are there. Call release, also after an error.
func (s *logStore) parts(id container.ID, outputs []container.Output) (parts []link.LogPart, release func(), err error) {
	var files []*os.File
	release = func() {
		for _, f := range files {
			_ = f.Close()
		}
	}
	for _, output := range outputs {
		part, paths := link.LogPart{Output: output}, []string{s.filePath(id, output.File)}
		if output.File == "" {
			starts, err := segments(s.stream(id, output.Stderr))
			if err != nil {
				return nil, release, err
			}
			paths = nil
			for _, start := range slices.Backward(starts) {
				part.Start, paths = start, slices.Insert(paths, 0, segmentPath(s.stream(id, output.Stderr), start))
			}
		} else if _, err := os.Stat(paths[0]); errors.Is(err, fs.ErrNotExist) {
			continue
		}
		var pieces []io.Reader
		for _, path := range paths {
			f, err := os.Open(path)
			if err != nil {
				return nil, release, err
			}
			files, pieces = append(files, f), append(pieces, f)
			info, err := f.Stat()
			if err != nil {
				return nil, release, err
			}
			part.Size += info.Size()
		}
		part.Data = io.MultiReader(pieces...)
		parts = append(parts, part)
	}
	return parts, release, nil
}

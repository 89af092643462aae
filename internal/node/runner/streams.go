//go:build linux

package runner

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
)

// An agent copies each of a container's streams from its FIFO into its log.

const (
	// The agent copies output outside batch's throttle, so it takes at most copyAtOnce pipes' worth in each
	// copyEvery. A container that writes faster waits, and loses nothing.
	copyEvery  = 10 * time.Millisecond
	copyAtOnce = 4
	pipeSize   = 64 << 10
)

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

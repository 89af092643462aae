//go:build linux

package output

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
	"sublet.example/sublet/internal/base/chore"
	"sublet.example/sublet/internal/node/fifo"
	"sublet.example/sublet/internal/node/scratch"
)

// An agent copies each of a container's streams from its FIFO into its log.

const (
	// The agent copies no more than mostPerSecond of all containers together, and less while the services need the CPU.
	// One that writes faster waits, and loses nothing.
	mostPerSecond = 512 * grant.MiB
	copyAtOnce    = 4
	// Lines gather for calmPause, which saves a wake-up for each. Once busyAt bytes come at once, the pause is busyPause.
	calmPause, busyPause, busyAt = 10 * time.Millisecond, time.Millisecond, 16 << 10
	// A pipe that is found full is widened. Its pages count as its container's memory, so no other is.
	usualPipe, widePipe = 64 << 10, 512 << 10
	// writeBackEvery is how much is written before the kernel is told to write it back, so that the sync at the end has little to do.
	// The copy then waits for the last such piece. No kill frees those pages, and batch's bound on dirty pages does not see them.
	writeBackEvery = 8 << 20
)

// Log is the log of a container that has not ended.
type Log struct {
	logs           *Logs
	id             container.ID
	pipes          Pipes // Once it is attached.
	stdout, stderr stream
}

// stream is one stream of a Log.
type stream struct {
	store *Logs
	id    container.ID
	dir   string

	// The lock of the Logs guards these, since mu is held while the disk hangs.
	announced int64
	news      chan struct{} // Closed when that changes, or the log is finished. Nil unless a reader waits.

	mu          sync.Mutex
	kill        func(container.End)
	segment     int64    // The most that one holds.
	whole       bool     // No second segment may begin.
	pipe        int      // -1 unless it is attached.
	file        *os.File // The last segment, once there has been output.
	start, end  int64    // Of the last segment.
	transit     transit
	writtenBack chan error // The outcome of the write-back that is under way, or nil.
	resumed     bool
	widened     bool
	lost        error // Why some output could not be written.
}

func (s *Logs) poll(fd int) error {
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(s.epoll, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(fd)}))
}

// Close ends the copying. No log may be open.
func (s *Logs) Close() { _, _ = unix.Write(s.closing, []byte{1, 0, 0, 0, 0, 0, 0, 0}) }

// LimitRate lowers how fast output is copied to the disk. Zero lifts the limit.
func (s *Logs) LimitRate(perSecond grant.Bytes) { s.rate.Store(int64(min(perSecond, mostPerSecond))) }

func (s *Logs) copyAll() {
	defer unix.Close(s.epoll)
	defer unix.Close(s.closing)
	var events [copyAtOnce]unix.EpollEvent
	buf := make([]byte, widePipe)
	for {
		n, _ := unix.EpollWait(s.epoll, events[:], -1) // Only a signal can fail it.
		rate, moved, began := cmp.Or(s.rate.Load(), int64(mostPerSecond)), 0, time.Now()
		most := min(widePipe, max(busyAt, rate/int64(time.Second/calmPause))) // Under a low rate, one stream must not hold up the rest for long.
		for _, e := range events[:max(0, n)] {
			if int(e.Fd) == s.closing {
				return
			}
			s.mu.Lock()
			l := s.byPipe[e.Fd]
			s.mu.Unlock()
			if l != nil {
				moved += l.copy(buf[:most])
			}
		}
		pause := calmPause
		if moved >= busyAt {
			pause = busyPause
			chore.Yield()
		}
		time.Sleep(max(pause, time.Duration(int64(moved)*int64(time.Second)/rate)) - time.Since(began))
	}
}

// Begin lists a log as open. It does not touch the disk.
func (s *Logs) Begin(id container.ID) *Log {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.open[id] = &Log{
		logs: s, id: id,
		stdout: stream{store: s, id: id, dir: s.streamDir(id, false), pipe: -1},
		stderr: stream{store: s, id: id, dir: s.streamDir(id, true), pipe: -1},
	}
	return s.open[id]
}

// Kind is how much of a container's streams is kept. Its values are stored.
type Kind string

// The kinds of log.
const (
	Whole Kind = "whole" // A stream that passes its limit ends its container.
	Tail  Kind = "tail"  // Old output is dropped.
)

// Attach starts copying from a container's FIFOs, and calls kill if any of that can't be kept. A stream of a Whole log may hold up to limit.
func (c *Log) Attach(pipes Pipes, kind Kind, limit grant.Bytes, kill func(container.End)) error {
	c.pipes = pipes
	var stderr error
	if exists(pipes.path(StderrFIFO)) {
		stderr = c.stderr.attach(pipes, StderrFIFO, kind, int64(limit), kill)
	}
	stdout := c.stdout.attach(pipes, StdoutFIFO, kind, int64(limit), kill)
	return cmp.Or(stderr, stdout)
}

func (l *stream) attach(pipes Pipes, name string, kind Kind, limit int64, kill func(container.End)) error {
	s, path := l.store, pipes.path(name)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.kill, l.whole, l.segment = kill, kind != Tail, max(limit, s.tail)
	if kind == Tail {
		l.segment = (s.tail + 1) / 2
	}
	l.transit, l.end, l.lost = openTransit(path + transitExt)
	l.announce(l.end)
	if l.lost == nil && l.transit.isNew() {
		l.lost = l.transit.clear(0) // So that a loss can be noted once the run folder is full.
	}
	if exists(pipes.path(drainedFile)) {
		return l.lost
	}
	pipe, err := fifo.Join(path)
	if errors.Is(err, fifo.ErrNotHeld) {
		err = errNotHeld
	}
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

// copy moves one buffer of output to the disk, and returns its length. That is zero once any output is lost.
func (l *stream) copy(buf []byte) int {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.pipe < 0 {
		return 0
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
	if l.lost != nil {
		return 0
	}
	if len(data) > usualPipe/2 && !l.widened {
		l.widened = true
		_, _ = unix.FcntlInt(uintptr(l.pipe), unix.F_SETPIPE_SZ, widePipe) // A narrow one is only slower.
	}
	return len(data)
}

// resumeLocked finishes the copy that an earlier agent died in.
func (l *stream) resumeLocked() error {
	_, end, err := l.onDiskLocked()
	data, unread := l.transit.pending()
	if err := cmp.Or(err, unread); err != nil {
		return err
	}
	data, l.end = data[min(int64(len(data)), end-l.end):], end
	return l.writeLocked(data)
}

func (l *stream) writeLocked(data []byte) error {
	for len(data) > 0 {
		if err := l.makeRoom(); err != nil {
			return err
		}
		wrote, err := l.file.Write(data[:min(int64(len(data)), l.start+l.segment-l.end)])
		data, l.end = data[wrote:], l.end+int64(wrote)
		if err != nil {
			return err
		}
		if l.end/writeBackEvery != (l.end-int64(wrote))/writeBackEvery {
			if err := l.awaitWriteBackLocked(); err != nil {
				return err
			}
			done, path := make(chan error, 1), l.file.Name()
			l.writtenBack = done
			go func() { done <- writeBack(path) }()
		}
	}
	return nil
}

// writeBack writes a segment's dirty pages. The kernel reports a failure once, so the sync at the end may not hear of this one's.
func writeBack(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return nil // It has been dropped, or the sync at the end meets the same error.
	}
	defer f.Close()
	return os.NewSyscallError("sync_file_range", unix.SyncFileRange(int(f.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT))
}

func (l *stream) awaitWriteBackLocked() error {
	done := l.writtenBack
	if l.writtenBack = nil; done == nil {
		return nil
	}
	return <-done
}

// commitLocked notes the outcome of a write. A container that has lost output can't succeed, so it need not go on.
func (l *stream) commitLocked(err error) {
	end := l.end
	l.announce(end)
	if err != nil || l.lost != nil {
		end = math.MaxInt64 // No log reaches it, so the next agent knows of the loss too.
	}
	switch err := cmp.Or(err, l.transit.clear(end)); {
	case errors.Is(err, errLogFull):
		l.lost = fmt.Errorf("%w, which is %v", err, grant.Bytes(l.segment))
		l.kill(container.End{Reason: container.OverDisk, Detail: l.lost.Error()})
	case err != nil:
		l.lost = fmt.Errorf("some of its output was lost: %w", err)
		l.kill(container.End{Reason: container.NodeFault, Detail: container.Clip(l.lost.Error())})
	}
}

var errLogFull = errors.New("it wrote more output than the node keeps of one stream")

// makeRoom sees that there is an open segment with room in it.
func (l *stream) makeRoom() error {
	s := l.store
	if l.file != nil && l.end < l.start+l.segment {
		return nil
	}
	if err := errors.Join(s.makeFolder(l.id), os.MkdirAll(l.dir, 0o700)); err != nil {
		return err
	}
	starts, end, err := l.onDiskLocked()
	if err != nil {
		return err
	}
	if len(starts) > 0 { // Perhaps an earlier agent's.
		l.start, l.end = starts[len(starts)-1], end
		if l.end-l.start >= l.segment {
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
func (l *stream) onDiskLocked() (starts []int64, end int64, err error) {
	starts, err = segments(l.dir)
	if len(starts) > 0 {
		last := starts[len(starts)-1]
		info, err := os.Stat(segmentPath(l.dir, last))
		if err != nil {
			return nil, 0, err
		}
		end = last + info.Size()
	}
	if err == nil && end < l.end {
		err = scratch.ErrRolledBack
	}
	return starts, end, err
}

// Check fails if the disk has less of the log than was written to it.
func (c *Log) Check() error {
	if err := c.stdout.check(); err != nil {
		return err
	}
	return c.stderr.check()
}

func (l *stream) check() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	_, _, err := l.onDiskLocked()
	return err
}

// drain copies the last of the output, once the container's processes are gone. It fails if any output was lost.
func (c *Log) drain() error {
	stdout, stderr := c.stdout.drain(), c.stderr.drain()
	return cmp.Or(stdout, stderr, c.Check())
}

func (l *stream) drain() error {
	s := l.store
	var buf [8 << 10]byte
	for l.copy(buf[:]) > 0 { // A pipe's size does not bound this: one that was spliced to holds many pages in each slot.
	}
	l.mu.Lock()
	if err := l.awaitWriteBackLocked(); err != nil {
		l.commitLocked(err)
	}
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
func (c *Log) close() {
	s := c.logs
	_ = s.makeFolder(c.id) // If it is new, it says that the output is lost.
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.open, c.id)
	c.stdout.wakeReaders()
	c.stderr.wakeReaders()
}

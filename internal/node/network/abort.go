//go:build linux

package network

import (
	"errors"
	"io"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/internal/base/egress"
)

// Bytes that are lost because the node itself aborted a connection were not refused by their destination, so no exit may stand on them.
// The kernel tells the two apart only by the socket's error, which it gives once: to a read, to a write, or to whoever asks.

// noteError takes the error of a copy.
func (f *flow) noteError(err error) {
	f.all.mu.Lock()
	defer f.all.mu.Unlock()
	f.noteErrorLocked(err)
}

func (f *flow) noteErrorLocked(err error) {
	if f.aborted = f.aborted || errors.Is(err, unix.ECONNABORTED); !f.aborted {
		return
	}
	arrived := f.arrived
	if info, err := egress.Info(f.outer); err == nil {
		arrived = info.Bytes_acked - f.opening
	}
	if arrived < f.taken {
		f.all.report.set(droppedAt, droppedInAbort)
	}
}

// explainLossLocked is for a connection that has closed with bytes owed. It returns false while a read may have taken the error, and not yet noted it.
func (f *flow) explainLossLocked() bool {
	raw, _ := f.outer.SyscallConn() // Only a nil connection fails.
	f.noteErrorLocked(control(raw, func(fd int) error {
		pending, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_ERROR) // Every socket has it.
		return unix.Errno(pending)
	}))
	return !f.reading.Load()
}

// receive runs a copy that reads from the destination.
func (f *flow) receive(read func() error) error {
	f.reading.Store(true)
	err := read()
	f.noteError(err)
	f.reading.Store(false)
	f.settle()
	return err
}

// handOver runs one of that copy's writes, for which the container may have no room for any time.
func (f *flow) handOver(write func() (int, error)) (int, error) {
	f.reading.Store(false)
	defer f.reading.Store(true)
	return write()
}

// handingOver makes each write by [flow.handOver].
type handingOver struct {
	flow *flow
	to   io.Writer
}

func (h handingOver) Write(data []byte) (int, error) {
	return h.flow.handOver(func() (int, error) { return h.to.Write(data) })
}

//go:build linux

package network

import (
	"io"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A connection that stalls fills its buffers, which are the memory of a gateway that all containers share. So a container has an
// allowance for large buffers, and beyond that its connections have small ones.
const (
	bufferAllowance = 64 << 20
	// usualBuffers is about what both ways of a connection can hold until the kernel enlarges them.
	usualBuffers = 3 * window
	// fixedBuffers is the same for one whose four buffers each have the size of window.
	fixedBuffers = 5 * window
	// smallWindow is what a peer was offered in the handshake, so no less can be had without dropping its packets.
	smallWindow = 64 << 10
)

// allowance is what one container's connections have taken of bufferAllowance.
type allowance struct {
	taken atomic.Int64
	// datagrams is the memory of those that wait, which has its own bound.
	datagrams atomic.Int64
	// frozen says that the gateway is short of memory, so that nothing more may be taken.
	frozen atomic.Bool
	gauge  *gauge // Nil outside a gateway.

	mu   sync.Mutex
	open map[*buffers]bool
}

func (a *allowance) add(b *buffers) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.open == nil {
		a.open = map[*buffers]bool{}
	}
	a.open[b] = true
	a.gauge.stir()
}

func (a *allowance) remove(b *buffers) {
	a.mu.Lock()
	defer a.mu.Unlock()
	delete(a.open, b)
}

func (a *allowance) connections() []*buffers {
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.Collect(maps.Keys(a.open))
}

// take reports false, and takes nothing, if more than limit would be taken.
func (a *allowance) take(bytes, limit int) bool {
	if a.frozen.Load() {
		return false
	}
	if a.taken.Add(int64(bytes)) <= int64(limit) {
		a.gauge.stir()
		return true
	}
	a.taken.Add(int64(-bytes))
	return false
}

// resizable is one of the gateway's two ends of a connection.
type resizable interface {
	// receiveBuffer returns how much it may now hold of what it receives.
	receiveBuffer() int
	// resize fixes that, and bounds what waits to be sent alike.
	resize(bytes int)
	// holds returns the memory that its buffers take now.
	holds() int
}

type sizing uint8

const (
	tuned sizing = iota // By the kernel.
	small
	fixed
)

// buffers sizes those of one connection. Any goroutine may use it.
type buffers struct {
	allowance *allowance
	ends      [2]resizable

	mu               sync.Mutex
	sizing           sizing
	taken, unchecked int
}

// newBuffers leaves half of the allowance to connections that have shown that they need it.
func newBuffers(a *allowance, outer, inner resizable) *buffers {
	b := &buffers{allowance: a, ends: [2]resizable{outer, inner}}
	if !b.growTo(usualBuffers, bufferAllowance/2) {
		b.resize(small, smallWindow)
	}
	a.add(b)
	return b
}

func (b *buffers) growTo(bytes, limit int) bool {
	if bytes > b.taken && b.allowance.take(bytes-b.taken, limit) {
		b.taken = bytes
	}
	return bytes <= b.taken
}

func (b *buffers) resize(to sizing, bytes int) {
	b.sizing = to
	for _, end := range b.ends {
		end.resize(bytes)
	}
}

// passed counts bytes that were read from either end, and reports whether the buffers are small.
func (b *buffers) passed(bytes int) (areSmall bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.unchecked += bytes
	if b.unchecked >= window {
		b.unchecked = 0
		b.adjustLocked()
	}
	return b.sizing == small
}

func (b *buffers) adjustLocked() {
	switch {
	case b.sizing == tuned && !b.growTo(b.ends[0].receiveBuffer()+b.ends[1].receiveBuffer()+2*window, bufferAllowance):
		b.resize(fixed, max(window, b.taken/2-window))
	case b.sizing == small && b.growTo(fixedBuffers, bufferAllowance):
		b.resize(fixed, window)
	}
}

// copy is [io.Copy] between the ends.
func (b *buffers) copy(dst io.Writer, src io.Reader) (int64, error) {
	size := 2 * bulk
	if b.passed(0) {
		size = bulk / 2
	}
	return io.CopyBuffer(dst, io.TeeReader(src, b), make([]byte, size))
}

// Write is passed, for [io.TeeReader].
func (b *buffers) Write(data []byte) (int, error) {
	b.passed(len(data))
	return len(data), nil
}

// release follows the last call of passed.
func (b *buffers) release() {
	b.allowance.remove(b)
	b.allowance.taken.Add(int64(-b.taken))
}

// kernelEnd is a [resizable] socket. Its calls fail only once that is closed.
type kernelEnd struct{ conn *net.TCPConn }

func (e kernelEnd) receiveBuffer() (bytes int) {
	raw, _ := e.conn.SyscallConn()
	_ = raw.Control(func(fd uintptr) { bytes, _ = unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUF) })
	return bytes
}

func (e kernelEnd) holds() int {
	var info [unix.SK_MEMINFO_VARS]uint32
	size := uint32(unsafe.Sizeof(info))
	raw, _ := e.conn.SyscallConn()
	_ = raw.Control(func(fd uintptr) {
		_, _, _ = unix.Syscall6(unix.SYS_GETSOCKOPT, fd, unix.SOL_SOCKET, unix.SO_MEMINFO, uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	})
	return int(info[unix.SK_MEMINFO_RMEM_ALLOC] + info[unix.SK_MEMINFO_WMEM_QUEUED])
}

func (e kernelEnd) resize(bytes int) {
	_ = e.conn.SetReadBuffer(bytes / 2) // The kernel doubles it.
	holdLittle(e.conn, min(bytes, window))
}

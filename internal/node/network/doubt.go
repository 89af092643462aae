//go:build linux

package network

import (
	"context"
	"net"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/internal/base/egress"
)

// A destination that has died sends the same end as one that still reads, and only a write tells them apart. On the node, that write
// fails unless it fits in a send buffer. So after such an end the gateway takes only a packet or two, until the destination has answered the first.

// longestDoubt is more than a round trip. The container sends the rest again and again meanwhile, and would give up in the end.
const longestDoubt = 5 * time.Second

// doubt is one connection's. Its zero value has none.
type doubt struct {
	mu    sync.Mutex // So any read from a narrow buffer is followed by a write that widens it.
	widen func()
}

// raise comes before a destination's end is passed on. Bytes that are under way draw an answer anyway.
func (d *doubt) raise(outer *net.TCPConn, inner innerConn) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if info, err := egress.Info(outer); err == nil && allTaken(info) {
		d.widen = inner.narrow()
	}
}

func allTaken(info *unix.TCPInfo) bool { return info.Unacked == 0 && info.Notsent_bytes == 0 }

// send runs one of an upload's writes. If that is the first in doubt, it also waits for the answer.
func (d *doubt) send(outer *net.TCPConn, inner innerConn, write func() (int, error)) (int, error) {
	d.mu.Lock()
	widen := d.widen
	d.widen = nil
	if d.mu.Unlock(); widen == nil {
		return write()
	}
	defer widen()
	before, closed := egress.Info(outer)
	n, err := write()
	refused := false
	lookUntil(context.Background(), func(waited time.Duration) bool {
		now, closedSince := egress.Info(outer)
		if closed != nil || closedSince != nil {
			return true
		}
		refused = now.State == unix.BPF_TCP_CLOSE
		return refused || err != nil || now.Bytes_acked > before.Bytes_acked || waited >= longestDoubt
	})
	if refused && inner.delivered(true) { // [passage.passLateReset] might come after there is room.
		inner.abort()
	}
	return n, err
}

func (c vethConn) narrow() (widen func()) {
	was := c.receiveBuffer()
	_ = c.conn.SetReadBuffer(1) // These fail only once it is closed.
	return func() {
		_ = c.conn.SetReadBuffer(was / 2)
		_ = setOption(c.conn, unix.IPPROTO_TCP, unix.TCP_WINDOW_CLAMP, was) // A packet may have lowered that to the narrow buffer.
	}
}

// narrow leaves the stack's buffer alone. If a segment that is out of order filled that, no other would ever get in.
func (c stackConn) narrow() (widen func()) {
	c.filter.narrow.Store(true)
	return func() { c.filter.narrow.Store(false) }
}

// dropsData lets one segment through a narrow filter. That may bring nothing to read, so the rest are not dropped for ever.
func (f *filter) dropsData() bool {
	if !f.narrow.Load() {
		return false
	}
	if f.shutAt.IsZero() {
		f.shutAt = time.Now()
		return false
	}
	return time.Since(f.shutAt) < longestDoubt
}

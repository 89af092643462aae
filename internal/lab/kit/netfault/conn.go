package netfault

import (
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"sublet.example/sublet/internal/base/netpoll"
)

// conn passes each direction straight to its socket until that direction first meets a fault. From then on the
// direction runs through a queue, and the program's end of it is a net.Pipe, which keeps the deadlines.
type conn struct {
	net.Conn
	gate    *Gate
	in, out atomic.Pointer[net.Conn] // The program's ends of the pipes. Nil while the direction is straight.

	mu                    sync.Mutex // Guards the rest, and the setting of in and out.
	readUntil, writeUntil time.Time
	closed                chan struct{}
}

// Wrap puts one connection behind the gate.
func (g *Gate) Wrap(raw net.Conn) net.Conn {
	return &conn{Conn: raw, gate: g, closed: make(chan struct{})}
}

// Socket returns what is beneath a connection that a Gate made.
func Socket(gated net.Conn) net.Conn { return gated.(*conn).Conn }

func (c *conn) Read(p []byte) (int, error) {
	if c.in.Load() == nil {
		// The fault may have begun while this call waited, so the gate is asked afterwards.
		n, err := c.Conn.Read(p)
		now := c.gate.conditions()
		local := errors.Is(err, os.ErrDeadlineExceeded) || errors.Is(err, net.ErrClosed)
		if local || !now.Deaf && now.Delay == 0 && !now.spoils() {
			return n, err
		}
		c.queueReads(p[:n])
	}
	return (*c.in.Load()).Read(p)
}

// Notify implements [netpoll.Notifier], while reading is straight.
func (c *conn) Notify(f func()) bool { return c.in.Load() == nil && netpoll.Notify(c.Conn, f) }

// HungUp implements [netpoll.Prober], while the program can hear.
func (c *conn) HungUp() bool { return hears(c.gate.conditions()) && netpoll.HungUp(c.Conn) }

func (c *conn) Write(p []byte) (int, error) {
	if c.out.Load() == nil {
		if now := c.gate.conditions(); !now.Mute && !now.spoils() {
			return c.Conn.Write(p)
		}
		c.mu.Lock()
		c.queueWritesLocked()
		c.mu.Unlock()
	}
	return (*c.out.Load()).Write(p)
}

// queueReads reroutes reading, starting with what was just read. If that read failed, so will the queue's next.
func (c *conn) queueReads(first []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	near, far := net.Pipe()
	_ = near.SetReadDeadline(c.readUntil)
	_ = c.Conn.SetReadDeadline(time.Time{})
	c.in.Store(&near)
	if c.isClosed() {
		near.Close()
	}
	q := newQueue(c.gate, hears, func(now Conditions) time.Duration { return now.Delay + now.resending(resendAfter) }, c.closed)
	q.put(first)
	go q.fill(c.Conn)
	go q.drain(far)
}

func (c *conn) queueWritesLocked() {
	if c.out.Load() != nil {
		return
	}
	near, far := net.Pipe()
	_ = near.SetWriteDeadline(c.writeUntil)
	_ = c.Conn.SetWriteDeadline(time.Time{})
	c.out.Store(&near)
	if c.isClosed() {
		near.Close()
	}
	// What was written is sent even after Close, as a kernel would, so this queue is never cancelled.
	q := newQueue(c.gate, speaks, func(now Conditions) time.Duration { return now.resending(resendAfter) }, nil)
	go q.fill(far)
	go func() {
		if !q.drain(writeOnly{c.Conn}) {
			far.Close() // The peer has reset the connection. Later writes fail.
		}
		<-c.closed
		c.gate.await(nil, speaks)
		c.Conn.Close()
	}()
}

// writeOnly keeps a queue from closing a socket whose other direction may still be in use.
type writeOnly struct{ net.Conn }

func (writeOnly) Close() error { return nil }

// Close returns at once, but a muted program's peer learns of it only when the cut heals.
func (c *conn) Close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.isClosed() {
		return net.ErrClosed
	}
	close(c.closed)
	if in := c.in.Load(); in != nil {
		(*in).Close()
	}
	if c.out.Load() == nil && !c.gate.conditions().Mute {
		return c.Conn.Close()
	}
	c.queueWritesLocked()
	_ = c.Conn.SetReadDeadline(time.Unix(1, 0)) // The socket stays open for now, so wake its reader.
	return (*c.out.Load()).Close()
}

func (c *conn) isClosed() bool {
	select {
	case <-c.closed:
		return true
	default:
		return false
	}
}

func (c *conn) SetDeadline(t time.Time) error {
	return errors.Join(c.SetReadDeadline(t), c.SetWriteDeadline(t))
}

func (c *conn) SetReadDeadline(t time.Time) error {
	return c.setDeadline(&c.readUntil, &c.in, net.Conn.SetReadDeadline, t)
}

func (c *conn) SetWriteDeadline(t time.Time) error {
	return c.setDeadline(&c.writeUntil, &c.out, net.Conn.SetWriteDeadline, t)
}

func (c *conn) setDeadline(until *time.Time, pipe *atomic.Pointer[net.Conn], set func(net.Conn, time.Time) error, t time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.isClosed() {
		return net.ErrClosed
	}
	*until = t
	if near := pipe.Load(); near != nil {
		_ = set(*near, t) // A pipe objects if its far end is closed. A socket doesn't: the next call tells.
		return nil
	}
	return set(c.Conn, t)
}

package netpoll

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// conn is a TCP connection in one of two states. It is plain, and Go's to wait for, until Notify makes it a bare
// descriptor in the poller. It is plain again as soon as a call would wait, or sets a deadline.
type conn struct {
	local, remote net.Addr

	mu    sync.Mutex
	plain net.Conn // Nil while it is bare. Once closed, it stays.
	fd    int32    // Of use only while it is bare.
	users int32    // Calls of plain under way.
	timed [2]bool  // Reads, and writes, have a deadline.
	// While it is bare, the poller hears only of new input. So these say that there may be some left, or that the peer has ended.
	unread, ended bool
	notify        func() // Nil unless the poller owes a call.
}

// Wrap takes over a connection, and returns a [Notifier] if it is a bare TCP one.
func Wrap(c net.Conn) net.Conn {
	if _, ok := c.(*net.TCPConn); !ok {
		return c
	}
	return &conn{local: c.LocalAddr(), remote: c.RemoteAddr(), plain: c}
}

func (c *conn) Notify(f func()) bool {
	p, err := shared()
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case err != nil || c.users > 0 || c.timed != [2]bool{}:
		return false
	case c.plain != nil:
		err = c.stripLocked(p)
	case c.unread || c.ended:
		err = p.rearm(c.fd)
	}
	if err == nil {
		c.notify = f
	}
	return err == nil
}

// HungUp implements [Prober].
func (c *conn) HungUp() bool {
	plain, err := c.use()
	defer c.done()
	if err != nil {
		return true
	}
	raw, err := plain.(*net.TCPConn).SyscallConn()
	ready := 0
	return err != nil || raw.Control(func(fd uintptr) {
		ready, _ = unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}, 0) // After an error it is -1.
	}) != nil || ready > 0
}

// stripLocked takes the socket from Go's poller, which would wake for its input even with nobody waiting.
func (c *conn) stripLocked(p *poller) error {
	raw, err := c.plain.(*net.TCPConn).SyscallConn()
	if err != nil {
		return err
	}
	var fd int
	if closed := raw.Control(func(own uintptr) { fd, err = unix.FcntlInt(own, unix.F_DUPFD_CLOEXEC, 0) }); closed != nil || err != nil {
		return errors.Join(closed, err)
	}
	if err := p.add(int32(fd), c); err != nil {
		return errors.Join(err, unix.Close(fd))
	}
	_ = c.plain.Close() // The socket lives on in fd.
	c.plain, c.fd, c.unread = nil, int32(fd), false
	return nil
}

// releaseLocked takes a bare socket from the poller. Whoever waited for input must now wait in Read.
func (c *conn) releaseLocked() *os.File {
	p, _ := shared() // It has the socket, so it exists.
	p.remove(c.fd)
	if f := c.notify; f != nil {
		c.notify = nil
		go f()
	}
	c.plain = closed
	return os.NewFile(uintptr(c.fd), "tcp")
}

// closed refuses every call, as a connection with no socket does.
var closed = new(net.TCPConn)

// use returns the plain connection, which stays so until done is called. If a process that is out of files can't make
// one, the connection is closed.
func (c *conn) use() (net.Conn, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.users++
	if c.plain == nil {
		file := c.releaseLocked()
		defer file.Close()
		plain, err := net.FileConn(file)
		if err != nil {
			return nil, err
		}
		c.plain = plain
	}
	if c.plain == closed {
		return nil, net.ErrClosed
	}
	return c.plain, nil
}

func (c *conn) done() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.users--
}

// try reads or writes a bare socket. It returns EAGAIN if the call is for the plain connection to make.
// The call never waits, so Go's scheduler is not told of it: that would wake its monitor thread.
func (c *conn) try(call uintptr, p []byte) (int, unix.Errno) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.plain != nil || len(p) == 0 {
		return 0, unix.EAGAIN
	}
	n, _, errno := unix.RawSyscall(call, uintptr(c.fd), uintptr(unsafe.Pointer(&p[0])), uintptr(len(p))) //nolint:gosec // As in package syscall.
	if errno != 0 {
		return 0, errno
	}
	if call == unix.SYS_READ && int(n) < len(p) { // That has emptied the socket: see epoll(7).
		c.unread = false
	}
	return int(n), 0
}

func (c *conn) failed(op string, errno unix.Errno) error {
	return &net.OpError{Op: op, Net: "tcp", Source: c.local, Addr: c.remote, Err: errno}
}

func (c *conn) Read(p []byte) (int, error) {
	switch n, errno := c.try(unix.SYS_READ, p); {
	case errno == 0 && n == 0:
		return 0, io.EOF
	case errno == 0:
		return n, nil
	case errno != unix.EAGAIN:
		return 0, c.failed("read", errno)
	}
	plain, err := c.use()
	defer c.done()
	if err != nil {
		return 0, err
	}
	return plain.Read(p)
}

func (c *conn) Write(p []byte) (int, error) {
	n, errno := c.try(unix.SYS_WRITE, p)
	switch {
	case errno == 0 && n == len(p):
		return n, nil
	case errno != 0 && errno != unix.EAGAIN:
		return 0, c.failed("write", errno)
	}
	plain, err := c.use()
	defer c.done()
	if err != nil {
		return n, err
	}
	rest, err := plain.Write(p[n:])
	return n + rest, err
}

func (c *conn) Close() error {
	c.mu.Lock()
	plain := c.plain
	if plain == nil {
		defer c.mu.Unlock()
		return c.releaseLocked().Close()
	}
	c.plain = closed
	if c.mu.Unlock(); plain == closed {
		return net.ErrClosed
	}
	return plain.Close()
}

func (c *conn) SetDeadline(t time.Time) error {
	return errors.Join(c.SetReadDeadline(t), c.SetWriteDeadline(t))
}

func (c *conn) SetReadDeadline(t time.Time) error {
	return c.setDeadline(&c.timed[0], net.Conn.SetReadDeadline, t)
}

func (c *conn) SetWriteDeadline(t time.Time) error {
	return c.setDeadline(&c.timed[1], net.Conn.SetWriteDeadline, t)
}

func (c *conn) setDeadline(timed *bool, set func(net.Conn, time.Time) error, t time.Time) error {
	c.mu.Lock()
	unchanged := !*timed && t.IsZero()
	*timed = !t.IsZero()
	if c.mu.Unlock(); unchanged {
		return nil
	}
	plain, err := c.use()
	defer c.done()
	if err != nil {
		return err
	}
	return set(plain, t)
}

func (c *conn) LocalAddr() net.Addr  { return c.local }
func (c *conn) RemoteAddr() net.Addr { return c.remote }

// takeNotify returns the call that the poller owes, if any.
func (c *conn) takeNotify(ended bool) func() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.unread, c.ended = true, c.ended || ended
	f := c.notify
	c.notify = nil
	return f
}

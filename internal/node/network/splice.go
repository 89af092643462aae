//go:build linux

package network

import (
	"cmp"
	"errors"
	"net"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/internal/base/egress"
)

const (
	// A connection has a pipe only while that holds something. One that finds none copies its bytes instead.
	pipeCount, pipeSize = 32, 1 << 20
	// bulk is how much a connection must bring at once for a pipe to be cheaper than a copy.
	bulk = 16 << 10
)

// pipe carries pages from one socket to another, with no copy.
type pipe struct{ read, write int }

var pipes = make(chan *pipe, pipeCount)

// makePipes needs root. The kernel shrinks the pipes of a user who has many, so these are made for a real user that no service has.
func makePipes() error {
	const nobodysID = 1<<31 - 2
	if err := syscall.Setresuid(nobodysID, -1, -1); err != nil {
		return err
	}
	for range pipeCount {
		var ends [2]int
		if err := unix.Pipe2(ends[:], unix.O_CLOEXEC|unix.O_NONBLOCK); err != nil {
			return err
		}
		_, _ = unix.FcntlInt(uintptr(ends[0]), unix.F_SETPIPE_SZ, pipeSize) // A smaller one is only slower.
		pipes <- &pipe{ends[0], ends[1]}
	}
	return nil
}

// chunk is what has been read from one socket, and not yet written to the other.
type chunk struct {
	left   int
	pipe   *pipe // It is either in this,
	buffer []byte
	at     int // or there, from here on.
}

// scraps are the buffers of connections that may hold only little.
var scraps = sync.Pool{New: func() any { return new([bulk]byte) }}

func takeBuffer(small bool) []byte {
	if small {
		return scraps.Get().(*[bulk]byte)[:]
	}
	return packets.Get().(*[1 << 16]byte)[:]
}

func giveBack(buffer []byte) {
	if len(buffer) == bulk {
		scraps.Put((*[bulk]byte)(buffer))
	} else {
		packets.Put((*[1 << 16]byte)(buffer))
	}
}

// fill leaves the chunk empty at the end of the stream, and after an error.
func (c *chunk) fill(fd int, inBulk, small bool) error {
	if inBulk && !small {
		select {
		case p := <-pipes:
			n, err := unix.Splice(fd, nil, p.write, nil, pipeSize, unix.SPLICE_F_NONBLOCK)
			if n > 0 {
				*c = chunk{left: int(n), pipe: p}
				return nil
			}
			pipes <- p // A splice also stops at urgent data, which only a read passes.
			if errors.Is(err, unix.ECONNABORTED) {
				return err
			}
		default:
		}
	}
	buffer := takeBuffer(small)
	n, err := unix.Read(fd, buffer)
	if n <= 0 {
		giveBack(buffer)
		return err
	}
	*c = chunk{left: n, buffer: buffer}
	return nil
}

// drain writes so many of its bytes.
func (c *chunk) drain(to syscall.RawConn, bytes int) (written int, err error) {
	closed := to.Write(func(fd uintptr) bool {
		for err = nil; written < bytes && err == nil; {
			var n int
			n, err = c.write(int(fd), bytes-written)
			n = max(n, 0)
			written, c.at, c.left = written+n, c.at+n, c.left-n
		}
		return !errors.Is(err, unix.EAGAIN)
	})
	return written, cmp.Or(closed, err)
}

func (c *chunk) write(fd, most int) (int, error) {
	if c.pipe == nil {
		return unix.Write(fd, c.buffer[c.at:c.at+most])
	}
	n, err := unix.Splice(c.pipe.read, nil, fd, nil, most, unix.SPLICE_F_NONBLOCK)
	if errors.Is(err, unix.EINTR) { // Also one that does not wait heeds signals.
		return 0, nil
	}
	return int(n), err
}

func (c *chunk) release() {
	if c.pipe == nil {
		giveBack(c.buffer)
		return
	}
	if c.left > 0 { // The next connection must not get the rest.
		waste := packets.Get().(*[1 << 16]byte)
		defer packets.Put(waste)
		for n := 1; n > 0; {
			n, _ = unix.Read(c.pipe.read, waste[:])
		}
	}
	pipes <- c.pipe
}

// splice passes on all that src brings, and returns how much that was. It gives each chunk to send, as [egress.Writer.Send] takes it.
// It holds no memory while it waits for src.
func splice(dst, src *net.TCPConn, held *buffers, send func(bytes int, write egress.WriteFunc) (int, error)) (passed int64, _ error) {
	from, _ := src.SyscallConn() // Only a nil connection fails.
	to, _ := dst.SyscallConn()
	var c chunk
	last, small := 0, held.passed(0)
	var unread error
	fill := func(fd uintptr) bool {
		unread = c.fill(int(fd), last >= bulk, small)
		return !errors.Is(unread, unix.EAGAIN)
	}
	drain := func(bytes int) (int, error) { return c.drain(to, bytes) }
	for {
		if closed := from.Read(fill); closed != nil || unread != nil {
			return passed, cmp.Or(closed, unread)
		}
		last = c.left
		if last == 0 {
			return passed, checkEnd(src, passed)
		}
		small = held.passed(last)
		_, err := send(last, drain)
		c.release()
		if err != nil {
			return passed, err
		}
		passed += int64(last)
	}
}

// checkEnd fails unless a connection that has brought so many bytes then brought a FIN. A reset is reported only once, and if a write
// took that report, a read finds an ordinary end.
func checkEnd(conn *net.TCPConn, read int64) error {
	info, err := egress.Info(conn)
	if err == nil && info.Bytes_received <= uint64(read) {
		return unix.ECONNRESET
	}
	return err
}

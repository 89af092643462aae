package tlslisten

import (
	"crypto/tls"
	"errors"
	"net"
	"os"
)

// lookahead is enough for most of a link's messages.
const lookahead = 384

// errDry is a timeout, because crypto/tls carries on after a read that timed out, even in the middle of a record.
var errDry error = &net.OpError{Op: "read", Net: "tcp", Err: os.ErrDeadlineExceeded}

// Input lies beneath a connection's TLS, and lets its reader wait for bytes without calling TLS, which allocates.
// Only the connection's reader may use it.
type Input struct {
	net.Conn
	buffer  []byte
	unread  []byte // Within buffer.
	failure error  // Comes after unread.
	probing bool
}

// InputOf takes a connection that came from a Port.
func InputOf(conn *tls.Conn) *Input { return &conn.NetConn().(*pacedConn).Input }

// Await blocks until there is something to read, if only an error. Call it only after Ready has said no.
func (in *Input) Await() {
	if in.buffer == nil {
		in.buffer = make([]byte, lookahead)
	}
	var n int
	n, in.failure = in.Conn.Read(in.buffer)
	in.unread = in.buffer[:n]
}

// Ready reports whether a message or an error has begun to arrive, here or in any buffer above. It does not wait.
// Peek must try to read a byte at the top, and leave it there.
func (in *Input) Ready(peek func() error) bool {
	in.probing = true
	err := peek()
	in.probing = false
	return !errors.Is(err, errDry)
}

func (in *Input) Read(p []byte) (int, error) {
	switch {
	case len(in.unread) > 0:
		n := copy(p, in.unread)
		in.unread = in.unread[n:]
		return n, nil
	case in.failure != nil:
		return 0, in.failure
	case in.probing:
		return 0, errDry
	}
	return in.Conn.Read(p)
}

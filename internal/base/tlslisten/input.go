package tlslisten

import (
	"crypto/tls"
	"errors"
	"net"
	"os"

	"sublet.example/sublet/internal/base/netpoll"
)

// errDry is a timeout, because crypto/tls carries on after a read that timed out, even in the middle of a record.
var errDry error = &net.OpError{Op: "read", Net: "tcp", Err: os.ErrDeadlineExceeded}

// Input lies beneath a connection's TLS, and lets its reader wait for bytes without a goroutine.
// Only the connection's reader may use it.
type Input struct {
	net.Conn
	probing bool
}

// InputOf takes a connection that came from a Port.
func InputOf(conn *tls.Conn) *Input { return &conn.NetConn().(*pacedConn).Input }

// WhenReadable is [netpoll.WhenReadable]. Call it only after Buffered has said no.
func (in *Input) WhenReadable(f func()) { netpoll.WhenReadable(in.Conn, f) }

// Buffered reports whether a message or an error has begun to arrive in any buffer above. It does not wait.
// Peek must try to read a byte at the top, and leave it there.
func (in *Input) Buffered(peek func() error) bool {
	in.probing = true
	err := peek()
	in.probing = false
	return !errors.Is(err, errDry)
}

func (in *Input) Read(p []byte) (int, error) {
	if in.probing {
		return 0, errDry
	}
	return in.Conn.Read(p)
}

package fleet

import (
	"context"
	"crypto/tls"
	"net"
	"runtime"

	"sublet.example/sublet/internal/link/wire"
)

// turns bounds how many of a process's nodes compute a TLS handshake at once. Real nodes each have their own CPUs.
// Here, the hundreds that redial when a broker dies would all stand in Go's run queue ahead of every other
// node's next step, and make agents late that have nothing to do with that broker.
type turns chan struct{}

func newTurns() turns { return make(turns, max(1, runtime.GOMAXPROCS(0)-1)) }

// handshake takes over raw. It holds a turn except while it waits for the broker.
func (t turns) handshake(ctx context.Context, raw net.Conn, config *tls.Config) (net.Conn, error) {
	paced := &pacedConn{Conn: raw, turns: t}
	conn := tls.Client(wire.HeedDeferrals(ctx, paced), config)
	t <- struct{}{}
	err := conn.HandshakeContext(ctx)
	<-t
	paced.turns = nil
	if err != nil {
		raw.Close()
		return nil, err
	}
	return conn, nil
}

type pacedConn struct {
	net.Conn
	turns turns // Nil once the handshake is over.
}

func (c *pacedConn) Read(p []byte) (int, error) {
	if c.turns != nil {
		<-c.turns
		defer func() { c.turns <- struct{}{} }()
	}
	return c.Conn.Read(p)
}

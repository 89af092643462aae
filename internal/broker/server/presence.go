package server

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"time"

	"connectrpc.com/connect"

	"sublet.example/sublet/api"
	"sublet.example/sublet/internal/base/h2ping"
	"sublet.example/sublet/internal/base/tlslisten"
	"sublet.example/sublet/internal/pki"
)

// A request can arrive long after its caller has given up and gone on to other commands, as TCP resends what a closed socket
// still holds. No request says when it was sent, but it is no older than its connection. So a change that would undo a command
// from since then is made only if its caller is still waiting for the answer, which makes it the later of the two.
// That is for callers who take no tickets. It can't see past a proxy.

// freshFor is how long the caller on a new connection of HTTP/1.1, which has no ping, is taken to be waiting.
const freshFor = time.Second

var errOvertaken = connect.NewError(connect.CodeAborted,
	errors.New("another command was given while this one may have been on its way, so it was not made; send it again if it is still wanted"))

// operatorConn is a connection on which the policy may be changed.
type operatorConn struct {
	net.Conn
	secured *tls.Conn
	pinger  *h2ping.Conn // Nil for HTTP/1.1, where guard ends the connection after each call to keep it fresh.
}

func (c *operatorConn) age() time.Duration { return time.Since(tlslisten.AcceptedAt(c.secured)) }
func (c *operatorConn) fresh() bool        { return c.pinger == nil && c.age() <= freshFor }

// operatorListener yields an operator's connections as *operatorConn.
type operatorListener struct{ net.Listener }

func (l operatorListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	secured := conn.(*tls.Conn)
	state := secured.ConnectionState()
	if id, _ := pki.Peer(&state); id.Role != pki.Operator {
		return conn, nil
	}
	if state.NegotiatedProtocol != "h2" {
		return &operatorConn{Conn: conn, secured: secured}, nil
	}
	pinger := h2ping.Wrap(conn)
	return &operatorConn{pinger, secured, pinger}, nil
}

// wantedFrom returns a time on the ledger's clock from which the caller is known to have wanted a call, given a reading that has just come.
func (c caller) wantedFrom(reading api.Stamp) api.Stamp {
	if c.conn == nil || c.conn.fresh() {
		return reading
	}
	age := c.conn.age()
	return api.Stamp{Era: reading.Era, At: max(0, reading.At-age-age/50)} // The fiftieth is for clock drift.
}

// stillWaits reports whether the caller has yet to give up the call whose context this is.
func (c caller) stillWaits(ctx context.Context) bool {
	if c.conn == nil || c.conn.fresh() {
		return ctx.Err() == nil
	}
	asking, cancel := context.WithTimeout(ctx, ledgerTimeout)
	defer cancel()
	return c.conn.pinger != nil && c.conn.pinger.Ping(asking) == nil && ctx.Err() == nil
}

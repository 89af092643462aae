package egress

import (
	"context"
	"net"
)

func pacing() func(*net.TCPConn) net.Conn {
	var pacer Pacer
	return func(tcp *net.TCPConn) net.Conn {
		open, closed := context.WithCancel(context.Background())
		return &conn{tcp, pacer.Pace(open, tcp), closed}
	}
}

// conn is for one writer at a time. A deadline does not end its wait for a turn, but Close does.
type conn struct {
	net.Conn
	writer *Writer
	closed context.CancelFunc
}

func (c *conn) Write(b []byte) (int, error) { return c.writer.Write(b) }

func (c *conn) Close() error {
	c.closed()
	return c.Conn.Close()
}

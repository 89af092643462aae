package egress

import (
	"context"
	"net"
)

// Dial is the form of [net.Dialer.DialContext].
type Dial = func(ctx context.Context, network, address string) (net.Conn, error)

// Yielding returns a Dial whose TCP connections are paced together. Only on Linux does it change anything.
func Yielding(dial Dial) Dial {
	pace := pacing()
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if tcp, ok := conn.(*net.TCPConn); ok {
			return pace(tcp), err
		}
		return conn, err
	}
}

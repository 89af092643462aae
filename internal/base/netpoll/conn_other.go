//go:build !linux

package netpoll

import "net"

// Wrap returns conn. Only Linux has the poller.
func Wrap(conn net.Conn) net.Conn { return conn }

//go:build !linux

package egress

import "net"

func pacing() func(*net.TCPConn) net.Conn { return func(conn *net.TCPConn) net.Conn { return conn } }

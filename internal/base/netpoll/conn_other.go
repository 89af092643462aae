//go:build !linux

package netpoll

import (
	"net"
	"time"
)

// Wrap returns conn. Only Linux has the poller.
func Wrap(conn net.Conn) net.Conn { return conn }

// Backlog is known only on Linux.
func Backlog() time.Duration { return 0 }

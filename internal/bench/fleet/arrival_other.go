//go:build !linux

package fleet

import (
	"net"
	"time"
)

// quietFor is known only on Linux.
func quietFor(net.Conn) time.Duration { return 0 }

//go:build !linux

package fleet

import (
	"net"
	"time"
)

// received is known only on Linux.
func received(net.Conn) (uint64, time.Duration) { return 0, 0 }

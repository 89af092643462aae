package fleet

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// received returns how many bytes the kernel has had for a socket, and how long ago, at the least, it had the last.
func received(socket net.Conn) (bytes uint64, quiet time.Duration) {
	const tick = 10 * time.Millisecond // The longest that a kernel counts in.
	if tcp, ok := socket.(syscall.Conn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) {
				if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
					bytes, quiet = info.Bytes_received, max(0, time.Duration(info.Last_data_recv)*time.Millisecond-tick)
				}
			})
		}
	}
	return bytes, quiet
}

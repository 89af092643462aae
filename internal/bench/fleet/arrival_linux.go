package fleet

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// quietFor returns how long ago, at the least, the kernel last received data for a socket.
func quietFor(socket net.Conn) (quiet time.Duration) {
	const tick = 10 * time.Millisecond // The longest that a kernel counts in.
	if tcp, ok := socket.(syscall.Conn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) {
				if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
					quiet = max(0, time.Duration(info.Last_data_recv)*time.Millisecond-tick)
				}
			})
		}
	}
	return quiet
}

package programs

import (
	"errors"
	"fmt"
	"net"
	"slices"

	"golang.org/x/sys/unix"
)

// openSink listens on the loopback for what batch sends, if any does.
func (r *rig) openSink() (err error) {
	if !slices.Contains(r.opts.Batch, "sender") {
		return nil
	}
	sink, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return err
	}
	r.sink = sink
	go func() {
		for {
			conn, err := sink.AcceptTCP()
			if err != nil { // It was closed.
				return
			}
			go drain(conn)
		}
	}()
	return nil
}

// drain answers with the number of bytes that it was sent. It shares its CPUs with the load, so it wakes seldom and copies nothing.
// After any error it gives no answer, which fails the task.
func drain(conn *net.TCPConn) {
	const atOnce = 1 << 20
	defer conn.Close()
	raw, err := conn.SyscallConn()
	if err != nil {
		return
	}
	_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVLOWAT, atOnce) })
	total, unused := 0, make([]byte, 8*atOnce)
	var failed error
	err = raw.Read(func(fd uintptr) (done bool) {
		for {
			var n int
			switch n, _, failed = unix.Recvfrom(int(fd), unused, unix.MSG_TRUNC); {
			case errors.Is(failed, unix.EAGAIN):
				return false
			case failed != nil || n == 0:
				return true
			}
			total += n
		}
	})
	if err == nil && failed == nil {
		fmt.Fprint(conn, total)
	}
}

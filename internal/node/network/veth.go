//go:build linux

package network

import (
	"context"
	"errors"
	"net"
	"os"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"sublet.example/sublet/internal/base/egress"
)

const (
	// vethWindow is the most that the hub holds of what a container has sent on one connection.
	vethWindow = 2 << 20
	// vethCongestion is built into every kernel, and does not pace. A veth pair has no queue to spare.
	vethCongestion = "reno"
	// mostProbes is Linux's limit on TCP_KEEPCNT.
	mostProbes = 127
)

// hubSide is the gateway's side of its agent's [hub].
type hubSide struct {
	inside chan func() // Each is called on a thread that is in the hub.
	relays sync.Map    // Each *relay, by the index of its link.
}

// enterHub takes the hub's two files. It needs root, and what it returns does not.
func enterHub(namespace, syns int) (*hubSide, error) {
	h := &hubSide{inside: make(chan func())}
	go func() {
		runtime.LockOSThread()
		for f := range h.inside {
			f()
		}
	}()
	if err := unix.SetNonblock(syns, true); err != nil {
		return nil, err
	}
	raw, _ := os.NewFile(uintptr(syns), "SYNs").SyscallConn() // Only a nil file fails.
	go h.read(raw)
	return h, h.call(func() error { return os.NewSyscallError("setns", unix.Setns(namespace, unix.CLONE_NEWNET)) })
}

func (h *hubSide) call(f func() error) error {
	done := make(chan error, 1)
	h.inside <- func() { done <- f() }
	return <-done
}

func (h *hubSide) read(syns syscall.RawConn) {
	packet := make([]byte, longestSYN)
	_ = syns.Read(func(fd uintptr) bool { // It is never closed.
		for {
			n, from, err := unix.Recvfrom(int(fd), packet, 0)
			if err != nil {
				return false
			}
			h.dispatch(from.(*unix.SockaddrLinklayer).Ifindex, slices.Clone(packet[:n]), firstLook)
		}
	})
}

// dispatch tries again for a while, since a container's first SYN may be read before the agent's word of that container.
func (h *hubSide) dispatch(link int, packet []byte, pause time.Duration) {
	if r, known := h.relays.Load(link); known {
		r.(*relay).takeSYN(packet)
	} else if pause < lastLook {
		time.AfterFunc(pause, func() { h.dispatch(link, packet, 2*pause) })
	}
}

// takeSYN takes a packet that the container sent to the hub.
func (r *relay) takeSYN(packet []byte) {
	s, segment := parseSegment(packet)
	switch {
	case segment == nil:
	case segment.Flags().Contains(header.TCPFlagAck):
		r.noteAnswer(s, segment)
	default:
		go r.connect(callID{s, segment.SequenceNumber()}, vethCall{r, s, segment.SequenceNumber()})
	}
}

// vethCall is a [call] that came by a veth pair.
type vethCall struct {
	relay    *relay
	socket   socket
	sequence uint32
}

// answer connects to the socket that is itself connecting, which TCP calls a simultaneous open.
func (c vethCall) answer(ctx context.Context) (innerConn, error) {
	return c.relay.hub.dial(ctx, c.relay.veth, c.socket)
}

func (c vethCall) decline(how refusal) { c.relay.refuse(c.socket, c.sequence, how) }

// dial connects to the container behind a link, from the socket's far address.
func (h *hubSide) dial(ctx context.Context, link int, s socket) (innerConn, error) {
	// Package net makes its socket on any thread, so that is replaced by one of the hub's.
	var kept *os.File // Its dial drops a socket that has been reset already, with all that it had acknowledged.
	replace := func(fd int) error {
		made := -1
		if err := h.call(func() (err error) {
			made, err = unix.Socket(familyOf(s.own.Addr()).number, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
			return err
		}); err != nil {
			return err
		}
		kept = os.NewFile(uintptr(made), "socket")
		return errors.Join(
			unix.SetNonblock(made, true),
			unix.SetsockoptInt(made, unix.SOL_SOCKET, unix.SO_BINDTOIFINDEX, link),
			unix.SetsockoptInt(made, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1),
			unix.SetsockoptInt(made, unix.SOL_SOCKET, unix.SO_PRIORITY, silentPriority),
			unix.SetsockoptLinger(made, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1}), // So this process's death sends no FIN.
			unix.SetsockoptString(made, unix.IPPROTO_TCP, unix.TCP_CONGESTION, vethCongestion),
			unix.Dup3(made, fd, unix.O_CLOEXEC))
	}
	dialer := net.Dialer{KeepAlive: -1, Control: func(_, _ string, raw syscall.RawConn) error { return control(raw, replace) }}
	conn, err := dialer.DialTCP(ctx, "tcp", s.far, s.own)
	defer kept.Close()
	if errors.Is(err, unix.ECONNRESET) || errors.Is(err, unix.EPIPE) {
		var reset net.Conn
		reset, err = net.FileConn(kept)
		conn, _ = reset.(*net.TCPConn)
	}
	if err != nil {
		return nil, err
	}
	holdLittle(conn, window)
	return vethConn{kernelEnd{conn}}, nil
}

// vethConn is an [innerConn] in the hub.
type vethConn struct{ kernelEnd }

func (c vethConn) upload(f *flow, to *egress.Writer) (int64, error) {
	return splice(f.outer, c.conn, f.buffers, func(bytes int, write egress.WriteFunc) (int, error) {
		f.take(bytes)
		return to.Send(bytes, write)
	})
}

func (c vethConn) download(f *flow) error {
	_, err := splice(c.conn, f.outer, f.buffers, func(bytes int, write egress.WriteFunc) (int, error) {
		f.settle() // A request that has its answer is on record as delivered.
		return f.handOver(func() (int, error) { return write(bytes) })
	})
	if err == nil {
		_ = c.conn.CloseWrite() // If it was reset, the upload says so.
	}
	return err
}

func (c vethConn) wasReset() bool {
	raw, _ := c.conn.SyscallConn() // Only a nil connection fails.
	var events [1]unix.PollFd
	_ = control(raw, func(fd int) error { // The next look tries again.
		events[0].Fd = int32(fd)
		_, err := unix.Poll(events[:], 0)
		return err
	})
	return events[0].Revents&unix.POLLERR != 0
}

func (c vethConn) delivered(bool) bool {
	info, err := egress.Info(c.conn)
	return err == nil && info.Unacked == 0 && info.Notsent_bytes == 0
}

func (c vethConn) progress(*flow) uint64 {
	info, err := egress.Info(c.conn)
	if err != nil {
		return 0
	}
	return info.Bytes_acked
}

func (c vethConn) Read(b []byte) (int, error) { return c.conn.Read(b) }

func (c vethConn) gone() bool {
	info, err := egress.Info(c.conn)
	return err != nil || info.State == unix.BPF_TCP_CLOSE
}

func (c vethConn) keepAsking() {
	_ = c.conn.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: lastPackets, Interval: lastPackets, Count: mostProbes}) // It fails only once it is closed.
}

func (c vethConn) abort() {
	_, _ = setOption(c.conn, unix.SOL_SOCKET, unix.SO_PRIORITY, 0), c.conn.Close()
}

func (c vethConn) close() { _ = c.conn.Close() }

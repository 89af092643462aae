//go:build linux

package network

import (
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/internal/base/egress"
)

// pacer is shared by all containers, since they share the way to a destination.
var pacer egress.Pacer

// call is a container's SYN.
type call interface {
	answer(ctx context.Context) (innerConn, error)
	// decline may follow answer only if that failed.
	decline(how refusal)
}

// callID tells a call from the repeats of its SYN. The stack does that itself, and gives no sequence number.
type callID struct {
	socket
	sequence uint32
}

// innerConn is the gateway's connection to a container: a kernel socket in the hub, or an endpoint of gVisor's stack.
type innerConn interface {
	resizable
	io.Reader // For what follows an upload that has failed.
	// upload passes on all that the container sends, and returns how much that was.
	upload(f *flow, to *egress.Writer) (int64, error)
	// download passes on all that the container is sent, and its end.
	download(f *flow) error
	// delivered reports whether the container has acknowledged all of a download that has returned, with its end or without.
	delivered(ended bool) bool
	// progress changes as the container takes more of a download.
	progress(f *flow) uint64
	// wasReset reports whether the container has reset it. It may forget that once upload or download has failed of it.
	wasReset() bool
	// gone reports whether it is reset, or closed both ways. What it has received can still be read.
	gone() bool
	// keepAsking finds out when the container's kernel has forgotten its end.
	keepAsking()
	// segments counts those that the container has sent.
	segments() uint64
	// mute has it ignore at least those that bring nothing, or heed them again.
	mute(on bool)
	abort()
	close()
}

// seat is one of the maxFlows connections that a container may have.
type seat struct {
	id    callID
	evict context.CancelFunc
	// halfClosed says that the container has sent its end. Whether it has closed its socket too shows only after [forgetClosed].
	halfClosed atomic.Bool
}

// seats are a container's connections. The zero value is ready for use.
type seats struct {
	mu      sync.Mutex
	taken   map[*seat]bool
	ids     map[callID]bool
	dialing []*seat // Oldest first.
}

var (
	errRepeat = errors.New("the connection is already being made")
	errNoSeat = errors.New("the container has too many connections")
	errNotYet = errors.New("the container has too many connections, but may have closed some")
)

// take evicts the oldest connection that its destination has not answered, if there is no other room. Nothing tells the gateway
// when a program gives up on one. If it has not, its SYN comes again.
func (s *seats) take(wanted *seat) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch full := len(s.taken) >= maxFlows; {
	case s.taken == nil:
		s.taken, s.ids = map[*seat]bool{}, map[callID]bool{}
	case s.ids[wanted.id] && wanted.id.sequence != 0:
		return errRepeat
	case full && len(s.dialing) == 0:
		for other := range s.taken {
			if other.halfClosed.Load() {
				return errNotYet
			}
		}
		return errNoSeat
	case full:
		s.dialing[0].evict()
		s.leaveLocked(s.dialing[0])
	}
	s.taken[wanted], s.ids[wanted.id], s.dialing = true, true, append(s.dialing, wanted)
	return nil
}

// keep is for a connection that has been answered. It reports false if that came too late.
func (s *seats) keep(kept *seat) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.answeredLocked(kept)
	return s.taken[kept]
}

func (s *seats) leave(left *seat) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.leaveLocked(left)
}

func (s *seats) leaveLocked(left *seat) {
	if s.taken[left] {
		delete(s.taken, left)
		delete(s.ids, left.id)
		s.answeredLocked(left)
	}
}

func (s *seats) answeredLocked(answered *seat) {
	s.dialing = slices.DeleteFunc(s.dialing, func(other *seat) bool { return other == answered })
}

// connect accepts a connection only once its destination has.
func (r *relay) connect(id callID, c call) {
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	own := &seat{id: id, evict: cancel}
	if err := r.seats.take(own); err != nil {
		c.decline(refusalFor(ctx, err))
		return
	}
	defer r.seats.leave(own)
	conn, err := r.dialer.dial(ctx, "tcp", id.far)
	if err != nil {
		c.decline(refusalFor(ctx, err))
		return
	}
	answered := r.pass(ctx, own, conn.(*net.TCPConn), func(ctx context.Context) (innerConn, error) {
		if !r.seats.keep(own) {
			return nil, errNoSeat
		}
		return c.answer(ctx)
	})
	if !answered {
		c.decline(refusalFor(ctx, unix.ECONNREFUSED))
	}
}

// holdLittle bounds what waits unsent in the kernel, which is the gateway's memory.
func holdLittle(conn *net.TCPConn, bytes int) {
	_ = setOption(conn, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, bytes/2)
}

func setOption(conn syscall.Conn, level, option, value int) error {
	raw, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	return control(raw, func(fd int) error { return unix.SetsockoptInt(fd, level, option, value) })
}

func control(raw syscall.RawConn, f func(fd int) error) (err error) {
	if closed := raw.Control(func(fd uintptr) { err = f(int(fd)) }); closed != nil {
		return closed
	}
	return err
}

//go:build linux

package network

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"sublet.example/sublet/mono"
)

// entrance is a [port] as its gateway serves it.
//
// The node's kernel completes a connection before the gateway hears of it. A caller would then take a container that has yet to listen
// for one that is ready. So callers get no answer, and send their SYNs again, until the container has answered a knock.
type entrance struct {
	listener *net.TCPListener // Nil while something else has the port.
	port     port
	knock    socket
	open     atomic.Bool
	shut     chan struct{} // Has a value once open has become false.
}

// holdCallers has a listener ignore each SYN.
func holdCallers(listener syscall.RawConn) error {
	const flags, syn = uint32(header.TCPFlagSyn | header.TCPFlagAck), uint32(header.TCPFlagSyn)
	return control(listener, func(fd int) error {
		return attachFilter(fd, []unix.SockFilter{
			{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: header.TCPFlagsOffset},
			{Code: unix.BPF_ALU | unix.BPF_AND, K: flags},
			{Code: unix.BPF_JMP | unix.BPF_JEQ, K: syn, Jt: 1},
			{Code: unix.BPF_RET, K: ^uint32(0)},
			{Code: unix.BPF_RET},
		})
	})
}

func attachFilter(fd int, program []unix.SockFilter) error {
	return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
}

// addEntrances comes before any packet is read. The ports close when the container exits.
func (r *relay) addEntrances(ps ports) {
	context.AfterFunc(r.alive, ps.close)
	for _, p := range ps {
		f := familyOf(p.address.Addr())
		r.entrances = append(r.entrances, &entrance{
			port: p, shut: make(chan struct{}, 1),
			knock: socket{own: netip.AddrPortFrom(f.own, p.address.Port()), far: netip.AddrPortFrom(f.router, 1)},
		})
	}
}

// attend serves a port, from when it is free until the container has exited.
func (r *relay) attend(e *entrance) {
	for e.port.bind() != nil {
		if mono.Sleep(r.alive, mendEvery) != nil {
			return
		}
	}
	listener, err := net.FileListener(e.port.listener)
	if err != nil {
		return // This process has too many files, and callers go unanswered.
	}
	context.AfterFunc(r.alive, func() { _ = listener.Close() })
	e.listener = listener.(*net.TCPListener)
	go r.guard(e)
	r.accept(e)
}

// noteAnswer takes any segment from the container.
func (r *relay) noteAnswer(s socket, segment header.TCP) {
	for _, e := range r.entrances {
		if s == e.knock && segment.Flags().Contains(header.TCPFlagSyn) {
			e.open.Store(true)
		}
	}
}

// guard lets callers in while the container listens.
func (r *relay) guard(e *entrance) {
	raw, _ := e.listener.SyscallConn() // Only a nil listener fails.
	for {
		for pause := firstLook; !e.open.Load(); pause = min(pause+firstLook, lastLook) {
			_, _ = r.tun.Write(e.knock.segment(header.TCPFlagSyn, 0, 0)) // The gateway resets the answer, so the program sees nothing.
			if mono.Sleep(r.alive, pause) != nil {
				return
			}
		}
		_ = setOption(e.listener, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0) // It fails only once it is closed.
		select {
		case <-r.alive.Done():
			return
		case <-e.shut:
			_ = holdCallers(raw) // Without that, they are reset.
		}
	}
}

// accept passes on the connections to a port until the container has exited.
func (r *relay) accept(e *entrance) {
	turn := make(chan struct{}, 1)
	for {
		outer, err := e.listener.AcceptTCP()
		if err != nil {
			if mono.Sleep(r.alive, retryEvery) != nil {
				return
			}
			continue
		}
		_ = outer.SetLinger(0) // It may wait here for long, and this process may die.
		ctx, cancel := context.WithCancel(r.ctx)
		_ = r.dialer.budget.admit(ctx, limits(), new(route), turn) // It fails only with ctx, as all that follows then does.
		go func() {
			defer cancel()
			r.letIn(ctx, e, outer)
		}()
	}
}

func (r *relay) letIn(ctx context.Context, e *entrance, outer *net.TCPConn) {
	s := socket{own: e.knock.own, far: addressOf(outer.RemoteAddr())}
	if !s.far.Addr().IsGlobalUnicast() || s.far.Addr() == s.own.Addr() { // In the container it would mean something else.
		s.far = netip.AddrPortFrom(e.knock.far.Addr(), s.far.Port())
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	own := &seat{id: callID{socket: s}, evict: cancel}
	defer r.seats.leave(own)
	r.pass(ctx, own, outer, func(ctx context.Context) (innerConn, error) {
		lookUntil(ctx, func(waited time.Duration) bool {
			return !errors.Is(r.seats.take(own), errNotYet) || waited > 2*(forgetClosed+lastPackets)
		})
		if !r.seats.keep(own) {
			return nil, errNoSeat
		}
		inner, err := r.dialContainer(ctx, s)
		if err != nil && e.open.CompareAndSwap(true, false) {
			select {
			case e.shut <- struct{}{}:
			default:
			}
		}
		return inner, err
	})
}

func (r *relay) dialContainer(ctx context.Context, s socket) (innerConn, error) {
	if r.veth == noLink {
		return r.dialByStack(ctx, s)
	}
	return r.hub.dial(ctx, r.veth, s)
}

//go:build linux

package network

import (
	"container/list"
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
	"gvisor.dev/gvisor/pkg/tcpip/adapters/gonet"
	"gvisor.dev/gvisor/pkg/tcpip/transport/udp"
	"gvisor.dev/gvisor/pkg/waiter"

	"sublet.example/sublet/internal/base/egress"
)

// How long a flow may be silent.
const (
	udpIdle      = 2 * time.Minute
	dnsIdle      = 35 * time.Second       // A resolv.conf can ask for a timeout of 30 s.
	answeredIdle = 100 * time.Millisecond // A look-up that has all of its answers.
)

// udpFlows are a container's. The zero value is ready for use.
type udpFlows struct {
	mu   sync.Mutex
	ends list.List // The func() that ends each. The one that has been silent longest is first.
}

// add ends the flow that has been silent longest, if there is no other room. Nothing tells the gateway when a program closes a socket.
func (s *udpFlows) add(end func()) *list.Element {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ends.Len() >= maxFlows {
		s.ends.Remove(s.ends.Front()).(func())()
	}
	return s.ends.PushBack(end)
}

func (s *udpFlows) touch(flow *list.Element) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.ends.MoveToBack(flow)
}

func (s *udpFlows) remove(flow *list.Element) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.ends.Remove(flow)
}

// associate relays datagrams between two ports until both have been silent for a while.
func (r *relay) associate(request *udp.ForwarderRequest) bool {
	to := socketOf(request.ID()).far
	way, err := r.dialer.may.route(to)
	if err != nil {
		return false
	}
	var queue waiter.Queue
	endpoint, failure := request.CreateEndpoint(&queue)
	if failure != nil {
		return false
	}
	inner, idle := gonet.NewUDPConn(&queue, endpoint), udpIdle
	if to.Port() == dnsPort {
		idle = dnsIdle
	}
	ctx, end := context.WithCancel(r.ctx)
	flow, timer := r.udpFlows.add(end), time.AfterFunc(idle, end)
	context.AfterFunc(ctx, func() {
		_, _ = timer.Stop(), inner.Close()
		r.udpFlows.remove(flow)
	})
	sent := newBacklog(ctx, &r.allowance, endpoint, &queue)
	var unanswered atomic.Int32
	passOne := func(dst net.Conn, datagram []byte, queries int32) {
		r.udpFlows.touch(flow)
		if answered := unanswered.Add(queries) == 0; answered && to.Port() == dnsPort { // Each look-up takes a new port.
			timer.Reset(answeredIdle)
		} else {
			timer.Reset(idle)
		}
		_, _ = dst.Write(datagram)
	}
	go func() { // It may have to wait for the node's limits.
		outer, err := r.dialer.dialBy(ctx, "udp", way)
		if err != nil {
			end()
			return
		}
		context.AfterFunc(ctx, func() { _ = outer.Close() })
		socket := outer.(*net.UDPConn)
		go func() {
			defer end()
			for awaitSocket(socket) {
				datagram := packets.Get().(*[1 << 16]byte)
				n, err := outer.Read(datagram[:])
				if err == nil {
					passOne(inner, datagram[:n], -1)
				}
				if packets.Put(datagram); err != nil {
					return
				}
			}
		}()
		for datagram, ok := sent.next(ctx); ok; datagram, ok = sent.next(ctx) {
			passOne(outer, datagram, 1)
			egress.AwaitDatagrams(socket)
		}
	}()
	return true
}

// awaitSocket reports true once a read would not wait, so that a silent flow holds no buffer.
func awaitSocket(conn *net.UDPConn) bool {
	raw, _ := conn.SyscallConn() // Only a nil connection fails.
	return raw.Read(func(fd uintptr) bool {
		ready, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0)
		return ready > 0 || err != nil
	}) == nil
}

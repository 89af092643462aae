//go:build linux

package network

import (
	"context"
	"errors"
	"io"
	"math"
	"net"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
	"gvisor.dev/gvisor/pkg/buffer"
	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/adapters/gonet"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/link/channel"
	"gvisor.dev/gvisor/pkg/tcpip/network/ipv4"
	"gvisor.dev/gvisor/pkg/tcpip/network/ipv6"
	"gvisor.dev/gvisor/pkg/tcpip/stack"
	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"
	"gvisor.dev/gvisor/pkg/tcpip/transport/udp"
	"gvisor.dev/gvisor/pkg/waiter"

	"sublet.example/sublet/internal/base/egress"
)

// The bounds on one container.
const (
	maxFlows = 1024      // Of TCP, and of UDP. More are refused.
	window   = 256 << 10 // Bytes held for one connection, each way.
	udpIdle  = 2 * time.Minute
	dnsIdle  = 5 * time.Second
)

var packets = sync.Pool{New: func() any { return new([1 << 16]byte) }}

// pacer is shared by all containers, since they share the way to a destination.
var pacer egress.Pacer

// relay turns one container's packets into connections from the node.
type relay struct {
	ctx   context.Context
	alive context.Context // Ends when the container has exited.
	tun   *os.File
	flows flows

	may reach

	stack                 *stack.Stack // Nil until the first packet.
	link                  *channel.Endpoint
	connections, udpFlows atomic.Int32
}

// run returns once the tun device is closed.
func (r *relay) run() {
	raw, err := r.tun.SyscallConn()
	for broken := false; err == nil && !broken; {
		err = raw.Read(func(fd uintptr) bool { // It holds no buffer while it waits.
			packet := packets.Get().(*[1 << 16]byte)
			defer packets.Put(packet)
			n, err := unix.Read(int(fd), packet[:])
			if broken = err != nil && !errors.Is(err, unix.EINTR) && !errors.Is(err, unix.EAGAIN); n > 0 {
				r.deliver(packet[:n])
			}
			return !errors.Is(err, unix.EAGAIN)
		})
	}
	if r.stack != nil {
		r.link.Close()
		r.stack.Destroy()
	}
}

func (r *relay) deliver(packet []byte) {
	protocol := ipv4.ProtocolNumber
	if header.IPVersion(packet) == header.IPv6Version {
		if len(packet) < header.IPv6MinimumSize || header.IsV6MulticastAddress(header.IPv6(packet).DestinationAddress()) {
			return // Every new namespace asks for routers.
		}
		protocol = ipv6.ProtocolNumber
	}
	if r.stack == nil {
		r.makeStack()
	}
	p := stack.NewPacketBuffer(stack.PacketBufferOptions{Payload: buffer.MakeWithData(packet)})
	defer p.DecRef()
	r.link.InjectInbound(protocol, p)
}

// makeStack makes a stack that answers for every address. Its calls fail only on bad arguments.
func (r *relay) makeStack() {
	const nic, queue = 1, 256
	r.link = channel.New(queue, mtu, "")
	r.link.LinkEPCapabilities = stack.CapabilityRXChecksumOffload // Nothing can damage a packet on its way here.
	r.stack = stack.New(stack.Options{
		NetworkProtocols:   []stack.NetworkProtocolFactory{ipv4.NewProtocol, ipv6.NewProtocol},
		TransportProtocols: []stack.TransportProtocolFactory{tcp.NewProtocol, udp.NewProtocol},
	})
	r.stack.SetTransportProtocolOption(tcp.ProtocolNumber, &tcpip.TCPReceiveBufferSizeRangeOption{Min: 4096, Default: window, Max: window})
	r.stack.SetTransportProtocolOption(tcp.ProtocolNumber, &tcpip.TCPSendBufferSizeRangeOption{Min: 4096, Default: window, Max: window})
	r.stack.SetTransportProtocolOption(tcp.ProtocolNumber, new(tcpip.TCPTimeWaitTimeoutOption(0))) // No packet is ever late.
	r.stack.SetTransportProtocolHandler(tcp.ProtocolNumber, tcp.NewForwarder(r.stack, window, maxFlows, r.connect).HandlePacket)
	r.stack.SetTransportProtocolHandler(udp.ProtocolNumber, udp.NewForwarder(r.stack, r.associate).HandlePacket)
	r.stack.CreateNIC(nic, r.link)
	r.stack.SetPromiscuousMode(nic, true)
	r.stack.SetSpoofing(nic, true)
	r.stack.SetRouteTable([]tcpip.Route{{Destination: header.IPv4EmptySubnet, NIC: nic}, {Destination: header.IPv6EmptySubnet, NIC: nic}})
	r.link.AddNotify(r)
}

// WriteNotify implements [channel.Notification]. A write to a tun device never waits.
func (r *relay) WriteNotify() {
	if p := r.link.Read(); p != nil {
		if p.TransportProtocolNumber == tcp.ProtocolNumber {
			r.flows.acknowledge(p.Network(), header.TCP(p.TransportHeader().Slice()))
		}
		view := p.ToView()
		_, _ = r.tun.Write(view.AsSlice()) // As on any network, a packet may be lost.
		view.Release()
		p.DecRef()
	}
}

func destination(id stack.TransportEndpointID) netip.AddrPort {
	return addrPort(id.LocalAddress, id.LocalPort)
}

func addrPort(address tcpip.Address, port uint16) netip.AddrPort {
	a, _ := netip.AddrFromSlice(address.AsSlice())
	return netip.AddrPortFrom(a, port)
}

// connect accepts a connection only once its destination has. A failure on either side resets the other, so that
// what was cut short never looks whole.
func (r *relay) connect(request *tcp.ForwarderRequest) {
	defer r.connections.Add(-1)
	if r.connections.Add(1) > maxFlows {
		request.Complete(true)
		return
	}
	conn, err := dial(r.ctx, "tcp", destination(request.ID()), r.may)
	if err != nil {
		request.Complete(true)
		return
	}
	outer := conn.(*net.TCPConn)
	defer outer.Close()
	_ = outer.SetLinger(0) // So a close resets it, also if this process dies.
	holdLittle(outer)
	flow := r.flows.add(request.ID(), outer)
	defer r.flows.remove(flow)
	var queue waiter.Queue
	endpoint, failure := request.CreateEndpoint(&queue)
	if request.Complete(failure != nil); failure != nil {
		return
	}
	inner := gonet.NewTCPConn(&queue, endpoint)
	defer inner.Close()
	open, closed := context.WithCancel(context.Background())
	defer closed()
	reset := func() {
		closed()
		endpoint.Abort()
		_ = outer.Close()
		r.flows.remove(flow)
	}
	defer context.AfterFunc(r.ctx, reset)()
	defer context.AfterFunc(r.alive, func() { keepAsking(endpoint) })()
	// A write to a destination that takes nothing would never learn that the container has reset its end.
	aborted := waiter.NewFunctionEntry(waiter.EventErr, func(waiter.EventMask) {
		if tcp.EndpointState(endpoint.State()) == tcp.StateError {
			_ = outer.SetWriteDeadline(time.Now().Add(lastPackets))
		}
	})
	queue.EventRegister(&aborted)
	defer queue.EventUnregister(&aborted)
	var sending sync.WaitGroup
	sending.Go(func() {
		sent, err := io.Copy(pacer.Pace(open, outer), inner)
		if err != nil {
			reset()
			return
		}
		_ = outer.CloseWrite()
		r.flows.finish(flow, sent)
		<-flow.over // Once it is closed, nothing tells whether the rest arrives.
	})
	if _, err := io.Copy(inner, outer); err != nil {
		reset()
	} else {
		_ = inner.CloseWrite()
	}
	sending.Wait()
}

// keepAsking finds out that the container's end of a connection is gone, if its reset was lost. That is sent only once, and
// an exit may send more at once than the device holds.
func keepAsking(endpoint tcpip.Endpoint) {
	endpoint.SetSockOpt(new(tcpip.KeepaliveIdleOption(lastPackets)))
	endpoint.SetSockOpt(new(tcpip.KeepaliveIntervalOption(lastPackets)))
	endpoint.SetSockOptInt(tcpip.KeepaliveCountOption, math.MaxInt32) // Silence is no answer.
	endpoint.SocketOptions().SetKeepAlive(true)
}

// holdLittle bounds what waits unsent in the node's kernel. With megabytes there, a slow destination would keep the
// container's window shut for minutes, and its kernel gives up on a closed socket after about five.
func holdLittle(outer *net.TCPConn) {
	if raw, err := outer.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, window/2) })
	}
}

// associate relays datagrams between two ports until both have been silent for a while.
func (r *relay) associate(request *udp.ForwarderRequest) bool {
	to := destination(request.ID())
	if r.udpFlows.Load() >= maxFlows {
		return false
	}
	outer, err := dial(r.ctx, "udp", to, r.may)
	if err != nil {
		return false
	}
	var queue waiter.Queue
	endpoint, failure := request.CreateEndpoint(&queue)
	if failure != nil {
		_ = outer.Close()
		return false
	}
	r.udpFlows.Add(1)
	inner, idle, longest := gonet.NewUDPConn(&queue, endpoint), udpIdle, 1<<16
	var unanswered atomic.Int32
	if to.Port() == dnsPort {
		idle, longest = dnsIdle, 4096
	}
	end := sync.OnceFunc(func() {
		_, _ = inner.Close(), outer.Close()
		r.udpFlows.Add(-1)
	})
	timer := time.AfterFunc(idle, end)
	pass := func(dst, src net.Conn, queries int32) {
		defer end()
		defer context.AfterFunc(r.ctx, end)()
		for datagram := make([]byte, longest); ; {
			n, err := src.Read(datagram)
			if err != nil {
				return
			}
			if answered := unanswered.Add(queries) == 0; answered && to.Port() == dnsPort { // Each look-up takes a new port.
				timer.Reset(idle / 50)
			} else {
				timer.Reset(idle)
			}
			_, _ = dst.Write(datagram[:n])
			if socket, outward := dst.(*net.UDPConn); outward {
				egress.AwaitDatagrams(socket)
			}
		}
	}
	go pass(outer, inner, 1)
	go pass(inner, outer, -1)
	return true
}

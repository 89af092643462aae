//go:build linux

package network

import (
	"context"
	"errors"
	"net/netip"
	"os"
	"sync"

	"golang.org/x/sys/unix"
	"gvisor.dev/gvisor/pkg/buffer"
	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/link/channel"
	"gvisor.dev/gvisor/pkg/tcpip/network/ipv4"
	"gvisor.dev/gvisor/pkg/tcpip/network/ipv6"
	"gvisor.dev/gvisor/pkg/tcpip/stack"
	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"
	"gvisor.dev/gvisor/pkg/tcpip/transport/udp"

	"sublet.example/sublet/internal/base/recent"
)

// The bounds on one container.
const (
	maxFlows = 1024      // Of TCP, and of UDP.
	window   = 256 << 10 // Bytes that the stack holds for one connection, each way.
)

var packets = sync.Pool{New: func() any { return new([1 << 16]byte) }}

// relay turns one container's packets into connections from the node.
type relay struct {
	ctx   context.Context
	alive context.Context // Ends when the container has exited.
	tun   *os.File
	flows flows

	hub  *hubSide
	veth int // The index of the hub's end of its pair. With noLink, its TCP comes by the tun device too.

	dialer    dialer
	seats     seats
	allowance allowance
	udpFlows  udpFlows
	entrances []*entrance
	muted     sync.Map                   // That *atomic.Bool of each stackConn, by its socket.
	syns      recent.Map[socket, uint32] // The sequence number of each, which the stack does not tell.

	stacked sync.Once    // Guards the rest.
	stack   *stack.Stack // Nil until it is needed.
	link    *channel.Endpoint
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
	r.stacked.Do(func() {})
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
	if s, segment := parseSegment(packet); segment != nil {
		if r.noteAnswer(s, segment); r.mutes(s, segment) {
			return
		}
		if segment.Flags()&(header.TCPFlagSyn|header.TCPFlagAck) == header.TCPFlagSyn {
			r.syns.Store(s, segment.SequenceNumber())
		}
	}
	r.stacked.Do(r.makeStack)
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
	r.stack.SetTransportProtocolHandler(tcp.ProtocolNumber, tcp.NewForwarder(r.stack, window, 2*maxFlows, r.takeRequest).HandlePacket)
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

func socketOf(id stack.TransportEndpointID) socket {
	return socket{own: addrPort(id.RemoteAddress, id.RemotePort), far: addrPort(id.LocalAddress, id.LocalPort)}
}

func addrPort(address tcpip.Address, port uint16) netip.AddrPort {
	a, _ := netip.AddrFromSlice(address.AsSlice())
	return netip.AddrPortFrom(a, port)
}

//go:build linux

package network

import (
	"errors"
	"io/fs"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/header"
)

// resetWithin bounds the resetting of a container's connections. A socket answers at most two provocations a second.
const resetWithin = 10 * time.Second

// socket is a container's end of a connection through the gateway.
type socket struct {
	own, far netip.AddrPort
	unsent   bool
}

// ownSockets lists the connections of the thread's namespace that lead out of it.
func ownSockets() (sockets []socket, _ error) {
	proc, err := procfs.NewFS("/proc/thread-self")
	if err != nil {
		return nil, err
	}
	v4, err := proc.NetTCP()              //nolint:staticcheck // Netlink needs a module that not every node has.
	v6, noV6 := proc.NetTCP6()            //nolint:staticcheck // As above.
	if !errors.Is(noV6, fs.ErrNotExist) { // The node may have IPv6 switched off.
		err = errors.Join(err, noV6)
	}
	for _, line := range slices.Concat(v4, v6) {
		s := socket{ipPort(line.LocalAddr, uint16(line.LocalPort)), ipPort(line.RemAddr, uint16(line.RemPort)), line.TxQueue > 0}
		if s.leadsOut() && line.St != unix.BPF_TCP_LISTEN && line.St != unix.BPF_TCP_SYN_SENT && (line.Inode != 0 || s.unsent) {
			sockets = append(sockets, s)
		}
	}
	return sockets, err
}

func ipPort(ip net.IP, port uint16) netip.AddrPort {
	a, _ := netip.AddrFromSlice(ip)
	return netip.AddrPortFrom(a.Unmap(), port)
}

func (s socket) leadsOut() bool {
	return !s.far.Addr().IsLoopback() && s.far.Addr() != ownV4 && s.far.Addr() != ownV6
}

// ownTally returns that of the connections on which the thread's namespace can still send.
func ownTally() (sum tally, _ error) {
	for _, f := range []family{familyV4, familyV6} {
		found, err := netlink.SocketDiagTCPInfo(uint8(f.number))
		if err != nil {
			return 0, err
		}
		for _, one := range found {
			id, state := one.InetDiagMsg.ID, one.InetDiagMsg.State
			s := socket{own: ipPort(id.Source, id.SourcePort), far: ipPort(id.Destination, id.DestinationPort)}
			if s.leadsOut() && one.TCPInfo != nil && (state == unix.BPF_TCP_ESTABLISHED || state == unix.BPF_TCP_CLOSE_WAIT) {
				sum += s.tally(one.TCPInfo.Bytes_sent - one.TCPInfo.Bytes_retrans)
			}
		}
	}
	return sum, nil
}

// resetAll resets the connections that a dead gateway has left in a container, where one that only waits would wait for
// ever. It calls drop if they had anything left to send, before it resets them.
//
// Only a reset with the right sequence number counts. A socket that is sent a SYN answers with that number (RFC 5961).
// SOCK_DESTROY would be shorter, but not every kernel has it, and it would hide a write that came just before it.
func resetAll(tun int, list func() ([]socket, error), drop func()) error {
	packet := make([]byte, 1<<16)
	for began := time.Now(); time.Since(began) < resetWithin; time.Sleep(mendEvery / 10) {
		sockets, err := list()
		if err != nil {
			return err
		}
		if slices.ContainsFunc(sockets, func(s socket) bool { return s.unsent }) {
			drop()
		}
		answer := func() {
			for n, err := unix.Read(tun, packet); err == nil; n, err = unix.Read(tun, packet) {
				s, segment := parseSegment(packet[:n])
				if segment == nil || !segment.Flags().Contains(header.TCPFlagAck) {
					continue
				}
				if len(segment.Payload()) > 0 {
					drop()
				}
				_, _ = unix.Write(tun, s.segment(header.TCPFlagRst, segment.AckNumber(), 0)) // The next round shows whether it arrived.
			}
		}
		if answer(); len(sockets) == 0 {
			return nil
		}
		for _, s := range sockets {
			_, _ = unix.Write(tun, s.segment(header.TCPFlagSyn, 0, 0))
			answer()
		}
	}
	return errors.New("some of its connections could not be reset")
}

// parseSegment returns a nil segment for a packet that is not TCP.
func parseSegment(packet []byte) (s socket, _ header.TCP) {
	var ip header.Network
	switch {
	case header.IPv4(packet).IsValid(len(packet)):
		ip = header.IPv4(packet)
	case header.IPv6(packet).IsValid(len(packet)):
		ip = header.IPv6(packet)
	default:
		return s, nil
	}
	segment := header.TCP(ip.Payload())
	if ip.TransportProtocol() != header.TCPProtocolNumber || len(segment) < header.TCPMinimumSize || len(segment) < int(segment.DataOffset()) {
		return s, nil
	}
	return socket{own: addrPort(ip.SourceAddress(), segment.SourcePort()), far: addrPort(ip.DestinationAddress(), segment.DestinationPort())}, segment
}

// segment returns an empty one from the socket's far end.
func (s socket) segment(flags header.TCPFlags, sequence, ack uint32) []byte {
	const size = header.TCPMinimumSize
	from, to := tcpip.AddrFromSlice(s.far.Addr().AsSlice()), tcpip.AddrFromSlice(s.own.Addr().AsSlice())
	segment := make(header.TCP, size)
	segment.Encode(&header.TCPFields{SrcPort: s.far.Port(), DstPort: s.own.Port(), SeqNum: sequence, AckNum: ack, DataOffset: size, Flags: flags})
	segment.SetChecksum(^segment.CalculateChecksum(header.PseudoHeaderChecksum(header.TCPProtocolNumber, from, to, size)))
	return ipPacket(from, to, header.TCPProtocolNumber, segment)
}

func ipPacket(from, to tcpip.Address, protocol tcpip.TransportProtocolNumber, payload []byte) []byte {
	const hops = 64
	size := uint16(len(payload))
	if to.Len() == header.IPv6AddressSize {
		ip := make(header.IPv6, header.IPv6MinimumSize)
		ip.Encode(&header.IPv6Fields{PayloadLength: size, TransportProtocol: protocol, HopLimit: hops, SrcAddr: from, DstAddr: to})
		return slices.Concat(ip, payload)
	}
	ip := make(header.IPv4, header.IPv4MinimumSize)
	ip.Encode(&header.IPv4Fields{TotalLength: header.IPv4MinimumSize + size, TTL: hops, Protocol: uint8(protocol), SrcAddr: from, DstAddr: to})
	ip.SetChecksum(^ip.CalculateChecksum())
	return slices.Concat(ip, payload)
}

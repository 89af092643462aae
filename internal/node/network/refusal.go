//go:build linux

package network

import (
	"context"
	"errors"

	"golang.org/x/sys/unix"
	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/header"
)

// refusal is how a container learns that its [call] has failed.
type refusal uint8

const (
	bySilence refusal = iota // Its SYN comes again, until it gives up.
	byReset
	byUnreachable
)

// refusalFor returns the one that gives a container the error that the node got.
func refusalFor(ctx context.Context, err error) refusal {
	switch {
	case ctx.Err() != nil, errors.Is(err, errRepeat), errors.Is(err, errNotYet), errors.Is(err, unix.ETIMEDOUT):
		return bySilence
	case errors.Is(err, unix.EHOSTUNREACH), errors.Is(err, unix.ENETUNREACH):
		return byUnreachable
	}
	return byReset
}

// refuse answers a SYN of that sequence number. If the answer is lost, the SYN comes again.
func (r *relay) refuse(s socket, sequence uint32, how refusal) {
	switch how {
	case bySilence:
	case byReset:
		_, _ = r.tun.Write(s.segment(header.TCPFlagRst|header.TCPFlagAck, 0, sequence+1))
	case byUnreachable:
		_, _ = r.tun.Write(s.unreachable(sequence))
	}
}

// unreachable returns what a router says of a SYN whose host does not answer it.
func (s socket) unreachable(sequence uint32) []byte {
	syn := socket{own: s.far, far: s.own}.segment(header.TCPFlagSyn, sequence, 0)
	from, to := tcpip.AddrFromSlice(familyOf(s.own.Addr()).router.AsSlice()), tcpip.AddrFromSlice(s.own.Addr().AsSlice())
	if s.own.Addr().Is6() {
		message := append(make(header.ICMPv6, header.ICMPv6DstUnreachableMinimumSize), syn...)
		message.SetType(header.ICMPv6DstUnreachable)
		message.SetCode(header.ICMPv6AddressUnreachable)
		message.SetChecksum(header.ICMPv6Checksum(header.ICMPv6ChecksumParams{Header: message, Src: from, Dst: to}))
		return ipPacket(from, to, header.ICMPv6ProtocolNumber, message)
	}
	message := append(make(header.ICMPv4, header.ICMPv4MinimumSize), syn...)
	message.SetType(header.ICMPv4DstUnreachable)
	message.SetCode(header.ICMPv4HostUnreachable)
	message.SetChecksum(header.ICMPv4Checksum(message, 0))
	return ipPacket(from, to, header.ICMPv4ProtocolNumber, message)
}

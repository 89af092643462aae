//go:build linux

package network

import (
	"gvisor.dev/gvisor/pkg/tcpip/header"
)

// ethernetMTU bounds the segments of a container's TCP. Linux sizes a send buffer by the segment, and a write that fits in that succeeds
// even if its destination has died. Segmentation offload still carries many in one packet.
const ethernetMTU = 1500

// askForSmallSegments rewrites a SYN of the stack's, which has no data, and its segment size as the first option.
// The stack has no setting for that but its link's MTU, which would have it send small packets too.
func askForSmallSegments(ip header.Network, syn header.TCP) {
	header.EncodeMSSOption(ethernetMTU-header.IPv6MinimumSize-header.TCPMinimumSize, syn.Options())
	syn.SetChecksum(0)
	syn.SetChecksum(^syn.CalculateChecksum(header.PseudoHeaderChecksum(header.TCPProtocolNumber, ip.SourceAddress(), ip.DestinationAddress(), uint16(len(syn)))))
}

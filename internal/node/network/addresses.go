//go:build linux

package network

import (
	"encoding/binary"
	"net"
	"net/netip"
	"strconv"
	"strings"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"
)

// slot numbers a container's link and addresses, from 1. The kernel refuses a second link of one name, so agents need not agree on them.
type slot uint16

const (
	slots = 1 << 13
	// linkPrefix begins the name of the node's end of each pair, and of each table of nftables.
	linkPrefix = "sublet"
)

func (s slot) link() string { return linkPrefix + strconv.Itoa(int(s)) }

// slotNamed returns zero for a name that is no container's link.
func slotNamed(name string) slot {
	n, _ := strconv.ParseUint(strings.TrimPrefix(name, linkPrefix), 10, 16)
	if s := slot(n); s < slots && s.link() == name {
		return s
	}
	return 0
}

// family is IPv4 or IPv6.
type family struct {
	number     byte
	sysctls    string
	containers netip.Prefix
	router     netip.Addr // Nobody has it. It only names the far end of a container's link.
	multicast  netip.Prefix

	sourceAt, destinationAt uint32 // In the header.
	nextHop                 expr.RtKey
	key                     nftables.SetDatatype
}

var (
	// RFC 2544 keeps 198.18.0.0/15 off the internet, and RFC 7335 sets 192.0.0.0/29 aside for use inside one host.
	v4 = &family{
		unix.AF_INET, "net/ipv4", netip.MustParsePrefix("198.18.224.0/19"), netip.MustParseAddr("192.0.0.1"), netip.MustParsePrefix("224.0.0.0/3"),
		12, 16, expr.RtNexthop4, nftables.TypeIPAddr,
	}
	v6 = &family{
		unix.AF_INET6, "net/ipv6", netip.MustParsePrefix("fd53:7562:6c74::/115"), netip.MustParseAddr("fe80::1"), netip.MustParsePrefix("ff00::/8"),
		8, 24, expr.RtNexthop6, nftables.TypeIP6Addr,
	}
	families = []*family{v4, v6}
)

func familyOf(address netip.Addr) *family {
	if address.Is4() {
		return v4
	}
	return v6
}

func (f *family) address(s slot) netip.Addr {
	b := f.containers.Addr().AsSlice()
	last := b[len(b)-2:]
	binary.BigEndian.PutUint16(last, binary.BigEndian.Uint16(last)|uint16(s))
	address, _ := netip.AddrFromSlice(b)
	return address
}

// slotAt returns zero for an address that is no container's.
func slotAt(address netip.Addr) slot {
	if !familyOf(address).containers.Contains(address) {
		return 0
	}
	b := address.As16()
	return slot(binary.BigEndian.Uint16(b[14:]) % slots)
}

func (f *family) everywhere() *net.IPNet {
	bits := f.router.BitLen()
	return &net.IPNet{IP: make(net.IP, bits/8), Mask: net.CIDRMask(0, bits)}
}

// forbidden is what no container may call, beside the node's own addresses.
var forbidden = []netip.Prefix{
	v4.containers, v6.containers,
	netip.MustParsePrefix("169.254.0.0/16"),
	netip.MustParsePrefix("fe80::/10"),
	// What clouds serve to one machine alone, such as its credentials, outside those link-local ranges.
	netip.MustParsePrefix("fd00:ec2::/32"),      // AWS
	netip.MustParsePrefix("fd20:ce::254/128"),   // Google Cloud
	netip.MustParsePrefix("168.63.129.16/32"),   // Azure
	netip.MustParsePrefix("100.100.100.200/32"), // Alibaba Cloud
	netip.MustParsePrefix("192.0.0.0/24"),       // Oracle Cloud
}

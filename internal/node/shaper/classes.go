//go:build linux

package shaper

import (
	"encoding/binary"
	"errors"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"sublet.example/sublet/internal/base/egress"
)

// classes are those of one link, by destination. What matches none is not shaped.
type classes struct {
	handle  *netlink.Handle
	root    *netlink.Htb
	mtu     int
	numbers map[netip.Addr]uint16
	unused  []uint16 // Numbers that were given back.
}

func newClasses(handle *netlink.Handle, link *netlink.LinkAttrs) (*classes, error) {
	c := &classes{handle: handle, mtu: link.MTU, numbers: map[netip.Addr]uint16{}}
	c.root = netlink.NewHtb(netlink.QdiscAttrs{LinkIndex: link.Index, Handle: netlink.MakeHandle(1, 0), Parent: netlink.HANDLE_ROOT})
	_ = c.removeAll() // An earlier agent may have left some.
	return c, handle.QdiscReplace(c.root)
}

func (c *classes) removeAll() error { return c.handle.QdiscDel(c.root) }

func (c *classes) add(to netip.Addr, rate egress.Rate) error {
	number := uint16(len(c.numbers) + 1)
	if last := len(c.unused) - 1; last >= 0 {
		number, c.unused = c.unused[last], c.unused[:last]
	}
	c.numbers[to] = number
	return errors.Join(c.set(to, rate), c.handle.FilterAdd(c.filter(to)))
}

func (c *classes) set(to netip.Addr, rate egress.Rate) error {
	// TCP may hand over 64 KiB at a time however low the rate, which would make a queue by itself. HTB does not split that, but TBF does
	// if it is over the burst. This one is so fast that it does nothing else.
	const endless, queue = 1<<47 - 1, 16 << 20
	splitter := &netlink.Tbf{
		QdiscAttrs: netlink.QdiscAttrs{LinkIndex: c.root.LinkIndex, Parent: netlink.MakeHandle(1, c.numbers[to]), Handle: netlink.MakeHandle(1+c.numbers[to], 0)},
		Rate:       endless, Buffer: 1, Peakrate: 2 * endless, Minburst: c.burstAt(rate), Limit: queue,
	}
	return errors.Join(c.handle.ClassReplace(c.class(to, rate)), c.handle.QdiscReplace(splitter))
}

// burstAt is a millisecond's bytes, but at least two packets.
func (c *classes) burstAt(rate egress.Rate) uint32 { return uint32(max(int(rate/1000), 2*c.mtu)) }

func (c *classes) remove(to netip.Addr) error {
	err := errors.Join(c.handle.FilterDel(c.filter(to)), c.handle.ClassDel(c.class(to, 1)))
	c.unused = append(c.unused, c.numbers[to])
	delete(c.numbers, to)
	return err
}

func (c *classes) class(to netip.Addr, rate egress.Rate) netlink.Class {
	const largestPacket = 1 << 16
	burst := c.burstAt(rate)
	return netlink.NewHtbClass(
		netlink.ClassAttrs{LinkIndex: c.root.LinkIndex, Parent: c.root.Handle, Handle: netlink.MakeHandle(1, c.numbers[to])},
		netlink.HtbClassAttrs{Rate: 8 * uint64(rate), Buffer: burst, Cbuffer: burst, Quantum: largestPacket})
}

// firstTable is the handle of the table that the kernel makes for a link's first priority of u32.
const firstTable = 0x800 << 20

// filter matches TCP to one address. All have one priority, and so one table: in a kernel from before November 2024, a table's number is never
// given back, and a link has only 2,047. A priority has one protocol, so the version of IP is a key.
func (c *classes) filter(to netip.Addr) netlink.Filter {
	addressAt, keys := int32(16), []netlink.TcU32Key{{Mask: 0xf << 28, Val: 4 << 28}, {Off: 8, Mask: 0xff << 16, Val: unix.IPPROTO_TCP << 16}}
	if to.Is6() {
		addressAt, keys = 24, []netlink.TcU32Key{{Mask: 0xf << 28, Val: 6 << 28}, {Off: 4, Mask: 0xff << 8, Val: unix.IPPROTO_TCP << 8}}
	}
	for address := to.AsSlice(); len(address) > 0; address, addressAt = address[4:], addressAt+4 {
		keys = append(keys, netlink.TcU32Key{Off: addressAt, Mask: ^uint32(0), Val: binary.BigEndian.Uint32(address)})
	}
	return &netlink.U32{
		FilterAttrs: netlink.FilterAttrs{
			LinkIndex: c.root.LinkIndex, Parent: c.root.Handle, Handle: firstTable | uint32(c.numbers[to]), Priority: 1, Protocol: unix.ETH_P_ALL,
		},
		ClassId: netlink.MakeHandle(1, c.numbers[to]), Sel: &netlink.TcU32Sel{Flags: netlink.TC_U32_TERMINAL, Keys: slices.Clip(keys)},
	}
}

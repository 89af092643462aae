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
	if err := handle.QdiscReplace(c.root); err != nil {
		return c, err
	}
	return c, errors.Join(handle.FilterAdd(c.passAcknowledgements(1, 4, 0, 0xff80, 32)), handle.FilterAdd(c.passAcknowledgements(2, 6, 4, 0xff80<<16, 52)))
}

// passing is how many filters come before those of the classes.
const passing = 2

// passAcknowledgements keeps short packets with no bytes, end or reset out of every class. If they waited there, the far side's shaper would
// take that for a queue on its way, and two that face each other would slow each other to the least rate.
func (c *classes) passAcknowledgements(place, version uint32, sizeAt int32, over127 uint32, flagsAt int32) netlink.Filter {
	const flagsFIN, flagsRST, flagsPSH = 1 << 16, 4 << 16, 8 << 16
	keys := append(protocolKeys(version, unix.IPPROTO_TCP), netlink.TcU32Key{Off: sizeAt, Mask: over127}, netlink.TcU32Key{Off: flagsAt, Mask: flagsFIN | flagsRST | flagsPSH})
	return c.u32(place, c.root.Handle, keys)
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

// filter matches TCP to one address, or [allUDP].
func (c *classes) filter(to netip.Addr) netlink.Filter {
	version, addressAt := uint32(4), int32(16)
	if to.Is6() {
		version, addressAt = 6, 24
	}
	keys := protocolKeys(version, unix.IPPROTO_UDP)
	if to != allUDP(to) {
		keys = protocolKeys(version, unix.IPPROTO_TCP)
		for address := to.AsSlice(); len(address) > 0; address, addressAt = address[4:], addressAt+4 {
			keys = append(keys, netlink.TcU32Key{Off: addressAt, Mask: ^uint32(0), Val: binary.BigEndian.Uint32(address)})
		}
	}
	return c.u32(passing+uint32(c.numbers[to]), netlink.MakeHandle(1, c.numbers[to]), keys)
}

func protocolKeys(version, protocol uint32) []netlink.TcU32Key {
	if version == 6 {
		return []netlink.TcU32Key{{Mask: 0xf << 28, Val: 6 << 28}, {Off: 4, Mask: 0xff << 8, Val: protocol << 8}}
	}
	return []netlink.TcU32Key{{Mask: 0xf << 28, Val: 4 << 28}, {Off: 8, Mask: 0xff << 16, Val: protocol << 16}}
}

// u32 returns a filter. All have one priority, and so one table: in a kernel from before November 2024, a table's number is never
// given back, and a link has only 2,047. A priority has one protocol, so the version of IP is a key.
func (c *classes) u32(place, class uint32, keys []netlink.TcU32Key) netlink.Filter {
	return &netlink.U32{
		FilterAttrs: netlink.FilterAttrs{LinkIndex: c.root.LinkIndex, Parent: c.root.Handle, Handle: firstTable | place, Priority: 1, Protocol: unix.ETH_P_ALL},
		ClassId:     class, Sel: &netlink.TcU32Sel{Flags: netlink.TC_U32_TERMINAL, Keys: slices.Clip(keys)},
	}
}

//go:build linux

package network

import (
	"cmp"
	"net"
	"net/netip"
	"os"
	"slices"
	"syscall"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// A network plugin lets a machine reach its own pods whatever their policies say, and the gateway's connections are the
// machine's. So on a machine with pods, they may leave only by a link that does not lead to one.

// podLinks are the kinds of link by which network plugins join pods to their machine.
var podLinks = []string{"veth", "netkit", "bridge", "openvswitch"}

// faraway addresses are nobody's, so the links that lead to them carry a default route. Nothing is sent to them.
var faraway = []netip.Addr{netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("100::1")}

// mayLeadToPods also holds for a link that can't be told.
func mayLeadToPods(index int) bool {
	link, err := netlink.LinkByIndex(index)
	return err != nil || slices.Contains(podLinks, link.Type()) && !slices.ContainsFunc(faraway, func(to netip.Addr) bool { return linkTo(to) == index })
}

// keptTo makes sockets that can use only one link. A Service's address becomes a pod's only after the route was looked up.
func keptTo(index int) net.Dialer {
	return net.Dialer{Control: func(_, _ string, raw syscall.RawConn) (err error) {
		closed := raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_BINDTOIFINDEX, index) })
		return cmp.Or(closed, os.NewSyscallError("setsockopt", err))
	}}
}

//go:build linux

package network

import (
	"cmp"
	"fmt"
	"net"
	"net/netip"
	"os"
	"runtime"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// Every container has the same addresses. RFC 7335 sets 192.0.0.0/29 aside for use inside one host.
var (
	ownV4           = netip.MustParseAddr("192.0.0.2")
	ownV6           = netip.MustParseAddr("fd53:7562:6c74::2")
	firstNameserver = netip.MustParseAddr("192.0.0.4")
)

const (
	device = "eth0"
	// mtu is as large as it can be, since the gateway's cost is by the packet.
	mtu = 65520
)

// inNamespace calls f on a thread that enter has moved to another network namespace. The thread is moved back and
// kept, since the agent may not be able to make another.
func inNamespace(enter, f func() error) error {
	runtime.LockOSThread()
	home, err := os.Open("/proc/thread-self/ns/net")
	if err != nil {
		runtime.UnlockOSThread()
		return err
	}
	defer home.Close()
	if err = enter(); err == nil {
		err = f()
		if lost := unix.Setns(int(home.Fd()), unix.CLONE_NEWNET); lost != nil {
			return cmp.Or(err, os.NewSyscallError("setns", lost)) // The thread stays locked, and ends with its goroutine.
		}
	}
	runtime.UnlockOSThread()
	return err
}

// openTun attaches to the tun device of the thread's namespace, which it makes if there is none.
func openTun() (int, error) {
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return -1, fmt.Errorf("its own network needs /dev/net/tun (modprobe tun): %w", err)
	}
	request, _ := unix.NewIfreq(device) // Only a long name fails.
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(fd, unix.TUNSETIFF, request); err != nil {
		_ = unix.Close(fd)
		return -1, fmt.Errorf("making its tun device: %w", err)
	}
	return fd, nil
}

// furnish sets up a new namespace, so that all but its loopback leads to the tun device.
func furnish(tun int) error {
	h, err := netlink.NewHandle(unix.NETLINK_ROUTE)
	if err != nil {
		return err
	}
	defer h.Close()
	link, err := h.LinkByName(device)
	if err != nil {
		return err
	}
	route := func(own, all netip.Addr) error {
		return cmp.Or(
			h.AddrAdd(link, &netlink.Addr{IPNet: netlink.NewIPNet(own.AsSlice()), Flags: unix.IFA_F_NODAD}),
			h.RouteAdd(&netlink.Route{LinkIndex: link.Attrs().Index, Dst: &net.IPNet{IP: all.AsSlice(), Mask: net.CIDRMask(0, all.BitLen())}}))
	}
	loopback := &netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: 1}}
	err = cmp.Or(unix.IoctlSetInt(tun, unix.TUNSETPERSIST, 1), // So that it outlives a gateway.
		h.LinkSetUp(loopback), h.LinkSetMTU(link, mtu), h.LinkSetUp(link), route(ownV4, netip.IPv4Unspecified()))
	_ = route(ownV6, netip.IPv6Unspecified()) // The node may have IPv6 switched off.
	return err
}

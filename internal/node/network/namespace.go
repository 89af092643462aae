//go:build linux

package network

import (
	"cmp"
	"fmt"
	"net"
	"net/netip"
	"os"
	"runtime"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/header"
)

// Every container has the same addresses. RFC 7335 sets 192.0.0.0/29 aside for use inside one host.
var (
	ownV4           = netip.MustParseAddr("192.0.0.2")
	ownV6           = netip.MustParseAddr("fd53:7562:6c74::2")
	firstNameserver = netip.MustParseAddr("192.0.0.4")
)

// family is IPv4 or IPv6.
type family struct {
	number      int
	protocol    tcpip.NetworkProtocolNumber
	own, router netip.Addr // The second stands for the gateway.
}

var (
	familyV4 = family{unix.AF_INET, header.IPv4ProtocolNumber, ownV4, ownV4.Prev()}
	familyV6 = family{unix.AF_INET6, header.IPv6ProtocolNumber, ownV6, ownV6.Prev()}
)

func familyOf(address netip.Addr) family {
	if address.Is4() {
		return familyV4
	}
	return familyV6
}

func (f family) everywhere() *net.IPNet {
	return &net.IPNet{IP: make(net.IP, f.own.BitLen()/8), Mask: net.CIDRMask(0, f.own.BitLen())}
}

const (
	ownNamespace  = "/proc/thread-self/ns/net"
	loopbackIndex = 1
	device        = "eth0"
	// mtu is as large as it can be, since the gateway's cost is by the packet.
	mtu = 65520
	// forgetClosed is how long a container's kernel keeps a closed socket whose bytes and end have been acknowledged. Until then the gateway
	// can't tell it from one that still reads.
	forgetClosed = time.Second
)

// inNamespace calls f on a thread that enter has moved to another network namespace. The thread is moved back and
// kept, since the agent may not be able to make another.
func inNamespace(enter, f func() error) error {
	runtime.LockOSThread()
	home, err := os.Open(ownNamespace)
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

func unshareNetwork() error { return os.NewSyscallError("unshare", unix.Unshare(unix.CLONE_NEWNET)) }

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
	// With no router, each IPv6 destination would take an entry in the table of neighbours that all namespaces share.
	route := func(f family) error {
		return cmp.Or(
			h.AddrAdd(link, &netlink.Addr{IPNet: netlink.NewIPNet(f.own.AsSlice()), Flags: unix.IFA_F_NODAD}),
			h.RouteAdd(&netlink.Route{LinkIndex: link.Attrs().Index, Dst: f.everywhere(), Gw: f.router.AsSlice(), Flags: int(netlink.FLAG_ONLINK)}))
	}
	err = cmp.Or(unix.IoctlSetInt(tun, unix.TUNSETPERSIST, 1), // So that it outlives a gateway.
		h.LinkSetUp(linkAt(loopbackIndex)), h.LinkSetMTU(link, mtu), h.LinkSetUp(link), route(familyV4))
	_ = route(familyV6) // The node may have IPv6 switched off.

	// Where /proc/sys is read-only, a container has no veth pair either, and only its low ports are refused.
	_ = writeSysctls(map[string]string{
		"ipv4/ip_unprivileged_port_start": "0", // No container has a capability here.
		// The gateway takes a megabyte at a time, so a slow destination keeps a window shut for minutes. With more retries than
		// tcp_retries2, a socket that is closed waits for as long as the gateway answers.
		"ipv4/tcp_orphan_retries": "16",
		"ipv4/tcp_fin_timeout":    fmt.Sprint(forgetClosed.Seconds()),
	})
	return err
}

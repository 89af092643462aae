//go:build linux

package shaper

import (
	"errors"
	"net"
	"net/netip"
	"runtime"
	"testing"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// loopbackClasses moves the test to a network of its own, which ends with the test's thread.
func loopbackClasses(t *testing.T) (*classes, netlink.Link) {
	runtime.LockOSThread()
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		t.Skip("it needs root: ", err)
	}
	link, err := netlink.LinkByName("lo")
	if err == nil {
		err = netlink.LinkSetUp(link)
	}
	if err != nil {
		t.Fatal(err)
	}
	c, err := newClasses(new(netlink.Handle), link.Attrs())
	if err != nil {
		t.Skip("it needs sch_htb: ", err)
	}
	return c, link
}

// An older kernel never gives a table's number back, so there the 2,048th table would end a pod's shaping.
func TestDestinationsComeAndGoInOneTable(t *testing.T) {
	c, link := loopbackClasses(t)
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	sent := func(to netip.Addr) (packets uint32) {
		all, err := netlink.ClassList(link, 0)
		must(err)
		for _, class := range all {
			if class.Attrs().Handle == netlink.MakeHandle(1, c.numbers[to]) {
				packets = class.Attrs().Statistics.Basic.Packets
			}
		}
		return packets
	}
	const rate = 1 << 30
	stays := netip.MustParseAddr("127.0.0.9")
	first := c.add(stays, rate)
	if errors.Is(first, unix.ENOENT) {
		t.Skip("it needs sch_tbf and cls_u32: ", first)
	}
	must(first)
	listener, err := net.Listen("tcp", ":0")
	must(err)
	defer listener.Close()
	for _, address := range []string{"127.0.0.2", "::1", "127.0.0.3", "::1"} {
		to := netip.MustParseAddr(address)
		must(c.add(to, rate))
		filters, err := netlink.FilterList(link, c.root.Handle)
		if must(err); len(filters) != passing+2 || filters[0].Attrs().Handle>>20 != filters[passing+1].Attrs().Handle>>20 {
			t.Fatalf("with %v, the filters are %v", to, filters)
		}
		conn, err := net.DialTCP("tcp", nil, net.TCPAddrFromAddrPort(netip.AddrPortFrom(to, listener.Addr().(*net.TCPAddr).AddrPort().Port())))
		if err == nil {
			if sent(to) != 0 {
				t.Errorf("a packet with no bytes waited in the class of %v", to)
			}
			_, err = conn.Write([]byte("bytes"))
			must(errors.Join(err, conn.SetLinger(0), conn.Close()))
		}
		if (err == nil) != (sent(to) > 0) || sent(stays) != 0 { // The kernel may have no IPv6.
			t.Errorf("a call to %v got %v. Its class sent %d packets, and the other %d", to, err, sent(to), sent(stays))
		}
		must(c.remove(to))
	}
}

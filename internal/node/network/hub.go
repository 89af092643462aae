//go:build linux

package network

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/netip"
	"os"
	"sync/atomic"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

const (
	// vethDevice is a container's end of its veth pair, and vethTable the routing table that sends its TCP there.
	vethDevice, vethTable = "tcp0", 100
	// noLinkLocal is IN6_ADDR_GEN_MODE_NONE. A link with such an address would ask for routers.
	noLinkLocal = 1
	// largestPacket is for BIG TCP over IPv4, which kernels before 6.3 ignore. Over IPv6 that adds a header, which [watchSYNs] would misread.
	largestPacket = 8 * 65535
)

// hubMAC is the address of the hub's end of every pair.
var hubMAC = net.HardwareAddr{2, 0, 0, 0, 0, 1}

// hub is a network namespace of one agent's, which has the other end of each container's veth pair, and no link to the node. Every
// address but the containers' own is local there. So the gateway can answer a container with a kernel socket that has its destination's
// address. The hub goes when the agent and its gateway have both gone.
type hub struct {
	namespace *os.File
	syns      *os.File // See [watchSYNs].
	netlink   *netlink.Handle
	families  []family
	pairs     atomic.Int32 // How many it has made.
}

// CheckVeth says why this machine's containers can't have veth pairs. It changes nothing.
func CheckVeth() error {
	h, err := newHub()
	if err != nil {
		return err
	}
	defer h.close()
	ns := &namespace{tun: -1}
	defer ns.close()
	return inNamespace(unshareNetwork, func() error {
		if err := ns.furnishNew(); err != nil {
			return err
		}
		_, err := h.attach()
		return err
	})
}

func newHub() (*hub, error) {
	h := new(hub)
	if err := inNamespace(unshareNetwork, h.furnish); err != nil {
		h.close()
		return nil, err
	}
	return h, nil
}

func (h *hub) close() {
	if h.netlink != nil {
		h.netlink.Close()
	}
	_, _ = h.namespace.Close(), h.syns.Close() // Either may be nil.
}

// furnish makes the calling thread's new namespace the hub.
func (h *hub) furnish() (err error) {
	h.namespace, err = os.Open(ownNamespace)
	if err != nil {
		return err
	}
	h.netlink, err = netlink.NewHandle(unix.NETLINK_ROUTE)
	if err != nil {
		return err
	}
	h.syns, err = watchSYNs()
	if err != nil {
		return err
	}
	h.families = []family{familyV4}
	settings := map[string]string{
		"ipv4/ip_unprivileged_port_start": "0",
		"ipv4/tcp_max_tw_buckets":         "0", // No packet is ever late.
		"ipv4/tcp_rmem":                   fmt.Sprint("4096 ", window/2, " ", vethWindow),
		"ipv4/fwmark_reflect":             "1", // See [hubRules].
		"ipv4/conf/all/rp_filter":         "0", // Every container has the same address.
		"ipv4/conf/default/rp_filter":     "0",
	}
	if readSysctl("net/ipv6/conf/default/disable_ipv6") == "0" {
		h.families = append(h.families, familyV6)
		settings["ipv6/fwmark_reflect"], settings["ipv6/ip_nonlocal_bind"] = "1", "1"
		settings["ipv6/conf/default/addr_gen_mode"] = fmt.Sprint(noLinkLocal)
	}
	errs := []error{writeSysctls(settings), h.netlink.LinkSetUp(linkAt(loopbackIndex)), hubRules(h.families)}
	for _, f := range h.families {
		errs = append(errs, h.netlink.RouteAdd(&netlink.Route{
			Table: unix.RT_TABLE_LOCAL, Type: unix.RTN_LOCAL, Scope: netlink.SCOPE_HOST, Dst: f.everywhere(), LinkIndex: loopbackIndex,
		}))
	}
	return errors.Join(errs...)
}

// attach joins the calling thread's namespace to the hub, and returns the index of the hub's end. After an error the namespace's
// TCP still goes to its tun device.
func (h *hub) attach() (index int, _ error) {
	own, err := netlink.NewHandle(unix.NETLINK_ROUTE)
	if err != nil {
		return 0, err
	}
	defer own.Close()
	self, err := os.Open(ownNamespace)
	if err != nil {
		return 0, err
	}
	defer self.Close()
	pair := &netlink.Veth{
		LinkAttrs: netlink.LinkAttrs{
			Name: fmt.Sprint("c", h.pairs.Add(1)), HardwareAddr: hubMAC, Flags: net.FlagUp,
			MTU: mtu, NumTxQueues: 1, NumRxQueues: 1,
		},
		PeerName: vethDevice, PeerNamespace: netlink.NsFd(self.Fd()), // Its address is random, since programs make unique ids of that.
	}
	if err := h.netlink.LinkAdd(pair); err != nil {
		return 0, fmt.Errorf("making a veth pair: %w", err)
	}
	if err := h.route(pair.Index, own); err != nil {
		return 0, errors.Join(fmt.Errorf("setting up a veth pair: %w", err), detach())
	}
	return pair.Index, nil
}

// route sends a container's TCP to the hub's link of that index, and the answers back.
func (h *hub) route(index int, own *netlink.Handle) error {
	link, err := own.LinkByName(vethDevice)
	if err != nil {
		return err
	}
	_ = own.LinkSetIP6AddrGenMode(link, noLinkLocal) // The node may have IPv6 switched off.

	_, _ = own.LinkSetGSOIPv4MaxSize(link, largestPacket), h.netlink.LinkSetGSOIPv4MaxSize(linkAt(index), largestPacket) // Without that it is only slower.

	// A refusal comes by the tun device, which a strict filter would take for the wrong way.
	errs := []error{own.LinkSetUp(link), writeSysctls(map[string]string{"ipv4/conf/all/rp_filter": "2"})}
	// Permanent neighbours do not count toward the machine's limit.
	neighbour := func(link int, at netip.Addr, mac net.HardwareAddr) *netlink.Neigh {
		return &netlink.Neigh{LinkIndex: link, State: netlink.NUD_PERMANENT, IP: at.AsSlice(), HardwareAddr: mac}
	}
	for _, f := range h.families {
		rule := netlink.NewRule()
		rule.Family, rule.IPProto, rule.Table, rule.Priority = f.number, unix.IPPROTO_TCP, vethTable, vethTable
		if err := own.RuleAdd(rule); !errors.Is(err, fs.ErrExist) { // It outlives a pair.
			errs = append(errs, err)
		}
		errs = append(errs,
			own.NeighAdd(neighbour(link.Attrs().Index, f.router, hubMAC)),
			own.RouteAdd(&netlink.Route{
				Table: vethTable, Dst: f.everywhere(), LinkIndex: link.Attrs().Index, Src: f.own.AsSlice(),
				Gw: f.router.AsSlice(), Flags: int(netlink.FLAG_ONLINK), Congctl: vethCongestion,
			}),
			h.netlink.NeighAdd(neighbour(index, f.own, link.Attrs().HardwareAddr)),
			h.netlink.RouteAdd(&netlink.Route{Table: unix.RT_TABLE_LOCAL, Dst: netlink.NewIPNet(f.own.AsSlice()), LinkIndex: index, Priority: index}))
	}
	return errors.Join(errs...)
}

// detach removes the veth pair of the calling thread's namespace, if it has one.
func detach() error {
	link, err := netlink.LinkByName(vethDevice)
	if err == nil {
		err = netlink.LinkDel(link)
	}
	if errors.As(err, new(netlink.LinkNotFoundError)) || errors.Is(err, unix.ENODEV) { // It goes with its hub.
		return nil
	}
	return err
}

func linkAt(index int) netlink.Link {
	return &netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: index}}
}

// writeSysctls changes the calling thread's network namespace, which must not be the node's.
func writeSysctls(settings map[string]string) error {
	for name, value := range settings {
		if err := os.WriteFile("/proc/sys/net/"+name, []byte(value), 0); err != nil {
			return err
		}
	}
	return nil
}

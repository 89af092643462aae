//go:build linux

package network

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// link is the node's end of a container's veth pair. Its zero value is none. It is stored.
//
// Neither end asks for the other's address, and the container's sends each frame to its own. The node's kernel drops such a frame as another
// host's, unless the link's gate takes it in. So whatever flushes the node's rules also cuts its containers off.
type link struct {
	Slot  slot `json:",omitempty"`
	Index int  `json:",omitempty"`
}

const device = "eth0" // The container's end.

var nodeMAC, containerMAC = net.HardwareAddr{2, 'S', 'u', 'b', 0, 1}, net.HardwareAddr{2, 'S', 'u', 'b', 0, 2}

// addLink joins a namespace to the calling thread's. The link goes with that namespace.
func addLink(o owner, namespace *os.File, mtu int) (link, error) {
	const queue = 1000
	start := rand.N(slots - 1)
	for i := range slots - 1 {
		s := slot(1 + (start+i)%(slots-1))
		pair := &netlink.Veth{
			LinkAttrs: netlink.LinkAttrs{Name: s.link(), Group: uint32(o), MTU: mtu, HardwareAddr: nodeMAC, TxQLen: queue, NumTxQueues: 1, NumRxQueues: 1},
			PeerName:  device, PeerHardwareAddr: containerMAC, PeerTxQLen: queue, PeerNamespace: netlink.NsFd(namespace.Fd()),
		}
		if err := netlink.LinkAdd(pair); err == nil {
			return link{s, pair.Index}, nil
		} else if !errors.Is(err, unix.EEXIST) {
			return link{}, fmt.Errorf("making a veth pair: %w", err)
		}
	}
	return link{}, fmt.Errorf("all %d addresses for containers are taken", slots-1)
}

func linkAt(index int) netlink.Link {
	return &netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: index}}
}

// hasIPv6 reports whether a link of the calling thread's namespace can have such addresses.
func hasIPv6(name string) bool { return readSysctl("net/ipv6/conf/"+name+"/disable_ipv6") == "0" }

// raise makes the node's end ready.
func (l link) raise() error {
	name, self := l.Slot.link(), linkAt(l.Index)
	errs := []error{
		writeSysctl("net/ipv4/conf/"+name+"/forwarding", "1"),
		writeSysctl("net/ipv4/conf/"+name+"/route_localnet", "1"), // For the resolver.
		netlink.LinkSetARPOff(self), netlink.LinkSetUp(self),
	}
	for _, f := range families {
		if f == v6 && !hasIPv6(name) {
			continue
		}
		address := f.address(l.Slot).AsSlice()
		errs = append(errs,
			netlink.NeighSet(&netlink.Neigh{LinkIndex: l.Index, IP: address, HardwareAddr: containerMAC, State: netlink.NUD_PERMANENT}),
			netlink.RouteReplace(&netlink.Route{LinkIndex: l.Index, Dst: netlink.NewIPNet(address), Scope: netlink.SCOPE_LINK}))
	}
	return errors.Join(errs...)
}

// raiseInside makes the container's end ready. The calling thread is in its namespace.
func (l link) raiseInside(h *netlink.Handle) error {
	self, err := h.LinkByName(device)
	if err != nil {
		return err
	}
	errs := []error{h.LinkSetARPOff(self), h.LinkSetUp(self)}
	for _, f := range families {
		if f == v6 && !hasIPv6(device) {
			continue
		}
		errs = append(errs,
			h.AddrAdd(self, &netlink.Addr{IPNet: netlink.NewIPNet(f.address(l.Slot).AsSlice()), Flags: unix.IFA_F_NODAD}),
			h.RouteAdd(&netlink.Route{LinkIndex: self.Attrs().Index, Dst: f.everywhere(), Gw: f.router.AsSlice(), Flags: int(netlink.FLAG_ONLINK)}))
	}
	return errors.Join(errs...)
}

func gateOf(s slot) *nftables.Table {
	return &nftables.Table{Family: nftables.TableFamilyNetdev, Name: s.link()}
}

// openGate takes in the frames that have the container's own address as their source.
func (l link) openGate(conn *nftables.Conn) error {
	t := replaceTable(conn, gateOf(l.Slot))
	gate := chain{conn, conn.AddChain(&nftables.Chain{
		Table: t.Table, Name: "gate", Type: nftables.ChainTypeFilter, Hooknum: nftables.ChainHookIngress, Priority: nftables.ChainPriorityFilter, Device: l.Slot.link(),
	})}
	for f, protocol := range map[*family]uint16{v4: unix.ETH_P_IP, v6: unix.ETH_P_IPV6} {
		gate.rule(metaIs(expr.MetaKeyPROTOCOL, port16(protocol)), addressIn(f.sourceAt, alone(f.address(l.Slot))), words{
			&expr.Immediate{Register: first, Data: []byte{unix.PACKET_HOST}}, &expr.Meta{Key: expr.MetaKeyPKTTYPE, SourceRegister: true, Register: first},
		}, accept)
	}
	gate.rule(drop)
	return conn.Flush()
}

// setInnerRules sets those of a container's own namespace, which nothing on the node flushes.
func setInnerRules(conn *nftables.Conn) error {
	t := table{conn, conn.AddTable(&nftables.Table{Family: nftables.TableFamilyINet, Name: linkPrefix})}
	output := t.hook("output", nftables.ChainTypeFilter, nftables.ChainHookOutput, 0)
	output.rule(leavesBy(loopbackIndex), accept)
	for _, f := range families { // Such a frame is every host's, so it would need no gate.
		output.rule(to(f.multicast), drop)
	}
	// Only the refusal of a call has the sequence number zero. Without it the caller keeps trying, until the task listens.
	const sequenceAt = 4
	output.rule(flagsSet(flagRST|flagACK), words{field(expr.PayloadBaseTransportHeader, sequenceAt, 4), equals(native(0))}, drop)
	input := t.hook(inputChain, nftables.ChainTypeFilter, nftables.ChainHookInput, 0)
	for i := range maxNameservers { // So a look-up is tried again, and does not fail, while a resolver is replaced.
		input.rule(from(alone(standIn(i).Addr())), protocolIs(unix.IPPROTO_ICMP), drop)
	}
	return conn.Flush()
}

// deleteLinks deletes all of an agent's in one call, since each call waits for every CPU.
func deleteLinks(o owner) error {
	request := nl.NewNetlinkRequest(unix.RTM_DELLINK, unix.NLM_F_ACK)
	request.AddData(nl.NewIfInfomsg(unix.AF_UNSPEC))
	request.AddData(nl.NewRtAttr(unix.IFLA_GROUP, native(uint32(o))))
	if _, err := request.Execute(unix.NETLINK_ROUTE, 0); err != nil && !errors.Is(err, unix.ENODEV) {
		return fmt.Errorf("deleting containers' links: %w", err)
	}
	return nil
}

//go:build linux

package network

import (
	"errors"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"
)

// A network plugin lets a machine reach its own pods whatever their policies say, and batch's connections have the machine's
// address. So on a machine with pods, they may leave only by a link that does not lead to one.

// faraway addresses are nobody's, so the links that lead to them carry a default route. Nothing is sent to them.
var faraway = []netip.Addr{netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("100::1")}

// mayLeadToPods also holds for a link that can't be told. One that leads to other machines too is no exception, since
// nothing shows which of them a Service's address will become.
func (s *survey) mayLeadToPods(l netlink.Link) bool {
	return s.leadsToPods(l, s.hasDefaultRoute(l.Attrs().Index))
}

func (s *survey) leadsToPods(l netlink.Link, hasDefaultRoute bool) bool {
	switch l.Type() {
	case "veth", "netkit": // It has one peer. With the default route, the machine is itself a container.
		return !hasDefaultRoute
	case "bridge", "openvswitch":
		return !hasDefaultRoute || s.hasPodPort(l)
	case "macvlan", "ipvlan": // Its siblings are in the pods' namespaces, out of sight.
		return true
	case "vlan":
		parent := slices.IndexFunc(s.own, func(p netlink.Link) bool { return p.Attrs().Index == l.Attrs().ParentIndex })
		return l.Attrs().NetNsID < 0 && (parent < 0 || s.leadsToPods(s.own[parent], hasDefaultRoute))
	}
	return false
}

// hasPodPort reports whether a bridge has a port of a kind that pods have. Open vSwitch gives the ports of all its bridges one master.
func (s *survey) hasPodPort(bridge netlink.Link) bool {
	masters := map[int]bool{bridge.Attrs().Index: true}
	for _, l := range s.own {
		if bridge.Type() == "openvswitch" && l.Type() == bridge.Type() {
			masters[l.Attrs().Index] = true
		}
	}
	return slices.ContainsFunc(s.own, func(l netlink.Link) bool {
		return masters[l.Attrs().MasterIndex] && (l.Type() == "veth" || l.Type() == "netkit")
	})
}

func (s *survey) checkWayOut() error {
	if slices.ContainsFunc(s.own, func(l netlink.Link) bool { return s.hasDefaultRoute(l.Attrs().Index) && s.mayLeadToPods(l) }) {
		return errors.New("pods may share the link of the default route, so batch can reach nothing by it")
	}
	return nil
}

// CheckWayOut fails if batch that is kept from this machine's pods can't use a default route either.
func CheckWayOut() error {
	s, err := takeSurvey()
	if err != nil {
		return err
	}
	return s.checkWayOut()
}

//go:build linux

package network

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// surroundings are what an agent's rules depend on in its node's network.
type surroundings struct {
	forwarding  forwarding
	nameservers []netip.AddrPort // Where each [standIn] leads.
	routers     []netip.Addr
	sparePods   bool
	podless     []int // With sparePods, the links that batch may leave by.
}

// survey is a node's links at one time.
type survey struct {
	own       []netlink.Link
	batch     map[slot]netlink.Link // Of every agent.
	addressed map[int][]*family
	defaults  []netlink.Route
}

// whole asks again for a list that changed while it was read.
func whole[T any](list func() (T, error)) (all T, err error) {
	const tries = 20
	for range tries {
		if all, err = list(); !errors.Is(err, netlink.ErrDumpInterrupted) {
			break
		}
	}
	return all, err
}

func takeSurvey() (*survey, error) {
	s := &survey{batch: map[slot]netlink.Link{}, addressed: map[int][]*family{}}
	links, unlisted := whole(netlink.LinkList)
	addresses, err := whole(func() ([]netlink.Addr, error) { return netlink.AddrList(nil, netlink.FAMILY_ALL) })
	if err := errors.Join(unlisted, err); err != nil {
		return nil, fmt.Errorf("listing the node's links: %w", err)
	}
	for _, l := range links {
		if at := slotNamed(l.Attrs().Name); at != 0 {
			s.batch[at] = l
		} else {
			s.own = append(s.own, l)
		}
	}
	for _, a := range addresses {
		address, _ := netip.AddrFromSlice(a.IP)
		if address = address.Unmap(); slotAt(address) != 0 {
			return nil, fmt.Errorf("the node's address %v is in the containers' range, %v", address, familyOf(address).containers)
		} else if a.Scope == unix.RT_SCOPE_UNIVERSE {
			s.addressed[a.LinkIndex] = append(s.addressed[a.LinkIndex], familyOf(address))
		}
	}
	for _, far := range faraway {
		if route, ok := routeTo(far); ok {
			s.defaults = append(s.defaults, route)
		}
	}
	if len(s.addressed[loopbackIndex]) > 0 { // The node's address may serve links that have none.
		for _, l := range s.own {
			if index := l.Attrs().Index; l.Type() == "device" || s.hasDefaultRoute(index) {
				s.addressed[index] = append(s.addressed[index], s.addressed[loopbackIndex]...)
			}
		}
	}
	return s, nil
}

// routeTo reports false unless an address is another machine's.
func routeTo(address netip.Addr) (netlink.Route, bool) {
	routes, err := netlink.RouteGet(address.AsSlice())
	if err != nil || len(routes) == 0 || routes[0].Type != unix.RTN_UNICAST {
		return netlink.Route{}, false
	}
	return routes[0], true
}

func (s *survey) hasDefaultRoute(index int) bool {
	return slices.ContainsFunc(s.defaults, func(r netlink.Route) bool { return r.LinkIndex == index })
}

// has reports whether a container's link is still there.
func (s *survey) has(l link) bool {
	return s.batch[l.Slot] != nil && s.batch[l.Slot].Attrs().Index == l.Index
}

// mtu is that of the default route's link, within what IPv6 needs and jumbo frames have.
func (s *survey) mtu() int {
	const least, usual, most = 1280, 1500, 9216
	if at := slices.IndexFunc(s.own, func(l netlink.Link) bool { return s.hasDefaultRoute(l.Attrs().Index) }); at >= 0 {
		return min(max(s.own[at].Attrs().MTU, least), most)
	}
	return usual
}

func (s *survey) surroundings(o owner, sparePods bool) surroundings {
	found := surroundings{forwarding: planForwarding(s.own, s.addressed), nameservers: o.leadNames(), sparePods: sparePods}
	for _, route := range s.defaults {
		if router, ok := netip.AddrFromSlice(route.Gw); ok {
			found.routers = append(found.routers, router.Unmap())
		}
	}
	for _, l := range s.own {
		if sparePods && !s.mayLeadToPods(l) {
			found.podless = append(found.podless, l.Attrs().Index)
		}
	}
	return found
}

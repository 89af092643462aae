//go:build linux

package network

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

const dnsPort = 53

var errForbidden = errors.New("batch may not reach that address")

// nodesOwn holds what clouds serve to one machine alone, such as its credentials, outside the link-local ranges.
var nodesOwn = []netip.Prefix{
	netip.MustParsePrefix("fd00:ec2::/32"),      // AWS
	netip.MustParsePrefix("fd20:ce::254/128"),   // Google Cloud
	netip.MustParsePrefix("168.63.129.16/32"),   // Azure
	netip.MustParsePrefix("100.100.100.200/32"), // Alibaba Cloud
	netip.MustParsePrefix("192.0.0.0/24"),       // Oracle Cloud, and the containers' own addresses
}

// reach is what one container may reach, besides other machines.
type reach struct {
	SparePods  bool
	ClusterDNS []netip.Addr // On dnsPort alone. They are pods, or addresses of the node's.
}

// longestReach is more bytes than a reach takes as JSON.
const longestReach = 1024

// dial makes a container's connection from the node. It is the only way out.
func dial(ctx context.Context, protocol string, to netip.AddrPort, may reach) (net.Conn, error) {
	var dialer net.Dialer
	if server, ok := nameserverAt(to); ok {
		to = netip.AddrPortFrom(server, dnsPort)
	} else if to.Port() == dnsPort && slices.Contains(may.ClusterDNS, to.Addr()) {
		return dialer.DialContext(ctx, protocol, to.String())
	} else if link := linkTo(to.Addr().Unmap()); link == noLink || may.SparePods && mayLeadToPods(link) {
		return nil, errForbidden
	} else if may.SparePods {
		dialer = keptTo(link)
	}
	return dialer.DialContext(ctx, protocol, to.String())
}

// nameserverAt returns the node's nameserver for which an address stands.
func nameserverAt(to netip.AddrPort) (netip.Addr, bool) {
	for i, at := 0, firstNameserver; i < maxNameservers && to.Port() == dnsPort; i, at = i+1, at.Next() {
		if to.Addr() == at {
			servers, _ := readResolvConf()
			return servers[i%len(servers)], true // The node may have fewer than when the container started.
		}
	}
	return netip.Addr{}, false
}

const noLink = 0

// linkTo returns the index of the link that leads to an address, if that is another machine's. The kernel is asked each
// time, as a node's addresses change.
func linkTo(to netip.Addr) int {
	if !to.IsGlobalUnicast() || slices.ContainsFunc(nodesOwn, func(p netip.Prefix) bool { return p.Contains(to) }) {
		return noLink
	}
	routes, err := netlink.RouteGet(to.AsSlice())
	if err != nil || len(routes) == 0 || routes[0].Type != unix.RTN_UNICAST {
		return noLink
	}
	return routes[0].LinkIndex
}

//go:build linux

package network

import (
	"fmt"
	"net/netip"
	"os"
	"slices"
	"strings"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

const (
	// maxNameservers is as many as a C library uses.
	maxNameservers = 3
	dnsPort        = 53
)

// standIn is the address by which a container knows one of the node's nameservers. One on its loopback could not be named from another
// namespace, and the node's may change.
func standIn(i int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 0, 4 + byte(i)}), dnsPort)
}

// nameserver returns the one for which a [standIn] stands. The node may have fewer than when a container started.
func nameserver(servers []netip.Addr, i int) netip.AddrPort {
	return netip.AddrPortFrom(servers[i%len(servers)].Unmap(), dnsPort)
}

// leadNames returns where each [standIn] leads: to another machine, or else to the resolver.
func (o owner) leadNames() (targets []netip.AddrPort) {
	servers, _ := readResolvConf()
	for i := range maxNameservers {
		target := nameserver(servers, i)
		routes, _ := netlink.RouteGet(target.Addr().AsSlice()) // With none, nothing reaches it.
		if len(routes) > 0 && (routes[0].Type != unix.RTN_UNICAST || !target.Addr().Is4()) {
			target = o.resolver(i)
		}
		targets = append(targets, target)
	}
	return targets
}

// nameFiles returns a container's resolv.conf and hosts, in which the host's name leads to its own address.
func nameFiles(address netip.Addr) map[string]string {
	servers, resolv := readResolvConf()
	for i := range servers {
		resolv += fmt.Sprintln("nameserver", standIn(i).Addr())
	}
	name, _ := os.Hostname()
	short, _, _ := strings.Cut(name, ".")
	own := slices.Compact([]string{name, short})
	var hosts strings.Builder
	nodes, _ := os.ReadFile("/etc/hosts") // Without one, a C library has only the nameservers.
	for line := range strings.Lines(string(nodes)) {
		text, _, _ := strings.Cut(line, "#")
		fields := strings.Fields(text)
		if len(fields) < 2 {
			continue
		}
		if !slices.Contains(fields, "localhost") && (slices.Contains(fields, name) || slices.Contains(fields, short)) {
			own = slices.Concat(fields[1:], slices.DeleteFunc(own, func(n string) bool { return slices.Contains(fields, n) })) // Its first name is the full one.
		} else {
			fmt.Fprintln(&hosts, strings.Join(fields, " "))
		}
	}
	return map[string]string{"resolv.conf": resolv, "hosts": hosts.String() + fmt.Sprintln(address, strings.Join(own, " "))}
}

// readResolvConf returns the node's nameservers, and the rest of the file.
func readResolvConf() (servers []netip.Addr, rest string) {
	text, _ := os.ReadFile("/etc/resolv.conf")
	for line := range strings.Lines(string(text)) {
		fields := strings.Fields(line)
		if len(fields) < 2 || fields[0] != "nameserver" {
			rest += strings.TrimRight(line, "\r\n") + "\n"
		} else if server, err := netip.ParseAddr(fields[1]); err == nil && len(servers) < maxNameservers {
			servers = append(servers, server)
		}
	}
	if len(servers) == 0 { // As resolv.conf(5) has it.
		servers = []netip.Addr{netip.AddrFrom4([4]byte{127, 0, 0, 1})}
	}
	return servers, rest
}

//go:build linux

package network

import (
	"fmt"
	"net/netip"
	"os"
	"slices"
	"strings"
)

// maxNameservers is as many as a C library uses.
const maxNameservers = 3

// NameFiles implements exec.Network. The node's nameservers get addresses that stand for them, since one on its
// loopback could not be named from another namespace. The host's name leads to the container's own address.
func (*Private) NameFiles() map[string]string {
	servers, resolv := readResolvConf()
	for i, at := 0, firstNameserver; i < len(servers); i, at = i+1, at.Next() {
		resolv += fmt.Sprintln("nameserver", at)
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
	return map[string]string{"resolv.conf": resolv, "hosts": hosts.String() + fmt.Sprintln(ownV4, strings.Join(own, " "))}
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

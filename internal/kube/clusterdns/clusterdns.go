// Package clusterdns is how a pod with dnsPolicy ClusterFirst resolves names. The keeper links it, so it imports nothing of Kubernetes'.
package clusterdns

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
)

// Settings is a kubelet's clusterDNS and clusterDomain.
type Settings struct {
	Nameservers [3]netip.Addr // As many as a C library uses. Zero where there is none.
	Domain      string
}

// New takes the first nameservers of a list.
func New(nameservers []netip.Addr, domain string) Settings {
	s := Settings{Domain: domain}
	copy(s.Nameservers[:], nameservers)
	return s
}

// Servers returns the nameservers. With none, ClusterFirst means the machine's own resolver, as it does to a kubelet.
func (s Settings) Servers() []netip.Addr {
	return slices.DeleteFunc(s.Nameservers[:], func(a netip.Addr) bool { return !a.IsValid() })
}

// ResolvConf returns the file that a kubelet gives a namespace's pods, on a machine whose own is given.
func (s Settings) ResolvConf(namespace, machines string) string {
	var search []string
	for line := range strings.Lines(machines) {
		if fields := strings.Fields(line); len(fields) > 0 && fields[0] == "search" { // The last one stands.
			search = slices.DeleteFunc(fields[1:], func(domain string) bool { return domain == "." })
		}
	}
	if s.Domain != "" {
		search = append([]string{namespace + ".svc." + s.Domain, "svc." + s.Domain, s.Domain}, search...)
	}
	var text strings.Builder
	if len(search) > 0 {
		fmt.Fprintln(&text, "search", strings.Join(search, " "))
	}
	for _, server := range s.Servers() {
		fmt.Fprintln(&text, "nameserver", server)
	}
	return text.String() + "options ndots:5\n"
}

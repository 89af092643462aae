//go:build linux

package kubelet

import (
	"cmp"
	"net/netip"
	"strings"

	"sublet.example/sublet/internal/kube/clusterdns"
)

// ClusterDNS returns what the machine's kubelet gives its pods, also while it is down.
func (s *Source) ClusterDNS() clusterdns.Settings {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.known.Kubelet.DNS
}

// readDNS adds to what an older agent kept of a kubelet that still runs. Its thresholds stand, as its files may have been edited since.
func (s *Source) readDNS() {
	if k, err := s.look(); err == nil {
		s.change(func(m *memory) { m.Kubelet.DNS, m.Kubelet.DNSRead = k.DNS, true })
	}
}

// dnsOf follows the kubelet: a later layer replaces an earlier, flags replace them all, and what is no address is passed over.
func dnsOf(layers []settings, args []string) clusterdns.Settings {
	var listed []string
	var domain string
	for _, l := range layers {
		if domain = cmp.Or(l.ClusterDomain, domain); l.ClusterDNS != nil {
			listed = l.ClusterDNS
		}
	}
	if flags := flagValues(args, "cluster-dns"); len(flags) > 0 {
		listed = strings.Split(strings.Join(flags, ","), ",")
	}
	if flags := flagValues(args, "cluster-domain"); len(flags) > 0 {
		domain = flags[len(flags)-1]
	}
	var servers []netip.Addr
	for _, text := range listed {
		if server, err := netip.ParseAddr(text); err == nil && server.Zone() == "" {
			servers = append(servers, server.Unmap())
		}
	}
	return clusterdns.New(servers, domain)
}

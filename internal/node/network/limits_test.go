//go:build linux

package network

import (
	"slices"
	"testing"
)

func TestBatchsPartsFollowTheNodesSettings(t *testing.T) {
	settings := map[string]string{
		"net/ipv4/ip_local_port_range": "1000\t1039", "net/ipv4/ip_local_reserved_ports": "80,1031,1033-1037",
		"net/netfilter/nf_conntrack_max": "4096", "net/ipv4/neigh/default/gc_thresh3": "600",
	}
	sysctl := func(name string) string { return settings[name] }
	if ports, _ := portsFrom(sysctl); !slices.Equal(ports, []uint16{1030, 1032, 1038, 1039}) {
		t.Errorf("its ports are %v", ports)
	}
	want := nodeLimits{tcpSources: portRange{1040, 65535}, udpSources: portRange{1000, 1030}, flowTable: 4096, neighbours: 300}
	if l := limitsFrom(sysctl); l != want {
		t.Errorf("it has %+v", l)
	}
	settings["net/ipv4/ip_local_reserved_ports"] += ",1040-62000"
	want.tcpSources = portRange{1038, 1039}
	if l := limitsFrom(sysctl); l != want {
		t.Errorf("with little room above, it has %+v", l)
	}
}

func TestOnlyThoseWithMostFlowsWaitOnceBatchHasAnEighthOfTheTable(t *testing.T) {
	l := nodeLimits{flowTable: 2400}
	if over := l.overShare(map[slot]int{1: 290, 2: 10}); over != nil {
		t.Errorf("within it, %v wait", over)
	}
	if over := l.overShare(map[slot]int{1: 190, 2: 10, 3: 101}); !slices.Equal(over, []slot{1, 3}) {
		t.Errorf("beyond it, %v wait", over)
	}
}

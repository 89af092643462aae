//go:build linux

package network

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Batch's flows draw on tables that the node's services need too. Batch gets a part of each, and waits when that is taken.

const (
	// unansweredFor is how long connection tracking keeps a call that got no answer, by default.
	unansweredFor = 2 * time.Minute
	// reachableFor is how long the kernel can't drop a neighbour after it last answered.
	reachableFor = 50 * time.Second
)

// nodeLimits are batch's parts, by the node's settings at one time.
type nodeLimits struct {
	// The ports from which batch's connections and datagrams leave.
	tcpSources, udpSources portRange

	flowTable  int
	neighbours int
}

type portRange struct{ first, last uint16 }

func numberOr(text string, otherwise int) int {
	if n, err := strconv.Atoi(text); err == nil && n > 0 {
		return n
	}
	return otherwise
}

func limitsFrom(sysctl func(name string) string) nodeLimits {
	l := nodeLimits{
		flowTable:  numberOr(sysctl("net/netfilter/nf_conntrack_max"), 1<<18),
		neighbours: min(numberOr(sysctl("net/ipv4/neigh/default/gc_thresh3"), 1024), numberOr(sysctl("net/ipv6/neigh/default/gc_thresh3"), 1<<20)) / 2,
	}
	// If a service's call draws a port that batch has to the same server, the node translates that one too, and only while the agent's
	// rules last. And a server may refuse a call from a port that batch has just had. So batch's are none of theirs, where there is room.
	const fewestApart = 4096
	ports, lasting := portsFrom(sysctl)
	if len(ports) == 0 || len(lasting) >= fewestApart {
		ports = lasting
	}
	// A datagram keeps its port for long after its socket has closed, so UDP needs many. It takes none from a service.
	l.tcpSources = longestRun(ports)
	l.udpSources = cmp.Or(longestRun(unreserved(sysctl, between(ephemeral(sysctl)))), l.tcpSources)
	return l
}

func longestRun(ports []uint16) (longest portRange) {
	var run portRange
	for _, port := range ports {
		if run.last++; port != run.last {
			run = portRange{port, port}
		}
		if run.last-run.first >= longest.last-longest.first {
			longest = run
		}
	}
	return longest
}

func ephemeral(sysctl func(name string) string) (first, last int) {
	low, high, _ := strings.Cut(sysctl("net/ipv4/ip_local_port_range"), "\t")
	return numberOr(low, 32768), numberOr(high, 60999)
}

func between(first, last int) (ports []uint16) {
	for port := first; port <= last; port++ {
		ports = append(ports, uint16(port))
	}
	return ports
}

func unreserved(sysctl func(name string) string, ports []uint16) []uint16 {
	for reserved := range strings.SplitSeq(sysctl("net/ipv4/ip_local_reserved_ports"), ",") {
		low, high, _ := strings.Cut(reserved, "-")
		first := numberOr(low, 0)
		last := numberOr(high, first)
		ports = slices.DeleteFunc(ports, func(port uint16) bool { return int(port) >= first && int(port) <= last })
	}
	return ports
}

// portsFrom returns the top quarter of the ephemeral ports, and those that outlast any call: the ones above, or else just below.
func portsFrom(sysctl func(name string) string) (ports, lasting []uint16) {
	const fewestLasting, firstUnprivileged = 1024, 1024
	first, last := ephemeral(sysctl)
	ports, lasting = between(last-(last-first)/4, last), between(last+1, math.MaxUint16)
	for port := first - 1; port >= firstUnprivileged && len(lasting) < fewestLasting; port-- {
		lasting = append(lasting, uint16(port))
	}
	if ports, lasting = unreserved(sysctl, ports), unreserved(sysctl, lasting); len(lasting) == 0 {
		lasting = ports
	}
	return ports, lasting
}

// mayBeCrowded reports whether the table has more flows than batch may.
func (l nodeLimits) mayBeCrowded() bool {
	return numberOr(readSysctl("net/netfilter/nf_conntrack_count"), 0) > l.flowTable/8
}

// overShare returns the containers that must wait: none while batch has at most an eighth of the table, and then those with more than an equal part of that.
func (l nodeLimits) overShare(flows map[slot]int) (over []slot) {
	total := 0
	for _, n := range flows {
		total += n
	}
	for s, n := range flows {
		if total > l.flowTable/8 && n > l.flowTable/8/len(flows) {
			over = append(over, s)
		}
	}
	slices.Sort(over)
	return over
}

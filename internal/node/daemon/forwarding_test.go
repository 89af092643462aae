//go:build linux

package daemon

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/google/nftables"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

// sendFrom sends a datagram whose source the sender need not have.
func sendFrom(source, address string) error {
	dialer := net.Dialer{LocalAddr: net.UDPAddrFromAddrPort(netip.AddrPortFrom(netip.MustParseAddr(source), 0)), Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) { sure(0, unix.SetsockoptInt(int(fd), unix.IPPROTO_IPV6, unix.IPV6_FREEBIND, 1)) })
	}}
	conn, err := dialer.Dial("udp", address)
	if err == nil {
		_, err = conn.Write([]byte("forged"))
	}
	return err
}

// countVisits counts the connections and datagrams that get to a port of the calling thread's namespace.
func countVisits(port string) *atomic.Int32 {
	visits := new(atomic.Int32)
	serveEach(sure(net.Listen("tcp", port)), func(net.Conn) { visits.Add(1) })
	serveDatagrams(port, func([]byte) []byte { visits.Add(1); return nil })
	return visits
}

func flushRuleset() {
	var conn nftables.Conn
	conn.FlushRuleset()
	sure(0, conn.Flush())
}

func describeNetwork() string {
	said := string(sure(exec.Command("/bin/sh", "-c", `/sbin/ip -o link | cut -d: -f2; /sbin/ip -4 route show table all; /sbin/ip rule
		grep -rs . /proc/sys/net/ipv4/conf /proc/sys/net/ipv6/conf /proc/sys/net/ipv4/ip_forward; true`).Output()))
	for _, table := range sure(new(nftables.Conn).ListTables()) {
		said += table.Name + "\n"
	}
	return said
}

func needNft(t *testing.T) {
	if _, err := os.Stat("/sbin/nft"); err != nil {
		t.Skip("it needs nft: ", err)
	}
}

// diagnose returns what the doctor says of the node's network.
func (c *cluster) diagnose() Finding {
	s, _, err := parse(c.command[1:]...)
	s.Keeper = c.Keeper
	found := Doctor(context.Background(), sure(s, err))
	return found[slices.IndexFunc(found, func(f Finding) bool { return f.Check == "network" })]
}

func TestTheNodeForwardsOnlyBatchsPacketsAndIsLeftAsItWas(t *testing.T) {
	w := inOwnWorld(t)
	if w == nil {
		return
	}
	visits := w.addPod()
	w.onFarMachine(func() {
		serveEcho("tcp", ":7000")
		w.sh("ip route add %s via %s; ip route add %s via %s", podV4, nodeV4, podV6, nodeV6)
	})
	knock := func() {
		w.onFarMachine(func() {
			for _, host := range []string{podV4, podV6} {
				sure(sure(net.Dial("udp", net.JoinHostPort(host, "7100"))).Write([]byte("through")))
			}
		})
	}
	before, c := describeNetwork(), newCluster(t, 2)
	if said := c.diagnose(); said.Verdict != OK || !strings.Contains(said.Saw, "net.ipv4.conf.uplink.forwarding") || !strings.Contains(said.Saw, "net.ipv6.conf.all.forwarding") {
		t.Errorf("the doctor says %+v", said)
	}
	same := func(when string) {
		t.Helper()
		if diff := cmp.Diff(before, describeNetwork()); diff != "" {
			t.Errorf("%s, the node's network has changed:\n%s", when, diff)
		}
	}
	same("after the doctor")
	c.launch()
	reach := []string{"reach,tcp," + farV4 + ":7000", "reach,tcp,[" + farV6 + "]:7000"}
	c.finishes("first", reach...)
	knock()
	if c.finishes("second", reach...); visits.Load() > 0 {
		t.Error("the node forwarded another machine's packet")
	}
	c.stop(syscall.SIGTERM)
	same("after the agent's stop")

	c.launch()
	c.visit("third", append(reach, "await,"+c.File("never"))...)
	c.hear("third", "waiting")
	c.stop(syscall.SIGKILL)
	s, _, err := parse(c.command[1:]...)
	sure(0, Remove(sure(s, err)))
	sure(0, RemoveNetwork(s))
	same("after its removal")
}

func TestForwardingThatAnotherProgramTurnsOnIsTheirs(t *testing.T) {
	w := inOwnWorld(t)
	if w == nil {
		return
	}
	visits := w.addPod()
	w.onFarMachine(func() { w.sh("ip route add %s via %s; ip route add %s via %s", podV4, nodeV4, podV6, nodeV6) })
	c := newCluster(t, 2)
	c.launch()
	c.finishes("first", "read,/dev/null")
	w.sh("echo 1 >/proc/sys/net/ipv4/ip_forward; echo 1 >/proc/sys/net/ipv6/conf/all/forwarding")
	passes := func() {
		for _, host := range []string{podV4, podV6} {
			before := visits.Load()
			linuxtest.Patiently(t, "a packet gets to "+host, func() bool {
				w.onFarMachine(func() {
					conn := sure(net.Dial("udp", net.JoinHostPort(host, "7100")))
					_, _ = conn.Write([]byte("through"))
					_ = conn.Close()
				})
				time.Sleep(50 * time.Millisecond)
				return visits.Load() > before
			})
		}
	}
	passes()
	c.stop(syscall.SIGTERM)
	passes()
}

func TestANodeThatForwardsKeepsAndHearsAdvertisedRoutes(t *testing.T) {
	w := inOwnWorld(t)
	if w == nil {
		return
	}
	advertise := func(seconds byte) {
		w.onFarMachine(func() {
			fd := sure(unix.Socket(unix.AF_INET6, unix.SOCK_RAW, unix.IPPROTO_ICMPV6))
			defer unix.Close(fd)
			sure(0, unix.SetsockoptInt(fd, unix.IPPROTO_IPV6, unix.IPV6_MULTICAST_HOPS, 255))
			zone := uint32(sure(netlink.LinkByName("far")).Attrs().Index)
			sure(0, unix.Bind(fd, &unix.SockaddrInet6{Addr: netip.MustParseAddr("fe80::7").As16(), ZoneId: zone}))
			_ = unix.Sendto(fd, []byte{0: 134, 7: seconds, 15: 0}, 0, &unix.SockaddrInet6{Addr: netip.IPv6LinkLocalAllNodes().As16(), ZoneId: zone})
		})
	}
	routed := func() bool { _, err := netlink.RouteGet(net.ParseIP("2001:db8:7::1")); return err == nil }
	w.onFarMachine(func() { w.sh("ip addr add fe80::7/64 dev far nodad") })
	linuxtest.Patiently(t, "the node has the route", func() bool { advertise(255); return routed() })
	c := newCluster(t, 2)
	c.launch()
	if c.finishes("first", "read,/dev/null"); !routed() {
		t.Fatal("the route is gone")
	}
	linuxtest.Patiently(t, "it is withdrawn", func() bool { advertise(0); return !routed() })
}

func TestAFlushOfTheRulesetCutsBatchOffUntilItsAgentMendsThat(t *testing.T) {
	w := inOwnWorld(t)
	if w == nil {
		return
	}
	var far *atomic.Int32
	node := countVisits(":7100")
	w.onFarMachine(func() {
		serveEcho("tcp", ":7000")
		far = countVisits(":7100")
	})
	w.serveSlowly(":7001")
	w.sh("ip route add %s dev uplink", farLinkLocal)
	var knocks []string
	for _, host := range []string{nodeV4, "[" + nodeV6 + "]", farLinkLocal, "224.0.0.1", "[ff02::1%eth0]", "255.255.255.255"} {
		knocks = append(knocks, "knock,udp,"+host+":7100")
	}
	knocks = append(knocks, "knock,tcp,"+nodeV4+":7100", "knock,tcp,"+farLinkLocal+":7100")
	c := newCluster(t, 2)
	c.launch()
	c.visit("sender", "upload,tcp,"+farV4+":7001", "await,"+c.File("mended"))
	c.visit("unlucky", "await,"+c.File("flushed"), "reach,tcp,"+nodeV4+":7100")
	c.visit("stranger", slices.Concat([]string{"await," + c.File("flushed")}, knocks, []string{"await," + c.File("mended"), "reach,tcp," + farV4 + ":7000"}, knocks)...)
	for _, id := range []container.ID{"sender", "unlucky", "stranger"} {
		c.hear(id, "waiting")
	}
	c.stop(syscall.SIGKILL)
	flushRuleset()
	c.Signal("flushed")
	time.Sleep(4 * time.Second) // For its knocks, though the keeper leaves it little CPU.
	c.launch()
	c.hear("stranger", "mended")
	c.Signal("mended")
	if c.awaitSuccess("stranger"); node.Load()+far.Load() > 0 {
		t.Errorf("it got to the node %d times, and to a link-local address %d times", node.Load(), far.Load())
	}
	c.expectEnd("unlucky", container.NodeFault, 1)
	if end := c.end("sender"); end.Reason != container.NodeFault || !strings.Contains(end.Detail, "removed the node's rules") {
		t.Errorf("one with bytes under way ended as %+v", end)
	}

	c.visit("patient", "await,"+c.File("again"), "reach,tcp,"+farV4+":7000")
	c.hear("patient", "waiting")
	flushRuleset()
	c.Signal("again")
	c.awaitSuccess("patient")
}

func TestATaskCannotForgeItsSourceOrReachANeighbourButByItsPorts(t *testing.T) {
	w := inOwnWorld(t)
	if w == nil {
		return
	}
	var far *atomic.Int32
	w.onFarMachine(func() {
		serveEcho("tcp", ":7000")
		far = countVisits(":7100")
	})
	c, other := newCluster(t, 2), newCluster(t, 2)
	c.launch()
	other.launch()
	port := c.serveOnPort("server", nodeV4, "serve,echo", "listen,tcp,:7100", "address", "await,"+c.File("never"))
	_, own, _ := strings.Cut(c.hear("server", "waiting"), "its address is ")
	own, _, _ = strings.Cut(own, "\n")
	_, number, _ := strings.Cut(port, ":")
	steps := []string{"forge,2001:db8::99,[" + farV6 + "]:7100", "shut,tcp," + own + ":7100", "shut,tcp," + own + ":" + number, "stream,2," + port, "reach,tcp,[" + farV6 + "]:7000"}
	c.finishes("neighbour", steps...)
	other.finishes("stranger", steps...)
	if far.Load() > 0 {
		t.Error("a forged datagram got out")
	}
	if c.hear("server", "called from "+nodeV4); strings.Contains(c.hear("server", "waiting"), "called from 198.18.") {
		t.Error("it saw a container's own address")
	}
	w.onFarMachine(func() { w.sh("ip route add %s via %s", own, nodeV4) })
	_, fromFar := w.dialFromFar(own+":"+number, 300*time.Millisecond)
	if _, fromNode := net.DialTimeout("tcp", own+":7100", 300*time.Millisecond); fromFar == nil || fromNode == nil {
		t.Errorf("a call to its own address gave %v from afar, and %v from the node", fromFar, fromNode)
	}
	other.stop(syscall.SIGTERM) // It must leave forwarding on.
	w.echoFromFar(port)
}

func TestAFirewallThatIsInTheWayIsNamedAndTasksThatNeedNoNetworkRun(t *testing.T) {
	needNft(t)
	w := inOwnWorld(t)
	if w == nil {
		return
	}
	var forbidden *atomic.Int32
	w.onFarMachine(func() {
		serveEcho("tcp", ":7000")
		forbidden = countVisits(":7001")
	})
	serveDatagrams("127.0.0.53:53", answerDNS)
	w.sh(`/sbin/nft 'table inet host {
		chain passing { type filter hook forward priority 0; policy drop; }
		chain arriving { type filter hook input priority 0; policy drop; iif lo accept; ct state established accept; meta l4proto ipv6-icmp accept; }
	}'`)
	c := newCluster(t, 2)
	if said := c.diagnose(); said.Verdict != Warning || !strings.Contains(said.Saw, "host passing") || !strings.Contains(said.Saw, "host arriving") {
		t.Errorf("the doctor says %+v", said)
	}
	c.launch()
	c.finishes("hermit", "listen,tcp,:7000", "read,/dev/null")
	tries := 0
	linuxtest.Patiently(t, "ports are refused", func() bool {
		tries++
		return c.offer(container.ID(fmt.Sprint("server-", tries)), withPorts()) == container.NotAllowed
	})
	c.visit("caller", "knock,tcp,"+farV4+":7000", "read,/no/such/file")
	c.expectEnd("caller", container.NodeFault, 1)
	c.visit("faulty", "read,/no/such/file")
	c.expectEnd("faulty", container.Exited, 1)
	c.stop(syscall.SIGTERM)

	w.sh(`/sbin/nft 'table inet host {
		chain passing { iifname "sublet*" tcp dport 7001 reject with tcp reset; iifname "sublet*" accept; oifname "sublet*" accept; }
		chain arriving { iifname "sublet*" accept; }
	}'`)
	if said := c.diagnose(); said.Verdict != OK {
		t.Errorf("with the manual's rules, the doctor says %+v", said)
	}
	c.launch()
	w.echoFromFar(c.serveOnPort("worker", nodeV4, "reach,tcp,far.test:7000", "miss,tcp,"+farV4+":7001", "serve,echo", "await,"+c.File("never")))
	if forbidden.Load() > 0 {
		t.Error("it got past the firewall")
	}
}

// These are firewalld's rules, in short.
func TestAFirewallThatLetsOnlyCallsToPortsThroughIsInTheWay(t *testing.T) {
	needNft(t)
	w := inOwnWorld(t)
	if w == nil {
		return
	}
	w.sh(`/sbin/nft 'table inet host {
		chain passing { type filter hook forward priority 10; ct state established,related accept; ct status dnat accept; reject with icmpx admin-prohibited; }
	}'`)
	c := newCluster(t, 2)
	if said := c.diagnose(); said.Verdict != Warning || !strings.Contains(said.Saw, "host passing") {
		t.Errorf("the doctor says %+v", said)
	}
	c.launch()
	c.visit("first", "dial,tcp,"+farV4+":7000") // It fails at once, before the agent's own trial.
	c.expectEnd("first", container.NodeFault, 1)
}

func TestWithoutForwardingTheNodeIsLeftAloneAndTasksHaveTheirLoopback(t *testing.T) {
	if inOwnWorld(t) == nil {
		return
	}
	before, c := describeNetwork(), newCluster(t, 2, "--no-forwarding")
	c.launch()
	c.visit("hermit", "listen,tcp,HOST:7000", "dial,tcp,"+sure(os.Hostname())+":7000", "await,"+c.File("exit"))
	c.hear("hermit", "waiting")
	if diff := cmp.Diff(before, describeNetwork()); diff != "" {
		t.Errorf("the node's network has changed:\n%s", diff)
	}
	c.Signal("exit")
	c.awaitSuccess("hermit")
	c.visit("caller", "reach,tcp,"+farV4+":7000")
	c.expectEnd("caller", container.NodeFault, 1)
	if refusal := c.offer("server", withPorts()); refusal != container.NotAllowed {
		t.Errorf("one with ports got %v", refusal)
	}
}

func trackedFlowsTo(port uint16) (n int) {
	for _, flow := range sure(netlink.ConntrackTableList(netlink.ConntrackTable, unix.AF_INET)) {
		if flow.Forward.DstPort == port {
			n++
		}
	}
	return n
}

func TestAContainersTrackedFlowsEndWithIt(t *testing.T) {
	w := inOwnWorld(t)
	if w == nil {
		return
	}
	w.onFarMachine(func() { serveDatagrams(farV4+":7000", func(b []byte) []byte { return b }) })
	w.sh("echo 3600 | tee /proc/sys/net/netfilter/nf_conntrack_udp_timeout*")
	c := newCluster(t, 2)
	c.launch()
	for _, id := range []container.ID{"seen", "unseen", "stays"} {
		c.visit(id, "reach,udp,"+farV4+":7000", "await,"+c.File(string(id)))
		c.hear(id, "waiting")
	}
	c.Signal("seen")
	linuxtest.Patiently(t, "its flow is gone", func() bool { return trackedFlowsTo(7000) == 2 })
	c.stop(syscall.SIGKILL)
	c.Signal("unseen")
	linuxtest.Eventually(t, "it has exited", func() bool { return !c.running("unseen") })
	c.launch()
	linuxtest.Patiently(t, "so is that of one that ended with no agent", func() bool { return trackedFlowsTo(7000) == 1 })
}

func TestAFloodOfFlowsLeavesHalfOfTheTableAndDelaysNoOtherContainer(t *testing.T) {
	skipIfEmulated(t)
	w := inOwnWorld(t)
	if w == nil {
		return
	}
	const table = 1600 // Only the agent sees this size. The kernel's is the machine's.
	w.sh("echo %d >%s/size; mount -o bind %[2]s/size /proc/sys/net/netfilter/nf_conntrack_max", table, w.files)
	w.onFarMachine(func() { serveEcho("tcp", ":7000") })
	c := newCluster(t, 2)
	c.launch()
	for _, id := range []container.ID{"first", "second", "third"} {
		c.visit(id, fmt.Sprint("flood,", 2*table, ",", farV4, ":7001"), "await,"+c.File("never"))
		c.hear(id, "waiting")
	}
	if n := trackedFlowsTo(7001); n == 0 || n > table/2 {
		t.Errorf("batch has %d of %d", n, table)
	}
	own := sure(new(nftables.Conn).ListTablesOfFamily(nftables.TableFamilyINet))[0]
	linuxtest.Patiently(t, "those with most are held back", func() bool { return len(sure(new(nftables.Conn).GetRules(own, &nftables.Chain{Name: "held"}))) > 0 })
	c.finishes("other", "redial,5,"+farV4+":7000")
}

// This needs the programs of the last release, in the folder $TEST_RELEASE.
func TestTheLastReleasesContainersKeepTheirConnectionsAndPorts(t *testing.T) {
	release := os.Getenv("TEST_RELEASE")
	if release == "" {
		t.Skip("TEST_RELEASE is not set")
	}
	w := inOwnWorld(t)
	if w == nil {
		return
	}
	resume, outcome := w.serveSlowly(":7001")
	w.onFarMachine(func() { serveEcho("tcp", ":7000") })
	c := newCluster(t, 2)
	current := slices.Clone(c.command)
	c.use(release)
	c.launch()
	c.visit("sender", "upload,tcp,"+farV4+":7001")
	c.hear("sender", "done")
	old := c.serveOnPort("old", nodeV4, "serve,echo", "reach,tcp,"+farV4+":7000", "await,"+c.File("upgraded"), "again", "named,"+c.File("new"))
	c.stop(syscall.SIGTERM)
	c.command = current
	c.launch()
	w.echoFromFar(old)
	sure(0, os.WriteFile(c.File("new"), []byte(c.serveOnPort("new", nodeV4, "serve,echo", "stream,2,"+old, "await,"+c.File("never"))), 0o644))
	c.Signal("upgraded")
	if c.awaitSuccess("old"); slices.Contains(c.ended(), "sender") {
		t.Errorf("it ended as %+v before its upload had", c.end("sender"))
	}
	close(resume)
	if err := <-outcome; err != nil {
		t.Error(err)
	}
	c.expectEnd("sender", container.Exited, 0)
}

func TestAScanOfTheNodesOwnLinkWaitsForRoomAmongItsNeighbours(t *testing.T) {
	w := inOwnWorld(t)
	if w == nil {
		return
	}
	const room, beyond = 4, "203.0.113.5" // Only the agent sees this size, too.
	w.sh("cd /proc/sys/net/ipv4; mount -t tmpfs settings neigh; mkdir neigh/default; echo %d >neigh/default/gc_thresh3", 2*room)
	var scan []string
	w.onFarMachine(func() {
		serveEcho("tcp", ":7000")
		w.sh("ip addr add %s/32 dev lo", beyond)
		for i := range 3 * room {
			w.sh("ip addr add 198.51.100.%d/24 dev far", 100+i)
			scan = append(scan, fmt.Sprintf("knock,udp,198.51.100.%d:7100", 100+i))
		}
	})
	c := newCluster(t, 2)
	c.launch()
	c.finishes("scanner", append(scan, "reach,tcp,198.51.100.100:7000", "reach,tcp,"+beyond+":7000")...)
	if known := sure(netlink.NeighList(sure(netlink.LinkByName("uplink")).Attrs().Index, unix.AF_INET)); len(known) > room+1 {
		t.Errorf("beside its router, the node has %d neighbours", len(known)-1)
	}
}

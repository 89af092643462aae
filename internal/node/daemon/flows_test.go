//go:build linux

package daemon

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

// silentV4 is beyond the far machine, which forwards nothing.
const silentV4 = "203.0.113.77"

// finishes runs a visitor whose steps take an emulated machine minutes, and wants them all to succeed.
func (c *cluster) finishes(id container.ID, steps ...string) {
	c.t.Helper()
	c.visit(id, steps...)
	c.awaitSuccess(id)
}

func (c *cluster) awaitSuccess(id container.ID) {
	c.t.Helper()
	linuxtest.Patiently(c.t, string(id)+" ends", func() bool { return slices.Contains(c.ended(), id) })
	c.hear(id, "done")
	c.expectEnd(id, container.Exited, 0)
}

func TestFlowsThatATaskHasDroppedDoNotHoldUpItsNext(t *testing.T) {
	skipIfEmulated(t)
	w := inOwnWorld(t)
	if w == nil {
		return
	}
	w.onFarMachine(func() {
		w.sh("ip route add blackhole %s", silentV4)
		serveEcho("tcp", ":7000")
		serveDatagrams(farV4+":8125", func(b []byte) []byte { return b })
	})
	serveDatagrams("127.0.0.53:53", answerDNS)
	c := newCluster(t, 2)
	c.launch()
	c.finishes("metrics", "scatter,1500,"+farV4+":8125", "reach,tcp,far.test:7000")
	c.finishes("impatient", "abandon,1200,"+silentV4+":7000", "reach,tcp,"+farV4+":7000")
}

func TestATaskThatConnectsForEachRecordLeavesAServiceItsPorts(t *testing.T) {
	w := inOwnWorld(t)
	if w == nil {
		return
	}
	const firstPort, ports, database = 65456, 80, farV4 + ":7000" // With no room above, batch's are among them.
	w.sh("echo %d %d >/proc/sys/net/ipv4/ip_local_port_range", firstPort, firstPort+ports-1)
	w.onFarMachine(func() { serveEcho("tcp", database) })
	c := newCluster(t, 2)
	c.launch()
	c.finishes("loader", fmt.Sprint("redial,", 3*ports, ",", database))
	for i := range ports * 3 / 4 {
		conn, err := net.Dial("tcp", database)
		if err != nil && i < ports*3/4-1 { // The broker listens on one.
			t.Fatalf("a service's call %d: %v", i, err)
		} else if err == nil {
			defer conn.Close()
		}
	}
}

// If a service drew a port that batch had, the node would translate it, and only for as long as the agent's rules last.
func TestAServicesConnectionsToBatchsServerOutliveTheAgentsRules(t *testing.T) {
	w := inOwnWorld(t)
	if w == nil {
		return
	}
	const database = farV4 + ":7000"
	w.sh("echo 40000 40079 >/proc/sys/net/ipv4/ip_local_port_range")
	w.onFarMachine(func() { serveEcho("tcp", database) })
	c := newCluster(t, 2)
	c.launch()
	c.visit("loader", append(slices.Repeat([]string{"dial,tcp," + database}, 20), "await,"+c.File("exit"))...)
	c.hear("loader", "waiting")
	var services []net.Conn
	for range 70 {
		conn := sure(net.Dial("tcp", database))
		defer conn.Close()
		services = append(services, conn)
	}
	c.Signal("exit")
	c.awaitSuccess("loader")
	c.stop(syscall.SIGTERM)
	for _, conn := range services {
		if err := echoAll(conn, 10); err != nil {
			t.Error(err)
		}
	}
}

func TestAPortServesAgainWhileItsServerStillHasItInTimeWait(t *testing.T) {
	skipIfEmulated(t)
	w := inOwnWorld(t)
	if w == nil {
		return
	}
	w.sh("echo 65456 65535 >/proc/sys/net/ipv4/ip_local_port_range") // Batch has 20.
	w.onFarMachine(func() { serveEach(sure(net.Listen("tcp", ":7000")), func(net.Conn) {}) })
	c := newCluster(t, 2)
	c.launch()
	for _, id := range []container.ID{"first", "second", "third", "fourth"} {
		c.finishes(id, "fetch,15,"+farV4+":7000")
		linuxtest.Patiently(t, "its ports are free", func() bool { return trackedFlowsTo(7000) == 0 })
	}
}

func TestDatagramsMayLeaveFromAsManyPortsAsTheNodesOwn(t *testing.T) {
	w := inOwnWorld(t)
	if w == nil {
		return
	}
	const sent = 150
	w.sh("echo 65136 65535 >/proc/sys/net/ipv4/ip_local_port_range")
	var visits *atomic.Int32
	w.onFarMachine(func() { visits = countVisits(":7000") })
	c := newCluster(t, 2)
	c.launch()
	c.visit("metrics", fmt.Sprint("flood,", sent, ",", farV4, ":7000"), "await,"+c.File("never"))
	c.hear("metrics", "waiting")
	linuxtest.Eventually(t, "all have arrived", func() bool { return visits.Load() == sent })
}

func TestManyConnectionsAtOnceArriveWholeOrAreSeenToFail(t *testing.T) {
	skipIfEmulated(t)
	w := inOwnWorld(t)
	if w == nil {
		return
	}
	w.onFarMachine(func() {
		serveEcho("tcp", ":7000")
		serveEach(sure(net.Listen("tcp", ":7001")), func(conn net.Conn) {
			_, _ = conn.Read(make([]byte, 1))
			_, _ = conn.Write(make([]byte, 1<<rand.N(22)))
			_ = conn.(*net.TCPConn).SetLinger(0)
		})
	})
	c := newCluster(t, 2)
	c.launch()
	steps := map[container.ID]string{
		"v4": "stream,300," + farV4 + ":7000", "v6": "stream,300,[" + farV6 + "]:7000", "cut": "severed,300," + farV4 + ":7001",
		"peer": "stream,300," + c.serveOnPort("server", nodeV4, "serve,echo", "await,"+c.File("never")),
	}
	for id, step := range steps {
		c.visit(id, step)
	}
	for id := range steps {
		c.awaitSuccess(id)
	}
}

func TestAClosedSocketOutwaitsADestinationThatPauses(t *testing.T) {
	const longestTimeout = "/proc/sys/net/ipv4/tcp_rto_max_ms"
	if _, err := os.Stat(longestTimeout); err != nil {
		t.Skip("before Linux 6.15 it would take six minutes")
	}
	w := inOwnWorld(t)
	if w == nil {
		return
	}
	var listener net.Listener
	w.onFarMachine(func() { listener = sure(net.Listen("tcp", ":7000")) })
	c := newCluster(t, 2)
	c.launch()
	c.visit("sender", "await,"+c.File("hurried"), "stuff,0,"+farV4+":7000")
	c.hear("sender", "waiting")
	w.onThread(func() {
		namespace := sure(os.Open(fmt.Sprintf("/proc/%d/ns/net", sure(c.Batch().Leaf("c-sender").Processes())[0])))
		defer namespace.Close()
		sure(0, unix.Setns(int(namespace.Fd()), unix.CLONE_NEWNET))
		sure(0, os.WriteFile(longestTimeout, []byte("1000"), 0))
	})
	c.Signal("hurried")
	c.hear("sender", "done")
	time.Sleep(9 * time.Second) // By default its kernel would give up after eight of those timeouts.
	c.hear("sender", fmt.Sprint("it sent ", sure(io.Copy(io.Discard, sure(listener.Accept()))), " bytes"))
	c.expectEnd("sender", container.Exited, 0)
}

func skipIfEmulated(t *testing.T) {
	if os.Getenv("SUBLET_TEST_EMULATED") != "" {
		t.Skip("an emulated machine needs many minutes for so many connections")
	}
}

//go:build linux

package daemon

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

func withPorts(steps ...string) *container.Spec {
	return &container.Spec{
		Command: append([]string{linuxtest.Program("visitor"), "tell,idle", "tell,echo"}, steps...),
		Request: grant.Resources{CPU: 100, Memory: 2 * small}, Ports: []string{"idle", "echo"},
	}
}

// serveOnPort starts a visitor with two ports, and returns the address that it was told of the one named echo.
func (c *cluster) serveOnPort(id container.ID, host string, steps ...string) string {
	c.t.Helper()
	c.start(id, withPorts(steps...))
	said := c.hear(id, "waiting")
	told := regexp.MustCompile(`idle is at (\S+) .*\necho is at (\S+) on (\S+)`).FindStringSubmatch(said)
	if told == nil || told[1] == told[2] || told[3] != host || netip.MustParseAddrPort(told[2]).Addr().String() != host {
		c.t.Fatalf("it said %q", said)
	}
	return told[2]
}

func (w *world) dialFromFar(address string, within time.Duration) (conn net.Conn, err error) {
	w.onFarMachine(func() { conn, err = net.DialTimeout("tcp", address, within) })
	return conn, err
}

func (w *world) echoFromFar(address string) {
	sure(0, echoAll(sure(w.dialFromFar(address, time.Minute)), 1<<20))
}

func TestAPortIsReachedFromAnywhereOnceItsTaskListens(t *testing.T) {
	w := inOwnWorld(t)
	if w == nil {
		return
	}
	c := newCluster(t, 2)
	c.launch()
	address := c.serveOnPort("server", nodeV4, "await,"+c.File("listen"), "serve,echo", "listen,tcp,:7000", "await,"+c.File("exit"))
	if _, err := w.dialFromFar(address, 300*time.Millisecond); !os.IsTimeout(err) {
		t.Errorf("before it listened, a call gave %v", err)
	}
	c.visit("neighbour", "stream,2,"+address, "miss,tcp,"+nodeV4+":7000") // It calls early, and waits.
	c.Signal("listen")
	w.echoFromFar(address)
	c.hear("server", "called from "+farV4)
	sure(0, dialAndEcho(address, 1<<20))
	c.expectEnd("neighbour", container.Exited, 0)
	if _, err := w.dialFromFar(nodeV4+":7000", time.Minute); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Errorf("a port that it did not ask for gave %v", err)
	}

	c.Signal("exit")
	c.expectEnd("server", container.Exited, 0)
	var service net.Listener
	linuxtest.Eventually(t, "a service can have the port", func() bool {
		service, _ = net.Listen("tcp", address)
		return service != nil
	})
	serveEach(service, func(conn net.Conn) { _, _ = conn.Write([]byte("hello\n")) })
	c.visit("late", "miss,tcp,"+address)
	c.expectEnd("late", container.Exited, 0)
}

func TestAPortOutlivesItsAgent(t *testing.T) {
	w := inOwnWorld(t)
	if w == nil {
		return
	}
	c := newCluster(t, 2)
	c.launch()
	address := c.serveOnPort("server", nodeV4, "serve,echo", "await,"+c.File("exit"))
	open := sure(w.dialFromFar(address, time.Minute))
	c.hear("server", "called")
	c.stop(syscall.SIGKILL)
	w.echoFromFar(address)
	c.launch()
	sure(0, echoAll(open, 1<<20))
	c.visit("neighbour", "stream,2,"+address)
	c.expectEnd("neighbour", container.Exited, 0)
	if service, err := net.Listen("tcp", address); err == nil {
		t.Error("a service could take the port: ", service.Close())
	}

	c.stop(syscall.SIGKILL)
	serveEach(sure(net.Listen("tcp", address)), func(net.Conn) {}) // It takes the port's number, but not its calls.
	c.launch()
	w.echoFromFar(address)
}

func TestAPortOnOtherKindsOfNode(t *testing.T) {
	w := inOwnWorld(t)
	if w == nil {
		return
	}
	c := newCluster(t, 2)
	c.launch()
	w.sh("ip route del default")
	c.start("alone", withPorts())
	if end := c.end("alone"); end.Reason != container.FailedToStart || !strings.Contains(end.Detail, "no address") {
		t.Errorf("on a node with no way out it ended as %+v", end)
	}
	w.sh("ip -6 route add default via %s", farV6)
	w.echoFromFar(c.serveOnPort("v6", nodeV6, "serve,echo", "await,"+c.File("never")))

	c.stop(syscall.SIGTERM)
	c.command = append(c.command, "--network=host")
	c.launch()
	w.echoFromFar(c.serveOnPort("sharer", nodeV6, "serve,echo", "await,"+c.File("never")))
}

func TestAPortOnTheNodesOwnNetworkIsNoneThatACallCouldTake(t *testing.T) {
	w := inOwnWorld(t)
	if w == nil {
		return
	}
	w.sh("echo 32768 60999 >/proc/sys/net/ipv4/ip_local_port_range")
	c := newCluster(t, 2, "--network=host")
	c.launch()
	address := c.serveOnPort("server", nodeV4, "serve,echo", "await,"+c.File("never"))
	if w.echoFromFar(address); netip.MustParseAddrPort(address).Port() <= 60999 {
		t.Errorf("%s has an ephemeral port", address)
	}
}

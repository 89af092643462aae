//go:build linux

package daemon

import (
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

func (c *cluster) gateways() []int {
	return sure(c.Scope.Parent.Child(c.Scope.Name + "-gateway").Processes())
}

func (c *cluster) killGateways() {
	for _, pid := range c.gateways() {
		sure(0, syscall.Kill(pid, syscall.SIGKILL))
	}
}

// serveSlowly reads all but the tail of a visitor's upload at once, and that tail after resume. Then it gives the error, if any.
func (w *world) serveSlowly(address string) (resume chan struct{}, outcome chan error) {
	const size, tail = 20 << 20, 200 << 10
	resume, outcome = make(chan struct{}), make(chan error, 1)
	w.onFarMachine(func() {
		listener := sure(net.Listen("tcp", address))
		sure(0, sure(listener.(*net.TCPListener).SyscallConn()).Control(func(fd uintptr) {
			sure(0, syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, tail/8))
		}))
		serveEach(listener, func(conn net.Conn) {
			_, _ = io.CopyN(io.Discard, conn, size-tail)
			<-resume
			n, err := io.Copy(io.Discard, conn)
			outcome <- unless(n == tail && err == nil, "%d bytes of the last %d arrived: %v", n, tail, err)
		})
	})
	return resume, outcome
}

func TestAnExitIsNoSuccessUntilWhatWasSentHasArrived(t *testing.T) {
	w := onBothPaths(t)
	if w == nil {
		return
	}
	resume, outcome := w.serveSlowly(":7000")
	c := newCluster(t, 2)
	c.launch()
	c.visit("sender", "upload,tcp,"+farV4+":7000")
	c.hear("sender", "done")
	time.Sleep(time.Second)
	c.stop(syscall.SIGTERM)
	c.launch()
	c.visit("later", "read,/dev/null")
	if c.expectEnd("later", container.Exited, 0); len(c.ended()) > 1 {
		t.Errorf("it ended as %+v before its upload had", c.end("sender"))
	}
	close(resume)
	if err := <-outcome; err != nil {
		t.Error(err)
	}
	c.expectEnd("sender", container.Exited, 0)
}

func TestAnUploadThatDiesWithTheGatewayIsTheNodesFault(t *testing.T) {
	w := onBothPaths(t)
	if w == nil {
		return
	}
	w.serveSlowly(":7000")
	w.onFarMachine(func() { serveEcho("tcp", ":7001") })
	c, upload := newCluster(t, 2), "upload,tcp,"+farV4+":7000"
	c.launch()
	c.visit("exited", upload)
	c.visit("unaware", upload, "await,"+c.File("dead"), "reach,tcp,"+farV4+":7001")
	c.hear("exited", "done")
	c.hear("unaware", "waiting")
	c.killGateways()
	c.Signal("dead")
	c.hear("unaware", "done")
	for _, id := range []container.ID{"exited", "unaware"} {
		if end := c.end(id); end.Reason != container.NodeFault || !strings.Contains(end.Detail, "gateway died") {
			t.Errorf("%s ended as %+v", id, end)
		}
	}
}

func TestAnExitWhoseResetsTheGatewayMissedIsStillASuccess(t *testing.T) {
	w := onBothPaths(t)
	if w == nil {
		return
	}
	w.onFarMachine(func() {
		serveEach(sure(net.Listen("tcp", ":7000")), func(conn net.Conn) {
			_, _ = conn.Write([]byte("ab"))
			_, _ = conn.Read(make([]byte, 1))
		})
	})
	c := newCluster(t, 2)
	c.launch()
	c.visit("hoarder", "hoard,tcp,"+farV4+":7000", "await,"+c.File("starved"))
	for open := 0; open < hoarded; open += hoardStep {
		c.hear("hoarder", fmt.Sprint("it has ", open, " open"))
	}
	c.hear("hoarder", "waiting")
	gateway := c.gateways()[0]
	c.signal(gateway, syscall.SIGSTOP) // Its device holds only 500 packets.
	c.Signal("starved")
	linuxtest.Eventually(t, "it has exited", func() bool { return !c.running("hoarder") })
	c.signal(gateway, syscall.SIGCONT)
	c.expectEnd("hoarder", container.Exited, 0)
}

func TestAGatewaysDeathResetsWhatWaitsAndOutlastsTheAgent(t *testing.T) {
	w := onBothPaths(t)
	if w == nil {
		return
	}
	asked := make(chan struct{})
	w.onFarMachine(func() {
		serveEcho("tcp", ":7001")
		serveEach(sure(net.Listen("tcp", ":7000")), func(conn net.Conn) {
			_, _ = conn.Read(make([]byte, 1))
			_, _ = conn.Write([]byte("half")) // This acknowledges the request, which would be sent again otherwise.
			time.Sleep(time.Second)
			asked <- struct{}{}
			_, _ = conn.Read(make([]byte, 1))
		})
	})
	c, hosts := newCluster(t, 2), map[container.ID]string{"v4": farV4, "v6": "[" + farV6 + "]"}
	c.launch()
	for id, host := range hosts {
		c.visit(id, "cut,tcp,"+host+":7000", "reach,tcp,"+host+":7001", "await,"+c.File("new-agent"), "read,/no/such/file")
		<-asked
	}
	c.killGateways()
	for id := range hosts {
		c.hear(id, "waiting")
	}
	c.stop(syscall.SIGTERM)
	c.launch()
	c.Signal("new-agent")
	for id := range hosts {
		c.expectEnd(id, container.NodeFault, 1)
	}
}

func TestAKillThatTheNextAgentInheritsLeavesTheOthersConnectionsAlone(t *testing.T) {
	w := onBothPaths(t)
	if w == nil {
		return
	}
	w.onFarMachine(func() { serveEcho("tcp", ":7000") })
	c := newCluster(t, 2)
	c.launch()
	c.with(func() { c.deaf = true })
	c.visit("z-patient", "reach,tcp,"+farV4+":7000", "await,"+c.File("new-agent"), "again") // It is adopted last.
	c.hear("z-patient", "waiting")
	for i := range 12 {
		id := container.ID(fmt.Sprint("stopped-", i))
		c.visit(id, "await,"+c.File("never"))
		c.hear(id, "waiting")
		c.with(func() { c.send(&link.Order{Stops: []container.ID{id}}) })
		c.end(id)
	}
	c.stop(syscall.SIGTERM)
	c.launch()
	c.Signal("new-agent")
	c.expectEnd("z-patient", container.Exited, 0)
}

func TestAKillThatTheNextAgentInheritsLeavesTheUploadOfOneThatHasExitedAlone(t *testing.T) {
	w := onBothPaths(t)
	if w == nil {
		return
	}
	resume, outcome := w.serveSlowly(":7000")
	c := newCluster(t, 2)
	c.launch()
	c.with(func() { c.deaf = true })
	c.visit("stopped", "await,"+c.File("never"))
	c.visit("uploader", "upload,tcp,"+farV4+":7000")
	c.hear("stopped", "waiting")
	c.hear("uploader", "done")
	c.with(func() { c.send(&link.Order{Stops: []container.ID{"stopped"}}) })
	c.end("stopped")
	c.stop(syscall.SIGTERM)
	c.launch()
	close(resume)
	if err := <-outcome; err != nil {
		t.Error(err)
	}
	c.expectEnd("uploader", container.Exited, 0)
}

func TestAnUploadThatItsSenderResetsDoesNotHoldBackTheExit(t *testing.T) {
	w := onBothPaths(t)
	if w == nil {
		return
	}
	w.onFarMachine(func() { serveEach(sure(net.Listen("tcp", ":7000")), func(net.Conn) { <-t.Context().Done() }) })
	c := newCluster(t, 2)
	c.launch()
	c.visit("impatient", "abort,tcp,"+farV4+":7000")
	c.expectEnd("impatient", container.Exited, 0)
}

func TestTheGatewaysMemoryGoesWithTheLastOfBatch(t *testing.T) {
	w := onBothPaths(t)
	if w == nil {
		return
	}
	_, _ = w.serveSlowly(":7000")
	c := newCluster(t, 2)
	c.launch()
	c.visit("victim", "upload,tcp,"+farV4+":7000", "await,"+c.File("never"))
	c.hear("victim", "waiting")
	gateway := c.gateways()[0]
	if score := sure(os.ReadFile(fmt.Sprintf("/proc/%d/oom_score_adj", gateway))); string(score) != "1000\n" {
		t.Errorf("at %s the kernel may kill a service before the gateway", score)
	}
	c.signal(gateway, syscall.SIGSTOP) // As good as starved by a service's surge.
	c.with(func() { c.send(&link.Order{Stops: []container.ID{"victim"}}) })
	c.end("victim")
	linuxtest.Eventually(t, "the gateway is gone", func() bool { return len(c.gateways()) == 0 })
	c.visit("next", "miss,tcp,"+farV4+":7009")
	c.expectEnd("next", container.Exited, 0)
}

func TestAnAgentThatSharesTheNodesNetworkStillLooksAfterThePrivateOnesThatItAdopts(t *testing.T) {
	w := inOwnWorld(t)
	if w == nil {
		return
	}
	w.serveSlowly(":7000")
	w.onFarMachine(func() { serveEcho("tcp", ":7001") })
	c := newCluster(t, 2)
	c.launch()
	c.visit("sender", "upload,tcp,"+farV4+":7000", "await,"+c.File("dead"), "reach,tcp,"+farV4+":7001")
	c.hear("sender", "waiting")
	c.stop(syscall.SIGTERM)
	c.command = append(c.command, "--network=host")
	c.launch()
	c.killGateways()
	c.Signal("dead")
	c.hear("sender", "done")
	if end := c.end("sender"); end.Reason != container.NodeFault || !strings.Contains(end.Detail, "gateway died") {
		t.Errorf("it ended as %+v", end)
	}
}

//go:build linux

package daemon

import (
	"fmt"
	"io"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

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
	w := inOwnWorld(t)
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

func TestAnExitThatResetsManyConnectionsIsASuccess(t *testing.T) {
	w := inOwnWorld(t)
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
	c.visit("hoarder", "hoard,tcp,"+farV4+":7000")
	for open := 0; open < hoarded; open += hoardStep {
		c.hear("hoarder", fmt.Sprint("it has ", open, " open"))
	}
	c.expectEnd("hoarder", container.Exited, 0)
}

func TestAKillThatTheNextAgentInheritsLeavesTheOthersConnectionsAlone(t *testing.T) {
	w := inOwnWorld(t)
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
	w := inOwnWorld(t)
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
	w := inOwnWorld(t)
	if w == nil {
		return
	}
	w.onFarMachine(func() { serveEach(sure(net.Listen("tcp", ":7000")), func(net.Conn) { <-t.Context().Done() }) })
	c := newCluster(t, 2)
	c.launch()
	c.visit("impatient", "abort,tcp,"+farV4+":7000")
	c.expectEnd("impatient", container.Exited, 0)
}

func TestWhatAKilledContainerHadUnderWayIsDropped(t *testing.T) {
	w := inOwnWorld(t)
	if w == nil {
		return
	}
	resume, outcome := w.serveSlowly(":7000")
	c := newCluster(t, 2)
	c.launch()
	c.visit("victim", "upload,tcp,"+farV4+":7000", "await,"+c.File("never"))
	c.hear("victim", "waiting")
	c.with(func() { c.send(&link.Order{Stops: []container.ID{"victim"}}) })
	c.end("victim")
	linuxtest.Patiently(t, "its flow is gone", func() bool { return trackedFlowsTo(7000) == 0 })
	close(resume)
	if err := <-outcome; err == nil || !strings.Contains(err.Error(), "reset") {
		t.Errorf("its destination saw %v", err)
	}
}

func TestAnAgentThatSharesTheNodesNetworkStillLooksAfterThePrivateOnesThatItAdopts(t *testing.T) {
	w := inOwnWorld(t)
	if w == nil {
		return
	}
	resume, outcome := w.serveSlowly(":7000")
	w.onFarMachine(func() { serveEcho("tcp", ":7001") })
	c := newCluster(t, 2)
	c.launch()
	c.visit("sender", "await,"+c.File("flushed"), "reach,tcp,"+farV4+":7001", "upload,tcp,"+farV4+":7000")
	c.hear("sender", "waiting")
	c.stop(syscall.SIGTERM)
	flushRuleset()
	c.command = append(c.command, "--network=host")
	c.launch()
	c.Signal("flushed")
	c.hear("sender", "done")
	if c.finishes("later", "read,/dev/null"); len(c.ended()) > 1 {
		t.Errorf("it ended as %+v before its upload had", c.end("sender"))
	}
	close(resume)
	if err := <-outcome; err != nil {
		t.Error(err)
	}
	c.expectEnd("sender", container.Exited, 0)
}

//go:build linux

package daemon

import (
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

// unread keeps a visitor's connections from the garbage collector, which would close them.
var unread sync.Map

// stallDownload reads enough for the kernel to enlarge the buffers on the way, and no more.
func stallDownload(address string) error {
	conn, err := net.Dial("tcp", address)
	if err != nil {
		return err
	}
	unread.Store(conn, true)
	if err := conn.(*net.TCPConn).SetReadBuffer(64 << 10); err != nil { // So little of it counts as the container's own memory.
		return err
	}
	_, err = io.CopyN(io.Discard, conn, 512<<10)
	return err
}

// serveStalls returns the count of the downloads that have stalled.
func (w *world) serveStalls(t *testing.T) *atomic.Int32 {
	stalled, plenty := new(atomic.Int32), make([]byte, 1<<20)
	w.onFarMachine(func() {
		serveEcho("tcp", ":7001")
		serveEach(sure(net.Listen("tcp", ":7000")), func(conn net.Conn) {
			for err, block := conn.(*net.TCPConn).SetWriteBuffer(64<<10), make([]byte, 32<<10); err == nil; {
				_ = conn.SetWriteDeadline(time.Now().Add(time.Second))
				_, err = conn.Write(block)
			}
			stalled.Add(1)
			_ = conn.SetWriteDeadline(time.Time{})
			_, _ = conn.Write(plenty) // The reader may only have been slow.
			<-t.Context().Done()
		})
	})
	return stalled
}

// stall returns a node with a container that has stopped reading so many downloads, and has then taken some further steps.
func (w *world) stall(t *testing.T, connections int32, steps ...string) *cluster {
	stalled := w.serveStalls(t)
	c := newClusterOn(t, linuxtest.NewNodeOf(t, 2, 3*grant.GiB))
	c.launch()
	c.start("hoarder", &container.Spec{
		Command: slices.Concat([]string{linuxtest.Program("visitor"), fmt.Sprintf("stall,%d,%s:7000", connections, farV4)}, steps, []string{"await," + c.File("enough")}),
		Request: grant.Resources{CPU: grant.Core, Memory: grant.GiB},
	})
	linuxtest.Patiently(t, "all have stalled", func() bool { return stalled.Load() == connections || len(c.ended()) > 0 })
	c.hear("hoarder", "waiting")
	return c
}

func TestAContainerThatHasUsedUpItsBuffersStillSendsAndReceives(t *testing.T) {
	skipIfEmulated(t)
	w := onBothPaths(t)
	if w == nil {
		return
	}
	resume, outcome := w.serveSlowly(":7002")
	close(resume)
	c := w.stall(t, 100, "redial,20,"+farV4+":7001", "upload,tcp,"+farV4+":7002")
	c.Signal("enough")
	c.expectEnd("hoarder", container.Exited, 0)
	if err := <-outcome; err != nil {
		t.Error(err)
	}
}

func TestOneContainersStalledConnectionsLeaveHalfOfTheGatewayToOthers(t *testing.T) {
	if os.Getenv("SUBLET_TEST_STALLS") == "" {
		t.Skip("it takes 500 MiB of the machine's TCP memory, which the tests beside it need; set SUBLET_TEST_STALLS to run it")
	}
	w := onBothPaths(t)
	if w == nil {
		return
	}
	c := w.stall(t, 1000)
	meter := sure(c.Scope.Parent.Child(c.Scope.Name + "-gateway").Meter())
	defer meter.Close()
	usage := sure(meter.Memory())
	t.Logf("the gateway holds %v, of which %v in sockets", usage.Used, usage.Sockets)
	if usage.Used > 256*grant.MiB {
		t.Error("that is over half of what it may")
	}
	c.finishes("other", "redial,100,"+farV4+":7001")
}

func TestSeveralContainersStalledConnectionsLeaveTheGatewayToOthers(t *testing.T) {
	if os.Getenv("SUBLET_TEST_STALLS") == "" {
		t.Skip("it takes 700 MiB of the machine's TCP memory, which the tests beside it need; set SUBLET_TEST_STALLS to run it")
	}
	w := onBothPaths(t)
	if w == nil {
		return
	}
	w.serveStalls(t)
	c := newClusterOn(t, linuxtest.NewNodeOf(t, 2, 8*grant.GiB))
	c.launch()
	for _, id := range []container.ID{"first", "second", "third"} {
		c.start(id, &container.Spec{
			Command: []string{linuxtest.Program("visitor"), "stall,1000," + farV4 + ":7000", "await," + c.File("enough")},
			Request: grant.Resources{CPU: grant.Core / 4, Memory: grant.GiB},
		})
		c.hear(id, "waiting")
	}
	meter := sure(c.Scope.Parent.Child(c.Scope.Name + "-gateway").Meter())
	defer meter.Close()
	usage := sure(meter.Memory())
	t.Logf("the gateway holds %v, of which %v in sockets", usage.Used, usage.Sockets)
	if usage.Used > 400*grant.MiB || usage.Sockets > 240*grant.MiB {
		t.Error("that leaves too little")
	}
	c.finishes("other", "redial,100,"+farV4+":7001")
	c.Signal("enough")
	c.expectEnd("third", container.Exited, 0)
}

//go:build linux

package daemon

import (
	"fmt"
	"io"
	"net"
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

// resumeDownloads reads more of each than its own buffer held.
func resumeDownloads() (err error) {
	for conn := range unread.Range {
		if _, err = io.CopyN(io.Discard, conn.(net.Conn), 512<<10); err != nil {
			break
		}
	}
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

func TestContainersThatLeaveManyDownloadsUnreadKeepThemAndHinderNobody(t *testing.T) {
	skipIfEmulated(t)
	w := inOwnWorld(t)
	if w == nil {
		return
	}
	const each = 100
	stalled, hoarders := w.serveStalls(t), []container.ID{"first", "second", "third"}
	c := newClusterOn(t, linuxtest.NewNodeOf(t, 2, 3*grant.GiB))
	c.launch()
	for _, id := range hoarders {
		c.start(id, &container.Spec{
			Command: []string{linuxtest.Program("visitor"), fmt.Sprintf("stall,%d,%s:7000", each, farV4), "await," + c.File("enough"), "resume", "redial,20," + farV4 + ":7001"},
			Request: grant.Resources{CPU: grant.Core / 4, Memory: grant.GiB / 2},
		})
	}
	linuxtest.Patiently(t, "all have stalled", func() bool { return int(stalled.Load()) == each*len(hoarders) || len(c.ended()) > 0 })
	c.finishes("other", "redial,100,"+farV4+":7001")
	c.Signal("enough")
	for _, id := range hoarders {
		c.awaitSuccess(id)
	}
}

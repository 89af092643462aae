//go:build linux

package daemon

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os/exec"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/internal/node/linux/linuxtest"
)

// useConnection does those of a visitor's steps that are about what becomes of a write.
func useConnection(verb string, conn net.Conn) error {
	switch verb {
	case "refused":
		_, err := conn.Write([]byte("row"))
		return unless(err != nil, "the write succeeded")
	case "impatient":
		const milliseconds = 500
		sure(0, sure(conn.(*net.TCPConn).SyscallConn()).Control(func(fd uintptr) {
			sure(0, unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, milliseconds))
		}))
		sure(conn.Write([]byte("row")))
		sure(0, conn.SetDeadline(time.Now().Add(20*time.Second)))
		_, err := conn.Read(make([]byte, 1))
		return unless(errors.Is(err, unix.ETIMEDOUT), "its read gave %v", err)
	}
	return errors.New("no such step")
}

// uploadToTheDead wants a large write to fail once its server has closed.
func uploadToTheDead(address string) error {
	conn, err := net.Dial("tcp", address)
	if err != nil {
		return err
	}
	defer conn.Close()
	_, _ = io.Copy(io.Discard, conn)
	_, err = conn.Write(make([]byte, 300<<10))
	return unless(err != nil, "the write succeeded")
}

func TestAWriteAfterItsServersResetFails(t *testing.T) {
	w := inOwnWorld(t)
	if w == nil {
		return
	}
	reset := make(chan struct{})
	w.onFarMachine(func() {
		serveEach(sure(net.Listen("tcp", ":7000")), func(conn net.Conn) {
			for err := error(nil); err == nil; { // A reply that stays unread.
				_ = conn.SetWriteDeadline(time.Now().Add(time.Second))
				_, err = conn.Write(make([]byte, 1<<16))
			}
			_, _ = conn.(*net.TCPConn).SetLinger(0), conn.Close()
			reset <- struct{}{}
		})
	})
	c := newCluster(t, 2)
	c.launch()
	c.visit("writer", "dial,tcp,"+farV4+":7000", "await,"+c.File("reset"), "refused")
	<-reset
	c.Signal("reset")
	c.awaitSuccess("writer")
}

func TestALargeWriteToAServerThatHasClosedFailsAsOnTheNode(t *testing.T) {
	w := inOwnWorld(t)
	if w == nil {
		return
	}
	w.onFarMachine(func() { serveEach(sure(net.Listen("tcp", ":7000")), func(net.Conn) {}) })
	steps := []string{"dead,20," + farV4 + ":7000", "dead,20,[" + farV6 + "]:7000"}
	if out, err := exec.Command(linuxtest.Program("visitor"), steps...).Output(); err != nil {
		t.Fatalf("on the node: %s", out)
	}
	c := newCluster(t, 2)
	c.launch()
	c.finishes("uploader", steps...)
}

func TestATasksUserTimeoutCoversTheWholeWay(t *testing.T) {
	w := inOwnWorld(t)
	if w == nil {
		return
	}
	w.onFarMachine(func() { serveEcho("tcp", ":7000") })
	c := newCluster(t, 2)
	c.launch()
	c.visit("writer", "reach,tcp,"+farV4+":7000", "await,"+c.File("cut"), "impatient")
	c.hear("writer", "waiting")
	w.onFarMachine(func() { w.sh("ip route add blackhole %s", nodeV4) })
	c.Signal("cut")
	c.awaitSuccess("writer")
}

func TestABurstOfDatagramsArrivesWhole(t *testing.T) {
	skipIfEmulated(t)
	w := inOwnWorld(t)
	if w == nil {
		return
	}
	const datagrams = 4000
	var arrived atomic.Int32
	w.onFarMachine(func() {
		conn := sure(net.ListenUDP("udp", &net.UDPAddr{Port: 7000}))
		sure(0, sure(conn.SyscallConn()).Control(func(fd uintptr) { sure(0, unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, 32<<20)) }))
		go func() {
			for {
				sure(conn.Read(make([]byte, 1)))
				arrived.Add(1)
			}
		}()
		serveDatagrams(farV4+":7001", func(b []byte) []byte { return b })
	})
	c := newCluster(t, 2)
	c.launch()
	c.finishes("sender", "reach,udp,"+farV4+":7001", fmt.Sprint("burst,", datagrams, ",", farV4, ":7000"))
	linuxtest.Eventually(t, "all have arrived", func() bool { return arrived.Load() == datagrams })
}

//go:build linux

package daemon

import (
	"errors"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// awaitTimeout is a visitor's: it waits for the keep-alives of a connection to go unanswered.
func awaitTimeout(conn *net.TCPConn) error {
	sure(0, conn.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second, Count: 2}))
	sure(0, conn.SetDeadline(time.Now().Add(time.Minute)))
	_, err := conn.Read(make([]byte, 1))
	return unless(errors.Is(err, unix.ETIMEDOUT), "its read gave %v", err)
}

func TestATaskWhoseKeepAlivesGoUnansweredGivesUpAndEnds(t *testing.T) {
	w := inOwnWorld(t)
	if w == nil {
		return
	}
	w.onFarMachine(func() { serveEcho("tcp", ":7000") })
	c := newCluster(t, 2)
	c.launch()
	c.visit("v4", "reach,tcp,"+farV4+":7000", "await,"+c.File("cut"), "timeout")
	c.visit("v6", "reach,tcp,["+farV6+"]:7000", "await,"+c.File("cut"), "timeout")
	c.hear("v4", "waiting")
	c.hear("v6", "waiting")
	w.onFarMachine(func() { w.sh("ip route add blackhole %s; ip -6 route add blackhole %s", nodeV4, nodeV6) })
	c.Signal("cut")
	c.awaitSuccess("v4")
	c.awaitSuccess("v6")
}

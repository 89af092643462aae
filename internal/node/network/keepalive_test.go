//go:build linux

package network

import (
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/internal/base/egress"
)

// cutOff has a socket get no packet.
func cutOff(conn *net.TCPConn) {
	must(0, control(must(conn.SyscallConn()), func(fd int) error { return attachFilter(fd, []unix.SockFilter{{Code: unix.BPF_RET}}) }))
}

func probeEachSecond(conn *net.TCPConn, tries int) {
	must(0, conn.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second, Count: tries}))
}

func TestATasksKeepAlivesFindThatItsServerIsGone(t *testing.T) {
	onBothPaths(t, func(_ *testing.T, r *rig) {
		task, server := r.call()
		probeEachSecond(task, 2)
		cutOff(server)
		r.expect(task, 0, unix.ETIMEDOUT)
	})
}

func TestAConnectionOutlastsACutThatItsKeepAlivesAllow(t *testing.T) {
	onBothPaths(t, func(_ *testing.T, r *rig) {
		task, server := r.call()
		probeEachSecond(task, 60)
		cutOff(server)
		r.until("its probes go unanswered", func() bool { return must(egress.Info(task)).Probes > 1 })
		must(0, setOption(server, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0))
		r.until("they are answered again", func() bool { return must(egress.Info(task)).Probes == 0 })
		r.send(server, acknowledged)
		_ = server.Close()
		r.expect(task, acknowledged, nil)
	})
}

func TestTheGatewayHasNoKeepAlivesOfItsOwn(t *testing.T) {
	onBothPaths(t, func(_ *testing.T, r *rig) {
		r.call()
		r.until("they are off", func() bool {
			on := -1
			must(0, control(must(r.outer().SyscallConn()), func(fd int) (err error) {
				on, err = unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_KEEPALIVE)
				return err
			}))
			return on == 0
		})
	})
}

func TestAnUploadAfterACutThatKeepAlivesOutlastedArrivesWhole(t *testing.T) {
	onBothPaths(t, func(_ *testing.T, r *rig) {
		task, server := r.call()
		probeEachSecond(task, 60)
		cutOff(server)
		r.until("its probes go unanswered", func() bool { return must(egress.Info(task)).Probes > 1 })
		must(0, setOption(server, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0))
		r.until("they are answered again", func() bool { return must(egress.Info(task)).Probes == 0 })
		r.send(task, acknowledged)
		_ = task.Close()
		time.Sleep(forgetClosed + 4*lastPackets) // The server is busy.
		r.expect(server, acknowledged, nil)
	})
}

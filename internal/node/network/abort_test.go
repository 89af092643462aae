//go:build linux

package network

import (
	"errors"
	"net"
	"testing"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"sublet.example/sublet/internal/base/egress"
)

// destroy does what `ss -K` does.
func destroy(t *testing.T, conn *net.TCPConn) {
	if err := netlink.SocketDestroy(conn.LocalAddr(), conn.RemoteAddr()); err != nil {
		t.Skip("it needs root, and a kernel that can destroy a socket: ", err)
	}
}

func TestAnUploadThatTheNodeAbortsIsNotReportedAsDelivered(t *testing.T) {
	t.Parallel()
	for name, before := range map[string]func(r *rig, task, server *net.TCPConn){
		"the task has closed": func(_ *rig, task, _ *net.TCPConn) { _ = task.Close() },
		"the server has sent its end": func(r *rig, task, server *net.TCPConn) {
			_ = server.CloseWrite()
			r.expect(task, 0, nil)
		},
		"both have sent their ends": func(r *rig, task, server *net.TCPConn) {
			_ = server.CloseWrite()
			r.expect(task, 0, nil)
			r.endUpload(task)
		},
		"the reply has stalled": func(r *rig, task, server *net.TCPConn) {
			go func() { _, _ = server.Write(make([]byte, 32<<20)) }()
			r.until("the gateway takes no more", func() bool { return must(egress.Info(server)).Backoff > 0 })
			r.endUpload(task)
		},
	} {
		t.Run(name, func(t *testing.T) {
			onBothPaths(t, func(t *testing.T, r *rig) {
				task, server := r.call()
				outer := r.outer()
				r.send(task, acknowledged)
				r.until("bytes are owed", func() bool { return must(egress.Info(outer)).Notsent_bytes > 0 })
				before(r, task, server)
				destroy(t, outer)
				_ = task.Close()
				if err := r.awaitOutcome(); !errors.Is(err, errAborted) {
					t.Errorf("the report says: %v", err)
				}
			})
		})
	}
}

// endUpload returns once the node's kernel has all that a task sent.
func (r *rig) endUpload(task *net.TCPConn) {
	_ = task.CloseWrite()
	r.until("the upload has ended", func() bool {
		now := must(egress.Info(r.outer())).State
		return now == unix.BPF_TCP_FIN_WAIT1 || now == unix.BPF_TCP_LAST_ACK
	})
}

// abortedConn has yet to report that.
func abortedConn(t *testing.T) *net.TCPConn {
	server := listenNarrowly("127.0.0.1:0")
	conn := must(net.DialTCP("tcp", nil, server.Addr().(*net.TCPAddr)))
	t.Cleanup(func() { _, _ = conn.Close(), server.Close() })
	destroy(t, conn)
	return conn
}

func TestASpliceDoesNotSwallowAnAbort(t *testing.T) {
	conn := abortedConn(t)
	var ends [2]int
	must(0, unix.Pipe2(ends[:], unix.O_CLOEXEC|unix.O_NONBLOCK))
	pipes <- &pipe{ends[0], ends[1]}
	defer func() { _, _, _ = <-pipes, unix.Close(ends[0]), unix.Close(ends[1]) }()
	if err := control(must(conn.SyscallConn()), func(fd int) error { return new(chunk).fill(fd, true, false) }); !errors.Is(err, unix.ECONNABORTED) {
		t.Errorf("it gave %v", err)
	}
}

func TestBytesStayOwedWhileAReadHasTheCauseOfTheirLoss(t *testing.T) {
	all := flows{report: must(claimReport(t.TempDir() + "/report"))}
	defer all.report.Close()
	f := all.add(socket{}, abortedConn(t))
	f.take(1)
	_ = f.receive(func() error {
		_, err := f.outer.Read(make([]byte, 1))
		if all.finish(f, 1); must(all.report.read()).state() != owing {
			t.Error("an exit would stand")
		}
		return err
	})
	<-f.over
	if _, err := must(all.report.read()).outcome(); !errors.Is(err, errAborted) {
		t.Errorf("the report says: %v", err)
	}
}

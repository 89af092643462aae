//go:build linux

package network

import (
	"context"
	"errors"
	"io"
	"maps"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/internal/base/egress"
)

// rig is a relay in this process, between a container's namespace and a server on the loopback.
type rig struct {
	*relay
	t            *testing.T
	task, server *net.TCPListener
	passing      sync.WaitGroup
}

func onBothPaths(t *testing.T, test func(*testing.T, *rig)) {
	t.Parallel()
	for name, veth := range map[string]bool{"private": true, "tun": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, newRig(t, veth))
		})
	}
}

// listenNarrowly returns a listener whose connections take little that is not read.
func listenNarrowly(address string) *net.TCPListener {
	config := net.ListenConfig{KeepAlive: -1, Control: func(_, _ string, raw syscall.RawConn) error {
		return control(raw, func(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, 4<<10) })
	}}
	config.SetMultipathTCP(false)
	return must(config.Listen(context.Background(), "tcp4", address)).(*net.TCPListener)
}

func newRig(t *testing.T, veth bool) *rig {
	r, ns := &rig{relay: &relay{ctx: t.Context(), alive: t.Context()}, t: t}, &namespace{tun: -1}
	var h *hub
	if veth {
		if err := CheckVeth(); err != nil {
			t.Skip("it needs root and a veth pair: ", err)
		}
		h = must(newHub())
		t.Cleanup(h.close)
		r.hub = must(enterHub(int(h.namespace.Fd()), must(unix.Dup(int(h.syns.Fd())))))
	}
	if err := inNamespace(unshareNetwork, func() error {
		if err := ns.furnishNew(); err != nil {
			return err
		}
		if r.task = listenNarrowly(":7000"); veth {
			r.veth = must(h.attach())
		}
		return nil
	}); err != nil {
		t.Skip("it needs root and a tun device: ", err)
	}
	r.server, r.tun = listenNarrowly("127.0.0.1:0"), os.NewFile(uintptr(must(unix.Dup(ns.tun))), "tun")
	r.flows.report = must(claimReport(filepath.Join(t.TempDir(), "report")))
	var reading sync.WaitGroup
	reading.Go(r.run)
	t.Cleanup(func() {
		r.passing.Wait()
		_, _, _, _ = r.task.Close(), r.server.Close(), r.tun.Close(), r.flows.report.Close()
		reading.Wait()
		ns.close()
	})
	return r
}

// call returns the two ends of a new connection through the relay.
func (r *rig) call() (task, server *net.TCPConn) {
	server = r.begin()
	return r.acceptOn(r.task), server
}

// begin leaves the task's end to be accepted.
func (r *rig) begin() (server *net.TCPConn) {
	outer := must((&route{to: addressOf(r.server.Addr())}).dialFrom(r.ctx, "tcp", 0)).(*net.TCPConn)
	s := socket{own: netip.AddrPortFrom(ownV4, 7000), far: netip.AddrPortFrom(familyV4.router, addressOf(outer.LocalAddr()).Port())}
	own := &seat{id: callID{socket: s}}
	if r.seats.take(own) != nil || !r.seats.keep(own) {
		r.t.Fatal("there is no seat")
	}
	r.passing.Go(func() {
		defer r.seats.leave(own)
		r.pass(r.ctx, own, outer, func(ctx context.Context) (innerConn, error) { return r.dialContainer(ctx, s) })
	})
	return r.acceptOn(r.server)
}

func (r *rig) acceptOn(l *net.TCPListener) *net.TCPConn {
	_ = l.SetDeadline(time.Now().Add(time.Minute))
	conn := must(l.AcceptTCP())
	_ = conn.SetDeadline(time.Now().Add(time.Minute))
	r.t.Cleanup(func() { _ = conn.Close() })
	return conn
}

func (r *rig) until(what string, holds func() bool) {
	r.t.Helper()
	held := false
	if lookUntil(r.ctx, func(waited time.Duration) bool { held = holds(); return held || waited > 30*time.Second }); !held {
		r.t.Fatal("it never came about that ", what)
	}
}

// acknowledged is more than a narrow reader takes, and less than the gateway does.
const acknowledged = 48 << 10

// send returns once the gateway has acknowledged all.
func (r *rig) send(conn *net.TCPConn, bytes int) {
	r.t.Helper()
	must(conn.Write(make([]byte, bytes)))
	r.until("all is acknowledged", func() bool {
		info := must(egress.Info(conn))
		return info.Unacked+info.Notsent_bytes == 0
	})
}

func (r *rig) expect(conn *net.TCPConn, bytes int, end error) {
	r.t.Helper()
	if got, err := io.ReadAll(conn); len(got) != bytes || !errors.Is(err, end) {
		r.t.Fatalf("%d bytes came and then %v, not %d and %v", len(got), err, bytes, end)
	}
}

func (r *rig) seated() int {
	r.seats.mu.Lock()
	defer r.seats.mu.Unlock()
	return len(r.seats.taken)
}

// outer returns the gateway's socket on the node, of its only connection.
func (r *rig) outer() *net.TCPConn {
	r.flows.mu.Lock()
	defer r.flows.mu.Unlock()
	return slices.Collect(maps.Values(r.flows.byID))[0].outer
}

func abort(conn *net.TCPConn) { _, _ = conn.SetLinger(0), conn.Close() }

func TestAnUploadArrivesThoughItsSenderClosedWithAGreetingUnread(t *testing.T) {
	onBothPaths(t, func(t *testing.T, r *rig) {
		task, server := r.call()
		r.send(server, 2)
		must(task.Read(make([]byte, 1)))
		r.send(task, acknowledged)
		_ = task.Close()
		time.Sleep(2 * lastPackets)
		if now := must(r.flows.report.read()).state(); now != owing {
			t.Errorf("before the upload has arrived, the report has the state %d", now)
		}
		r.expect(server, acknowledged, unix.ECONNRESET)
	})
}

func TestAnUploadArrivesThoughItsServerFirstWritesToASenderThatHasClosed(t *testing.T) {
	onBothPaths(t, func(_ *testing.T, r *rig) {
		task, server := r.call()
		r.send(task, acknowledged)
		_ = task.Close()
		r.send(server, 1<<20)
		r.expect(server, acknowledged, nil)
	})
}

func TestAReplyArrivesBeforeTheResetThatFollowedIt(t *testing.T) {
	onBothPaths(t, func(_ *testing.T, r *rig) {
		task, server := r.call()
		r.send(server, acknowledged)
		abort(server)
		time.Sleep(2 * lastPackets)
		r.expect(task, acknowledged, unix.ECONNRESET)
	})
}

func TestAnUploadThatIsRefusedStillGetsItsAnswer(t *testing.T) {
	onBothPaths(t, func(t *testing.T, r *rig) {
		for range 20 {
			task, server := r.call()
			go func() {
				_, _ = server.Read(make([]byte, 1))
				_, _ = server.Write([]byte("413"))
				abort(server)
			}()
			for err := error(nil); err == nil; {
				_, err = task.Write(make([]byte, 1<<16))
			}
			if answer, err := io.ReadAll(task); string(answer) != "413" {
				t.Fatalf("the answer was %q: %v", answer, err)
			}
		}
	})
}

func TestASenderThatNeverReadsLearnsOfAReset(t *testing.T) {
	onBothPaths(t, func(t *testing.T, r *rig) {
		task, server := r.call()
		r.send(server, acknowledged)
		abort(server)
		if _, err := task.Write(make([]byte, 16<<20)); !errors.Is(err, unix.ECONNRESET) {
			t.Errorf("its write gave %v", err)
		}
	})
}

func TestAResetThatAWriteHasSeenIsNoEndToARead(t *testing.T) {
	onBothPaths(t, func(t *testing.T, r *rig) {
		s := socket{own: netip.AddrPortFrom(ownV4, 7000), far: netip.AddrPortFrom(familyV4.router, 7001)}
		outer := must(net.DialTCP("tcp", nil, r.server.Addr().(*net.TCPAddr)))
		server, f := must(r.server.AcceptTCP()), r.flows.add(s, outer)
		defer server.Close()
		defer outer.Close()
		inner := must(r.dialContainer(r.ctx, s))
		defer inner.close()
		f.buffers = newBuffers(&r.allowance, kernelEnd{outer}, inner)
		abort(must(r.task.AcceptTCP()))
		r.until("the reset has come", inner.gone)
		r.send(server, 1)
		if inner.download(f) == nil {
			t.Error("the download ended well")
		}
		if _, err := inner.upload(f, pacer.Pace(r.ctx, outer)); err == nil {
			t.Error("the upload ended well")
		}
	})
}

func TestAClosedConnectionLeavesItsSeatThoughItsServerNeverCloses(t *testing.T) {
	onBothPaths(t, func(_ *testing.T, r *rig) {
		reader, answerer := r.call()
		closer, _ := r.call()
		_, _ = reader.CloseWrite(), closer.Close()
		r.until("only the one that still reads has a seat", func() bool { return r.seated() == 1 })
		r.send(answerer, 5)
		_ = answerer.Close()
		r.expect(reader, 5, nil)
	})
}

func TestACallWaitsForASeatWhoseConnectionMayBeClosed(t *testing.T) {
	var all seats
	var last *seat
	for range maxFlows {
		last = new(seat)
		must(0, all.take(last))
		all.keep(last)
	}
	if err := all.take(new(seat)); !errors.Is(err, errNoSeat) {
		t.Errorf("with all open, it got %v", err)
	}
	last.halfClosed.Store(true)
	if err := all.take(new(seat)); !errors.Is(err, errNotYet) {
		t.Errorf("with one half closed, it got %v", err)
	}
}

func TestTheGatewayKeepsAReplyUntilAHalfClosedTaskHasIt(t *testing.T) {
	onBothPaths(t, func(t *testing.T, r *rig) {
		task, server := r.call()
		_ = task.CloseWrite()
		r.send(server, acknowledged/2)
		_ = server.CloseWrite()
		if time.Sleep(lastPackets); r.seated() != 1 {
			t.Error("the reply is left to a closed socket, which the kernel will give up")
		}
		r.expect(task, acknowledged/2, nil)
		r.until("the seat is free", func() bool { return r.seated() == 0 })
	})
}

func TestBytesArriveThoughTheirSenderAbortsAsSoonAsItIsConnected(t *testing.T) {
	onBothPaths(t, func(_ *testing.T, r *rig) {
		const calls = 300
		var serving sync.WaitGroup
		defer serving.Wait()
		defer r.task.Close()
		serving.Go(func() {
			for task, err := r.task.AcceptTCP(); err == nil; task, err = r.task.AcceptTCP() {
				_, _ = task.Write(make([]byte, 100)) // The reader finds out.
				for info := must(egress.Info(task)); info.Unacked > 0 && info.State != unix.BPF_TCP_CLOSE; {
					info = must(egress.Info(task)) // A sleep would give the gateway time to see that it is connected.
				}
				abort(task)
			}
		})
		for range calls {
			server := r.begin()
			r.expect(server, 100, unix.ECONNRESET)
			_ = server.Close()
		}
	})
}

func TestAReplyArrivesWholeThoughItsSlowReaderWritesToAServerThatHasClosed(t *testing.T) {
	onBothPaths(t, func(_ *testing.T, r *rig) {
		task, server := r.call()
		r.send(server, acknowledged)
		abort(server)
		r.until("a write has failed", func() bool {
			must(task.Write([]byte("k")))
			r.flows.mu.Lock()
			defer r.flows.mu.Unlock()
			return len(r.flows.byID) == 0
		})
		time.Sleep(2 * lastPackets)
		r.expect(task, acknowledged, unix.ECONNRESET)
		r.until("nothing is owed", func() bool { return must(r.flows.report.read()).state() == quiet })
	})
}

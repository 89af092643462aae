//go:build linux

package network

import (
	"context"
	"errors"
	"math"
	"net/netip"
	"sync/atomic"

	"golang.org/x/sys/unix"
	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/adapters/gonet"
	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"
	"gvisor.dev/gvisor/pkg/waiter"

	"sublet.example/sublet/internal/base/egress"
)

// stackCall is a [call] that came by the tun device.
type stackCall struct {
	relay    *relay
	request  *tcp.ForwarderRequest
	sequence uint32
}

func (r *relay) takeRequest(request *tcp.ForwarderRequest) {
	s := socketOf(request.ID())
	sequence, _ := r.syns.Load(s) // If that is wrong, the container ignores what quotes it, and calls again.
	r.syns.Delete(s)
	r.connect(callID{socket: s}, stackCall{r, request, sequence})
}

func (c stackCall) answer(context.Context) (innerConn, error) {
	s, queue := socketOf(c.request.ID()), new(waiter.Queue)
	endpoint, failure := c.request.CreateEndpoint(queue)
	if failure != nil {
		return nil, errors.New(failure.String())
	}
	c.request.Complete(false)
	return c.relay.newStackConn(s, queue, endpoint), nil
}

func (c stackCall) decline(how refusal) {
	s := socketOf(c.request.ID())
	if c.request.Complete(how == byReset); how != byReset {
		c.relay.refuse(s, c.sequence, how)
	}
}

// dialByStack connects to the container from the socket's far address. Package gonet would do that too, but hides the endpoint.
func (r *relay) dialByStack(ctx context.Context, s socket) (innerConn, error) {
	full := func(a netip.AddrPort) tcpip.FullAddress {
		return tcpip.FullAddress{Addr: tcpip.AddrFromSlice(a.Addr().AsSlice()), Port: a.Port()}
	}
	r.stacked.Do(r.makeStack)
	if r.stack == nil {
		return nil, errors.New("the container has ended")
	}
	queue := new(waiter.Queue)
	endpoint, failure := r.stack.NewEndpoint(tcp.ProtocolNumber, familyOf(s.own.Addr()).protocol, queue)
	if failure != nil {
		return nil, errors.New(failure.String())
	}
	entry, writable := waiter.NewChannelEntry(waiter.WritableEvents)
	queue.EventRegister(&entry)
	defer queue.EventUnregister(&entry)
	failure = endpoint.Bind(full(s.far))
	if failure == nil {
		failure = endpoint.Connect(full(s.own))
	}
	if _, begun := failure.(*tcpip.ErrConnectStarted); begun {
		select {
		case <-ctx.Done():
		case <-writable:
			failure = endpoint.LastError()
		}
	}
	if _, reset := failure.(*tcpip.ErrConnectionReset); failure != nil && !reset { // What came before a reset can still be read.
		endpoint.Close()
		return nil, errors.New(failure.String())
	}
	return r.newStackConn(s, queue, endpoint), nil
}

// stackConn is an [innerConn] in gVisor's stack.
type stackConn struct {
	conn     *gonet.TCPConn
	endpoint tcpip.Endpoint
	relay    *relay
	socket   socket
	muted    *atomic.Bool
}

func (r *relay) newStackConn(s socket, queue *waiter.Queue, endpoint tcpip.Endpoint) stackConn {
	c := stackConn{gonet.NewTCPConn(queue, endpoint), endpoint, r, s, new(atomic.Bool)}
	r.muted.Store(s, c.muted)
	return c
}

func (c stackConn) upload(f *flow, to *egress.Writer) (int64, error) {
	defer context.AfterFunc(c.relay.alive, c.keepAsking)()
	sent, err := f.buffers.copy(to, c.conn)
	if err == nil && c.wasReset() && !f.endsAfter(sent) { // See [checkEnd].
		err = unix.ECONNRESET
	}
	return sent, err
}

func (c stackConn) download(f *flow) error {
	passed, err := f.buffers.copy(handingOver{f, c.conn}, f.outer)
	if err != nil {
		return err
	}
	if err := checkEnd(f.outer, passed); err != nil {
		return err
	}
	_ = c.conn.CloseWrite() // If it was reset, the upload says so.
	return nil
}

func (c stackConn) state() tcp.EndpointState { return tcp.EndpointState(c.endpoint.State()) }
func (c stackConn) wasReset() bool           { return c.state() == tcp.StateError }

func (c stackConn) gone() bool {
	now := c.state()
	return now == tcp.StateError || now == tcp.StateClose || now == tcp.StateTimeWait
}

// delivered has no count of what is unacknowledged to go by. But a buffer of one byte has room only when it is empty.
func (c stackConn) delivered(ended bool) bool {
	if now := c.state(); ended || now == tcp.StateError {
		return now == tcp.StateFinWait2
	}
	c.endpoint.SocketOptions().SetSendBufferSize(1, true)
	return c.endpoint.Readiness(waiter.WritableEvents)&waiter.WritableEvents != 0
}

// progress goes by what is left to download, so it misses the taking of the last buffer.
func (c stackConn) progress(f *flow) uint64 {
	var left int
	raw, _ := f.outer.SyscallConn() // These fail only once it is closed.
	_ = raw.Control(func(fd uintptr) { left, _ = unix.IoctlGetInt(int(fd), unix.SIOCINQ) })
	return uint64(left)
}

func (c stackConn) Read(b []byte) (int, error) { return c.conn.Read(b) }

func (c stackConn) receiveBuffer() int { return window }

// resize leaves the receive buffer alone. With one of 64 KiB, an upload kept waiting for the stack's window, and ran at 300 kB/s.
func (c stackConn) resize(bytes int) {
	c.endpoint.SocketOptions().SetSendBufferSize(int64(min(bytes/2, window)), true)
}

func (c stackConn) abort() { c.endpoint.Abort() }

func (c stackConn) close() {
	c.relay.muted.CompareAndDelete(c.socket, c.muted)
	_ = c.conn.Close()
}

// keepAsking also makes up for a reset that was lost. That is sent only once, and
// an exit may send more at once than the device holds.
func (c stackConn) keepAsking() {
	c.endpoint.SetSockOpt(new(tcpip.KeepaliveIdleOption(lastPackets)))
	c.endpoint.SetSockOpt(new(tcpip.KeepaliveIntervalOption(lastPackets)))
	c.endpoint.SetSockOptInt(tcpip.KeepaliveCountOption, math.MaxInt32) // Silence is no answer.
	c.endpoint.SocketOptions().SetKeepAlive(true)
}

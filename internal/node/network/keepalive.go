//go:build linux

package network

import (
	"context"
	"math"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"

	"sublet.example/sublet/internal/base/egress"
)

// keepAlive passes on a container's keep-alives, which the gateway's end of its connection answers unasked. The destination is
// probed only when the container has probed. While the destination does not answer, the container gets no answer either, so its
// own settings say when to give up.
type keepAlive struct {
	open    context.Context
	flow    *flow
	outer   *net.TCPConn
	inner   innerConn
	mayMute func() bool

	heard         uint64 // As of the last look.
	asking, muted bool
}

const (
	// probeEvery is the least that Linux takes.
	probeEvery = time.Second
	// newsFlags are those that make a segment with no data more than a probe or an acknowledgement.
	newsFlags = header.TCPFlagSyn | header.TCPFlagFin | header.TCPFlagRst
)

func passKeepAlives(open context.Context, f *flow, inner innerConn, mayMute func() bool) {
	_ = f.outer.SetKeepAlive(false) // Package net has turned it on. These calls fail only once it is closed.
	time.AfterFunc(probeEvery, (&keepAlive{open: open, flow: f, outer: f.outer, inner: inner, mayMute: mayMute, heard: inner.segments()}).look)
}

func (k *keepAlive) look() {
	info, err := egress.Info(k.outer)
	if err != nil || k.open.Err() != nil {
		return
	}
	heard, silent := k.inner.segments(), time.Duration(info.Last_ack_recv)*time.Millisecond >= probeEvery
	asking := heard != k.heard && silent || k.asking && info.Probes > 0
	if asking || k.asking {
		pause := probeEvery * time.Duration(max(1, info.Probes/2)) // So its probes last for over an hour.
		_ = k.outer.SetKeepAliveConfig(net.KeepAliveConfig{Enable: asking, Idle: probeEvery, Interval: pause, Count: mostProbes})
	}
	muted := asking && k.mayMute() && info.Probes > 1 // The last may be on its way.
	if muted != k.muted {
		k.flow.noteProbes()
		k.inner.mute(muted)
	}
	k.heard, k.asking, k.muted = heard, asking, muted
	time.AfterFunc(probeEvery, k.look)
}

func (c vethConn) segments() uint64 {
	info, err := egress.Info(c.conn)
	if err != nil {
		return 0
	}
	return uint64(info.Segs_in)
}

// mute demands more hops to live than a container's packets have, and so drops them all, as the cut would.
func (c vethConn) mute(on bool) {
	least := 0
	if on && c.delivered(false) { // The hub must not be the one to give up, since the container would not hear of that.
		least, _ = math.MaxUint8, c.conn.SetKeepAlive(false)
	} else if !on {
		c.keepAsking() // It may have missed a reset.
	}
	if addressOf(c.conn.LocalAddr()).Addr().Is4() {
		_ = setOption(c.conn, unix.IPPROTO_IP, unix.IP_MINTTL, least)
	} else {
		_ = setOption(c.conn, unix.IPPROTO_IPV6, unix.IPV6_MINHOPCOUNT, least)
	}
}

func (c stackConn) segments() uint64 {
	return c.endpoint.Stats().(*tcp.Stats).SegmentsReceived.Value()
}

func (c stackConn) mute(on bool) { c.muted.Store(on) }

// mutes reports whether a segment that came by the tun device must be dropped.
func (r *relay) mutes(s socket, segment header.TCP) bool {
	if len(segment.Payload()) > 0 || segment.Flags().Intersects(newsFlags) {
		return false
	}
	muted, known := r.muted.Load(s)
	return known && muted.(*atomic.Bool).Load()
}

//go:build linux

package network

import (
	"context"
	"io"
	"net"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/internal/base/egress"
	"sublet.example/sublet/mono"
)

// mostDiscarded bounds what is read for a container that has closed its end, so that its destination goes on reading.
const mostDiscarded = 64 << 20

// mostUnheard is what a container may send to a destination that has gone, while it takes none of its reply. A send buffer would hold as much.
const mostUnheard = 64 << 10

// pass joins a connection of the node's to one with the container until both have ended, and reports whether the second could be made.
//
// A failure on either side resets the other, so that what was cut short never looks whole. That reset follows the bytes that came
// before it: the gateway has acknowledged those, so their sender takes them for delivered.
func (r *relay) pass(ctx context.Context, own *seat, outer *net.TCPConn, join func(context.Context) (innerConn, error)) (joined bool) {
	defer outer.Close()
	_ = outer.SetLinger(0) // So a close resets it, also if this process dies.
	holdLittle(outer, window)
	flow := r.flows.add(own.id.socket, outer)
	defer r.flows.remove(flow)
	inner, err := join(ctx)
	if err != nil {
		return false
	}
	defer inner.close()
	flow.watch(inner.wasReset)
	flow.buffers = newBuffers(&r.allowance, kernelEnd{outer}, inner)
	defer flow.buffers.release()
	open, closed := context.WithCancel(context.Background())
	defer closed()
	p := passage{flow, inner, own, sync.OnceFunc(func() {
		flow.endUnheard(inner.gone() && !inner.delivered(false))
		closed()
		inner.abort()
		_ = outer.Close()
		r.flows.remove(flow)
	})}
	defer context.AfterFunc(ctx, p.reset)()
	passKeepAlives(open, flow, inner, func() bool { return r.alive.Err() == nil && !own.halfClosed.Load() }) // After those, the gateway asks.
	downloading, downloaded := context.WithCancel(open)
	var sending sync.WaitGroup
	sending.Go(func() { p.up(open, downloading) })
	p.down(open)
	downloaded()
	p.passLateReset()
	sending.Wait()
	return true
}

// passage is a connection that has both of its ends.
type passage struct {
	flow  *flow
	inner innerConn
	seat  *seat
	reset func()
}

// up delivers what the container sends. It then ends the connection, once the container has no more use for it.
func (p passage) up(open, downloading context.Context) {
	outer := p.flow.outer
	sent, err := p.inner.upload(p.flow, pacer.Pace(open, outer))
	if err != nil {
		p.flow.noteError(err)
		p.flow.all.breakOff(p.flow, sent)
		<-p.flow.over
		p.awaitReader(downloading)
		return
	}
	p.seat.halfClosed.Store(true)
	_ = outer.CloseWrite()
	p.flow.all.finish(p.flow, sent)
	<-p.flow.over // Once it is closed, nothing tells whether the rest arrives.
	p.inner.keepAsking()
	lookUntil(downloading, func(time.Duration) bool { return p.inner.gone() })
	_ = outer.Close()
}

// awaitReader follows an upload that has failed. It resets the container once that has the rest of its reply, or only goes on writing:
// that one may never read, and must learn that nothing arrives.
func (p passage) awaitReader(downloading context.Context) {
	defer context.AfterFunc(downloading, p.reset)()
	p.inner.keepAsking()
	var watching sync.WaitGroup
	defer watching.Wait()
	defer p.reset()
	sink := unheard{since: time.Now(), note: sync.OnceFunc(func() {
		p.flow.beginUnheard()
		watching.Go(func() { p.resetUnlessRead(downloading) })
	})}
	for reads := true; reads; {
		before := p.inner.progress(p.flow)
		_, ended := io.CopyN(sink, p.inner, mostUnheard)
		lookUntil(downloading, func(waited time.Duration) bool {
			reads = ended == nil && p.inner.progress(p.flow) != before
			return reads || ended == nil && waited >= lastPackets || p.inner.gone()
		})
	}
}

// down returns once the container has all that it was sent, or can take no more.
func (p passage) down(open context.Context) {
	err := p.flow.receive(func() error { return p.inner.download(p.flow) })
	lookUntil(open, func(time.Duration) bool { return p.inner.gone() || p.inner.delivered(err == nil) })
	switch {
	case err == nil:
	case p.inner.gone():
		p.flow.noteReset()
		_ = p.flow.receive(func() error {
			_, err := io.CopyN(io.Discard, p.flow.outer, mostDiscarded)
			return err
		})
	default:
		p.reset()
	}
}

// passLateReset follows the download, and returns by the end of the upload. A destination that has died sends its end first, and its reset
// only in answer to a write. The container must have that before its next write, which would succeed. The upload then fails, and sees to the rest.
func (p passage) passLateReset() {
	raw, _ := p.flow.outer.SyscallConn() // Only a nil connection fails.
	closed := raw.Read(func(uintptr) bool {
		info, err := egress.Info(p.flow.outer)
		return err == nil && info.State == unix.BPF_TCP_CLOSE
	})
	if closed == nil && !p.seat.halfClosed.Load() && !p.inner.gone() {
		p.inner.abort()
	}
}

// lookUntil waits for what the kernel does not signal, or for the end of ctx. It counts time in looks, and so leaves out a pause of this process.
func lookUntil(ctx context.Context, done func(waited time.Duration) bool) {
	var waited time.Duration
	for pause := firstLook; !done(waited) && mono.Sleep(ctx, pause) == nil; pause = min(2*pause, lastLook) {
		waited += pause
	}
}

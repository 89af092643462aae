//go:build linux

package network

import (
	"bytes"
	"context"
	"sync"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/waiter"
)

// The bounds on the memory of datagrams that wait to leave the node.
const (
	flowDatagrams      = 2 << 20
	containerDatagrams = 8 << 20
	// tightDatagrams is a container's while the gateway is short of memory.
	tightDatagrams = 2 * window
	// loneDatagram may wait in any flow that has no other, so that a flood does not cost a container its look-ups.
	loneDatagram = 1 << 10
	// datagramHeap is about what one takes beside its bytes.
	datagramHeap = 64
)

// takeDatagram reports false, and takes nothing, if the container has no room for so many more bytes.
func (a *allowance) takeDatagram(bytes int, lone bool) bool {
	limit := int64(containerDatagrams)
	if a.frozen.Load() {
		limit = tightDatagrams
	}
	held := a.datagrams.Add(int64(bytes))
	if held > limit && (!lone || bytes > loneDatagram) {
		a.datagrams.Add(int64(-bytes))
		return false
	}
	if held > tightDatagrams {
		a.gauge.stir()
	}
	return true
}

// backlog holds the datagrams that a container has sent on one flow. The stack's own queue has no bound but for the bytes
// of one flow, and a short datagram takes far more than its bytes there. So each is taken out of that as it arrives.
type backlog struct {
	allowance *allowance
	added     chan struct{}

	mu      sync.Mutex
	waiting [][]byte
	held    int
	closed  bool
}

// newBacklog reads an endpoint until ctx ends.
func newBacklog(ctx context.Context, a *allowance, endpoint tcpip.Endpoint, events *waiter.Queue) *backlog {
	b := &backlog{allowance: a, added: make(chan struct{}, 1)}
	entry := waiter.NewFunctionEntry(waiter.ReadableEvents, func(waiter.EventMask) { b.fill(endpoint) })
	events.EventRegister(&entry)
	b.fill(endpoint)
	context.AfterFunc(ctx, b.close)
	return b
}

func (b *backlog) fill(endpoint tcpip.Endpoint) {
	for {
		var datagram bytes.Buffer
		switch _, failure := endpoint.Read(&datagram, tcpip.ReadOptions{}); failure.(type) {
		case nil:
			b.add(datagram.Bytes())
		case *tcpip.ErrWouldBlock, *tcpip.ErrClosedForReceive: // Any other failure is an earlier answer's, and comes once.
			return
		}
	}
}

// add drops a datagram for which there is no room.
func (b *backlog) add(datagram []byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	size := cap(datagram) + datagramHeap
	if b.closed || b.held+size > flowDatagrams || !b.allowance.takeDatagram(size, b.held == 0) {
		return
	}
	b.waiting, b.held = append(b.waiting, datagram), b.held+size
	select {
	case b.added <- struct{}{}:
	default:
	}
}

// next reports false once ctx has ended.
func (b *backlog) next(ctx context.Context) ([]byte, bool) {
	for {
		if datagram, ok := b.pop(); ok {
			return datagram, true
		}
		select {
		case <-b.added:
		case <-ctx.Done():
			return nil, false
		}
	}
}

func (b *backlog) pop() (datagram []byte, ok bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.waiting) == 0 {
		return nil, false
	}
	datagram, b.waiting[0], b.waiting = b.waiting[0], nil, b.waiting[1:]
	if len(b.waiting) == 0 {
		b.waiting = nil // So a silent flow holds nothing.
	}
	b.releaseLocked(cap(datagram) + datagramHeap)
	return datagram, true
}

func (b *backlog) close() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.waiting, b.closed = nil, true
	b.releaseLocked(b.held)
}

func (b *backlog) releaseLocked(bytes int) {
	b.held -= bytes
	b.allowance.datagrams.Add(int64(-bytes))
}

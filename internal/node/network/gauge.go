//go:build linux

package network

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/waiter"

	"sublet.example/sublet/mono"
)

// Most connections hold nothing, so the gateway sets no memory aside for each. It measures what they do hold.
const (
	// Once all buffers hold tightAt, none grows.
	tightAt = 96 << 20
	// Past fullAt, the container with the most stalled connections loses all of its own.
	fullAt = 224 << 20
	// A connection has stalled if it holds stalledAt.
	stalledAt = smallWindow / 2
	// stalledHeap is about what such a one has outside its sockets: the bytes in hand, and its goroutines.
	stalledHeap = 2 * bulk
	// Any container may stall fewStalled, as one does that has no CPU for its downloads.
	fewStalled = 64
	gaugeEvery = 100 * time.Millisecond
)

// gauge keeps some containers' stalled connections from taking the memory that all the others need.
type gauge struct {
	relays  sync.Map // The keys are each *relay.
	stirred chan struct{}
}

func newGauge() *gauge { return &gauge{stirred: make(chan struct{}, 1)} }

// watch comes before a container's first connection.
func (g *gauge) watch(r *relay) (stop func()) {
	r.allowance.gauge = g
	g.relays.Store(r, nil)
	return func() { g.relays.Delete(r) }
}

// stir says that the buffers can hold more than before. g may be nil.
func (g *gauge) stir() {
	if g == nil {
		return
	}
	select {
	case g.stirred <- struct{}{}:
	default:
	}
}

// run spends about a tenth of its time on looks at most, and makes none while the buffers could not be tight.
func (g *gauge) run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-g.stirred:
		}
		began := time.Now()
		if g.look() {
			g.stir()
		}
		_ = mono.Sleep(ctx, min(max(gaugeEvery, 9*time.Since(began)), time.Second)) // The select sees the end.
	}
}

// hoard is what one container's connections hold.
type hoard struct {
	*relay
	open           []*buffers
	bytes, stalled int
}

func (h *hoard) measure() {
	for _, b := range h.open {
		bytes := b.ends[0].holds() + b.ends[1].holds()
		if h.bytes += bytes; bytes >= stalledAt {
			h.bytes, h.stalled = h.bytes+stalledHeap, h.stalled+1
		}
	}
}

// look reports whether the buffers could be tight, were all of them full.
func (g *gauge) look() bool {
	var hoards []*hoard
	var most, held int
	for key := range g.relays.Range {
		h := &hoard{relay: key.(*relay)}
		h.open = h.allowance.connections()
		hoards, most = append(hoards, h), most+int(h.allowance.taken.Load()+h.allowance.datagrams.Load())+len(h.open)*2*window
	}
	for _, h := range hoards {
		if most > tightAt {
			h.measure()
			held += h.bytes + int(h.allowance.datagrams.Load())
		}
	}
	slices.SortFunc(hoards, func(a, b *hoard) int { return cmp.Compare(b.stalled, a.stalled) })
	for _, h := range hoards {
		if held > fullAt && h.stalled > fewStalled {
			h.shed()
			held -= h.bytes
		}
	}
	for _, h := range hoards {
		h.allowance.frozen.Store(held > tightAt)
	}
	return most > tightAt
}

// shed resets all of a container's connections. The report says so first, since bytes that the gateway has acknowledged go with them.
func (r *relay) shed() {
	r.flows.report.set(droppedAt, droppedForRoom)
	r.flows.report.set(cutOffAt, 1)
	r.seats.mu.Lock()
	defer r.seats.mu.Unlock()
	for s := range r.seats.taken {
		s.evict()
	}
}

// holds counts a send buffer only once it is full, since the stack tells no more of that.
func (c stackConn) holds() int {
	bytes, _ := c.endpoint.GetSockOptInt(tcpip.ReceiveQueueSizeOption) // Only a listener fails.
	if c.endpoint.Readiness(waiter.WritableEvents)&waiter.WritableEvents == 0 {
		bytes += int(c.endpoint.SocketOptions().GetSendBufferSize())
	}
	return bytes
}

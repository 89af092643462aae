//go:build linux

package network

import (
	"net"
	"sync"
	"time"

	"golang.org/x/sys/unix"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/stack"

	"sublet.example/sublet/internal/base/egress"
)

// The kernel signals no acknowledgement, so a flow that owes bytes looks for one, at first soon and then less often.
const firstLook, lastLook = time.Millisecond, 100 * time.Millisecond

// flows keeps a container's report true of its TCP connections. The gateway acknowledges bytes long before their
// destination does, and from then on has the only copy.
type flows struct {
	report report

	mu          sync.Mutex
	byID        map[stack.TransportEndpointID]*flow // The newest of each.
	open, owing int
	state       state
	moved       bool // A destination has acknowledged something since await last looked.
}

// flow is the container's sending half of a connection. The lock of its flows guards it.
type flow struct {
	id    stack.TransportEndpointID
	outer *net.TCPConn
	over  chan struct{} // Closed once all has arrived, or the connection is reset.

	ack            uint32 // The last that the container was sent.
	taken, arrived uint64 // Bytes, counted as the kernel does: the opening of the connection is the first.
	whole          bool   // The container will send no more than taken.
	owing, closed  bool
	look           *time.Timer
	pause          time.Duration
}

// add comes before the container's connection is accepted.
func (s *flows) add(id stack.TransportEndpointID, outer *net.TCPConn) *flow {
	s.mu.Lock()
	defer s.mu.Unlock()
	f := &flow{id: id, outer: outer, over: make(chan struct{}), taken: 1}
	if s.byID == nil {
		s.byID = map[stack.TransportEndpointID]*flow{}
	}
	s.byID[id] = f
	s.open++
	s.publishLocked()
	return f
}

// acknowledge comes before a segment is given to the container, which may forget whatever that acknowledges.
func (s *flows) acknowledge(ip header.Network, segment header.TCP) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f := s.byID[stack.TransportEndpointID{
		LocalAddress: ip.SourceAddress(), LocalPort: segment.SourcePort(), RemoteAddress: ip.DestinationAddress(), RemotePort: segment.DestinationPort(),
	}]
	if f == nil || f.whole || !segment.Flags().Contains(header.TCPFlagAck) {
		return
	}
	if more := int32(segment.AckNumber() - f.ack); segment.Flags().Contains(header.TCPFlagSyn) && f.taken == 1 {
		f.ack = segment.AckNumber()
	} else if more > 0 {
		f.ack, f.taken = segment.AckNumber(), f.taken+uint64(more)
	}
	s.settleLocked(f)
}

// finish says how many bytes the container sent in all. Their end need not arrive: the kernel sees to it, also if this
// process dies, and an idle connection to a peer that has vanished has lost nothing.
func (s *flows) finish(f *flow, sent int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f.whole, f.taken = true, 1+uint64(sent)
	s.settleLocked(f)
}

// remove is for a connection that one of its ends has reset. The container is told, as it would be without a gateway.
func (s *flows) remove(f *flow) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.removeLocked(f)
}

func (s *flows) removeLocked(f *flow) {
	if f.closed {
		return
	}
	if s.byID[f.id] == f {
		delete(s.byID, f.id)
	}
	f.closed = true
	close(f.over)
	s.open--
	s.oweLocked(f, false)
}

func (s *flows) settleLocked(f *flow) {
	reset := false
	if !f.closed && f.arrived < f.taken {
		if info, err := egress.Info(f.outer); err == nil {
			if reset = info.State == unix.BPF_TCP_CLOSE; info.Bytes_acked > f.arrived {
				f.arrived, s.moved = info.Bytes_acked, true
			}
		}
	}
	switch owing := f.arrived < f.taken && !reset; {
	case f.closed:
	case f.whole && !owing:
		_ = f.outer.SetLinger(-1) // From now on a close is no reset.
		s.removeLocked(f)
	default:
		s.oweLocked(f, owing)
	}
}

func (s *flows) oweLocked(f *flow, owing bool) {
	switch {
	case owing && !f.owing:
		s.owing, f.pause = s.owing+1, firstLook
	case f.owing && !owing:
		s.owing--
	}
	if f.owing = owing; owing && f.look == nil {
		f.look = time.AfterFunc(f.pause, func() {
			s.mu.Lock()
			defer s.mu.Unlock()
			f.look, f.pause = nil, min(2*f.pause, lastLook)
			s.settleLocked(f)
		})
	}
	s.publishLocked()
}

func (s *flows) publishLocked() {
	now := quiet
	if s.owing > 0 {
		now = owing
	} else if s.open > 0 {
		now = connected
	}
	if now != s.state && s.state < finished {
		s.state = now
		s.report.set(stateAt, byte(now))
	}
}

// await is for a container that has exited, whose kernel goes on sending what it wrote. It returns, with the report's last
// word written, once all has arrived, the destinations have taken nothing for so long, or an agent has abandoned the container.
func (s *flows) await(patience time.Duration) {
	var still time.Duration // Counted in looks, so that a pause of this process is not taken for a destination's.
	for exitedAt, beat := time.Now(), byte(1); ; beat++ {
		now, err := s.report.read()
		abandoned := err != nil || now.bytes[abandonedAt] != 0
		s.mu.Lock()
		if still += lastLook; s.moved {
			still, s.moved = 0, false
		}
		switch {
		case s.open > 0 && abandoned:
			s.state = gaveUp
		case s.open > 0 && still > patience, s.open == 0 && (abandoned || time.Since(exitedAt) >= lastPackets):
			s.state = finished
		}
		last := s.state
		if s.mu.Unlock(); last >= finished {
			s.report.set(stateAt, byte(last))
			return
		}
		s.report.set(beatAt, beat)
		time.Sleep(lastLook)
	}
}

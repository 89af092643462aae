//go:build linux

package network

import (
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"sublet.example/sublet/internal/base/egress"
)

// The kernel signals no acknowledgement, so a flow that owes bytes looks for one, at first soon and then less often.
const firstLook, lastLook = time.Millisecond, 100 * time.Millisecond

// flows keeps a container's report true of its TCP connections. The gateway acknowledges bytes long before their
// destination does, and from then on has the only copy.
type flows struct {
	report  report
	tallies bool // The container has a veth pair.

	mu             sync.Mutex
	byID           map[socket]*flow // The newest of each.
	unheard        map[socket]*flow // Those that are over, though the container still writes.
	open, owing    int
	state          state
	tally, written tally
	moved          bool // A destination has acknowledged something since await last looked.
}

// flow is the container's sending half of a connection. The lock of its flows guards it.
type flow struct {
	all     *flows
	id      socket
	outer   *net.TCPConn
	over    chan struct{} // Closed once all has arrived, or the connection is reset.
	buffers *buffers      // It is set before any byte passes, and has a lock of its own.
	reading atomic.Bool   // See [flow.receive].

	greeted, synced bool   // The stack has sent its SYN, and then an acknowledgement.
	ack             uint32 // The last of those.

	wasReset func() bool   // It is asked while bytes are owed.
	reset    bool          // The container has reset it.
	probed   bool          // The gateway may have drawn that reset itself, from a socket that was closed plainly.
	still    time.Duration // How long the destination has since taken nothing, counted in looks.

	opening        uint64 // What the kernel counts as acknowledged before the first byte.
	taken, arrived uint64 // Bytes.
	whole          bool   // The container will send no more than taken.
	broken         bool   // No end followed those.
	aborted        bool   // By something on the node.
	owing, closed  bool
	given          uint32 // While unheard, the stack's highest sequence number.
	unheard, ended bool   // See [flow.beginUnheard] and [flow.endUnheard].
	look           *time.Timer
	pause          time.Duration
}

// add comes before the container's connection is made.
func (s *flows) add(id socket, outer *net.TCPConn) *flow {
	f := &flow{all: s, id: id, outer: outer, over: make(chan struct{}), opening: egress.Opening(outer)}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byID == nil {
		s.byID = map[socket]*flow{}
	}
	s.byID[id] = f
	s.open++
	s.tally += id.tally(0)
	s.publishLocked()
	return f
}

// acknowledge comes before the stack gives a segment to the container, which may forget whatever that acknowledges.
func (s *flows) acknowledge(ip header.Network, segment header.TCP) {
	s.mu.Lock()
	defer s.mu.Unlock()
	id := socket{own: addrPort(ip.DestinationAddress(), segment.DestinationPort()), far: addrPort(ip.SourceAddress(), segment.SourcePort())}
	if f := s.unheard[id]; f != nil {
		f.giveLocked(segment.SequenceNumber())
	}
	f := s.byID[id]
	if f == nil || f.whole || segment.Flags().Contains(header.TCPFlagRst) {
		return
	}
	f.greeted = f.greeted || segment.Flags().Contains(header.TCPFlagSyn)
	if !f.greeted || !segment.Flags().Contains(header.TCPFlagAck) {
		return
	}
	if more := int32(segment.AckNumber() - f.ack); !f.synced {
		f.ack, f.synced = segment.AckNumber(), true
	} else if more > 0 {
		f.ack, f.taken = segment.AckNumber(), f.taken+uint64(more)
	}
	s.settleLocked(f)
}

// endsAfter reports whether the stack has acknowledged a FIN after so many bytes.
func (f *flow) endsAfter(bytes int64) bool {
	f.all.mu.Lock()
	defer f.all.mu.Unlock()
	return f.taken > uint64(bytes)
}

func (f *flow) watch(wasReset func() bool) {
	f.all.mu.Lock()
	defer f.all.mu.Unlock()
	f.wasReset = wasReset
}

func (f *flow) noteReset() {
	f.all.mu.Lock()
	defer f.all.mu.Unlock()
	f.reset = true
}

func (f *flow) noteProbes() {
	f.all.mu.Lock()
	defer f.all.mu.Unlock()
	f.probed = true
}

// take counts bytes that were read from a socket in the hub.
func (f *flow) take(bytes int) {
	f.all.mu.Lock()
	defer f.all.mu.Unlock()
	f.taken += uint64(bytes)
	f.all.oweLocked(f, !f.closed)
}

func (f *flow) settle() {
	f.all.mu.Lock()
	defer f.all.mu.Unlock()
	f.all.settleLocked(f)
}

// finish says how many bytes the container sent in all. Their end need not arrive: the kernel sees to it, also if this
// process dies, and an idle connection to a peer that has vanished has lost nothing.
func (s *flows) finish(f *flow, sent int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f.whole, f.taken = true, uint64(sent)
	s.settleLocked(f)
}

// breakOff is finish for bytes that a reset must follow.
func (s *flows) breakOff(f *flow, sent int64) {
	s.mu.Lock()
	f.broken, f.reset = true, true
	s.mu.Unlock()
	s.finish(f, sent)
}

// remove is for a connection on which nothing more can be delivered.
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
	s.tally -= f.id.tally(f.arrived)
	s.oweLocked(f, false)
}

func (s *flows) settleLocked(f *flow) {
	reset := false
	if !f.closed && f.arrived < f.taken {
		if info, err := egress.Info(f.outer); err == nil {
			if arrived := info.Bytes_acked - f.opening; arrived > f.arrived {
				s.tally += f.id.tally(arrived) - f.id.tally(f.arrived)
				f.arrived, f.still, s.moved = arrived, 0, true
			}
			reset = f.arrived < f.taken && info.State == unix.BPF_TCP_CLOSE && (!f.whole || f.explainLossLocked())
		}
	}
	switch owing := f.arrived < f.taken && !reset; {
	case f.closed:
	case f.whole && !owing:
		if !f.broken {
			_ = f.outer.SetLinger(-1) // From now on a close is no reset.
		}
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
		f.look = time.AfterFunc(f.pause, f.lookAgain)
	}
	s.publishLocked()
}

func (f *flow) lookAgain() {
	f.all.mu.Lock()
	defer f.all.mu.Unlock()
	if f.reset = f.reset || f.wasReset != nil && f.wasReset(); f.reset {
		f.still += f.pause
	}
	f.look, f.pause = nil, min(2*f.pause, lastLook)
	f.all.settleLocked(f)
	if f.still > lastPatience || f.still > lastPackets && f.abandoned() {
		_ = f.outer.SetWriteDeadline(time.Now())
		f.all.removeLocked(f)
	}
}

// abandoned reports whether the container must have meant its reset. A plain close sends one too, if anything is unread.
func (f *flow) abandoned() bool {
	info, err := egress.Info(f.outer)
	return err == nil && info.Bytes_received == 0 && !f.probed
}

func (s *flows) publishLocked() {
	now := quiet
	if s.owing > 0 {
		now = owing
	} else if s.open > 0 {
		now = connected
	}
	if s.tallies && now == connected && s.tally != s.written {
		s.written = s.tally
		s.report.setTally(s.tally)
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

func (s *flows) everOpened() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.byID != nil
}

package tlslisten

import (
	"container/list"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"sublet.example/sublet/internal/base/netpoll"
)

const (
	// maxStrangers bounds the sockets that have shown no certificate yet, since a handshake holds some memory.
	maxStrangers = 16384
	// stallAfter is how long a stranger may keep a full port waiting.
	stallAfter = time.Second
	// candidates is how many of the oldest strangers are looked at to make room.
	candidates = 32
)

// sockets is all that a port has accepted. At its bound a newcomer displaces a stranger that has stalled, or one
// whose address holds more strangers than the newcomer's. If none does, the newcomer is refused: in an honest storm
// the handshakes that have begun must finish.
type sockets struct {
	limit int

	mu        sync.Mutex
	open      map[*socket]struct{}
	strangers list.List          // Of *socket, oldest first.
	byAddress map[netip.Addr]int // Counts strangers.
	closed    bool
}

func newSockets(limit int) *sockets {
	return &sockets{limit: limit, open: map[*socket]struct{}{}, byAddress: map[netip.Addr]int{}}
}

// socket leaves its set when it is closed.
type socket struct {
	net.Conn
	set     *sockets
	from    netip.Addr
	began   time.Time
	known   atomic.Bool
	reading atomic.Bool // It is a stranger, and the server is waiting for it.

	// set.mu guards these.
	stranger *list.Element
	unwatch  func()
}

func (s *socket) Read(p []byte) (int, error) {
	if !s.known.Load() {
		s.reading.Store(true)
		defer s.reading.Store(false)
	}
	return s.Conn.Read(p)
}

// Notify implements [netpoll.Notifier].
func (s *socket) Notify(f func()) bool { return netpoll.Notify(s.Conn, f) }

// HungUp implements [netpoll.Prober].
func (s *socket) HungUp() bool { return netpoll.HungUp(s.Conn) }

func (s *socket) Close() error {
	s.set.mu.Lock()
	s.set.removeLocked(s)
	s.set.mu.Unlock()
	return s.Conn.Close()
}

// addressOf takes an IPv6 network for one address, since one machine may have all of it.
func addressOf(c net.Conn) netip.Addr {
	both, _ := netip.ParseAddrPort(c.RemoteAddr().String()) // Whatever is not TCP counts as one address.
	address := both.Addr().Unmap()
	if network, err := address.Prefix(64); err == nil {
		return network.Addr()
	}
	return address
}

// add takes over raw. If there is no room it closes raw, and returns nil.
func (set *sockets) add(raw net.Conn) *socket {
	s := &socket{Conn: raw, set: set, from: addressOf(raw), began: time.Now()}
	set.mu.Lock()
	defer set.mu.Unlock()
	full := len(set.open) >= set.limit || set.strangers.Len() >= maxStrangers
	if set.closed || full && !set.displaceLocked(s) {
		_ = raw.Close()
		return nil
	}
	set.open[s], s.stranger = struct{}{}, set.strangers.PushBack(s)
	set.byAddress[s.from]++
	return s
}

func (set *sockets) displaceLocked(newcomer *socket) bool {
	for e, n := set.strangers.Front(), 0; e != nil && n < candidates; e, n = e.Next(), n+1 {
		s := e.Value.(*socket)
		stalled := s.reading.Load() && newcomer.began.Sub(s.began) >= stallAfter
		if stalled || set.byAddress[s.from] > set.byAddress[newcomer.from]+1 {
			set.removeLocked(s)
			_ = s.Conn.Close()
			return true
		}
	}
	return false
}

// identify notes that s has shown a good certificate. It reports false if s is closed.
func (set *sockets) identify(s *socket, unwatch func()) bool {
	set.mu.Lock()
	defer set.mu.Unlock()
	if _, open := set.open[s]; !open {
		return false
	}
	set.meetLocked(s)
	s.unwatch = unwatch
	s.known.Store(true)
	return true
}

func (set *sockets) meetLocked(s *socket) {
	if s.stranger == nil {
		return
	}
	set.strangers.Remove(s.stranger)
	s.stranger = nil
	if set.byAddress[s.from]--; set.byAddress[s.from] == 0 {
		delete(set.byAddress, s.from)
	}
}

func (set *sockets) removeLocked(s *socket) {
	delete(set.open, s)
	set.meetLocked(s)
	if s.unwatch != nil {
		s.unwatch()
		s.unwatch = nil
	}
}

// close closes every socket, and each that is added later.
func (set *sockets) close() {
	set.mu.Lock()
	set.closed = true
	all := slices.Collect(maps.Keys(set.open))
	set.mu.Unlock()
	for _, s := range all {
		_ = s.Close()
	}
}

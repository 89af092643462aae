package fleet

import (
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"sublet.example/sublet/mono"
)

// arrivals knows a time by which everything that a node has read had reached its machine. That is the kernel's word,
// so it holds however long a busy machine kept the agent from reading.
type arrivals struct{ latest atomic.Int64 } // A mono.Time.

// unreadAt returns how long, at the least, whatever the node has read had been waiting by now.
func (a *arrivals) unreadAt(now mono.Time) time.Duration {
	if latest := mono.Time(a.latest.Load()); latest != 0 {
		return max(0, now.Sub(latest))
	}
	return 0
}

func (a *arrivals) note(at mono.Time) {
	for old := a.latest.Load(); int64(at) > old && !a.latest.CompareAndSwap(old, int64(at)); {
		old = a.latest.Load()
	}
}

// receipt says that a socket's first so many bytes had all come by a time.
type receipt struct {
	bytes uint64
	by    mono.Time
}

// watched is a connection whose reads are noted. The kernel dates only its newest data, and an agent that wakes late
// often writes before it reads. So a write first dates what is waiting, which is then read apart from the reply.
type watched struct {
	net.Conn
	socket   net.Conn // Beneath Conn.
	arrivals *arrivals

	rest    []byte // Read from Conn, and not yet given.
	mu      sync.Mutex
	given   uint64
	waiting receipt // Of no use once given has reached it.
}

func (w *watched) Write(p []byte) (int, error) {
	w.mu.Lock()
	w.date()
	w.mu.Unlock()
	return w.Conn.Write(p)
}

func (w *watched) date() {
	if w.waiting.bytes <= w.given {
		bytes, quiet := received(w.socket) // Before the clock is read, so that a stall between the two shortens the wait.
		w.waiting = receipt{bytes, mono.Now().Add(-quiet)}
	}
}

func (w *watched) Read(p []byte) (n int, err error) {
	if n = copy(p, w.rest); n == 0 {
		if n, err = w.Conn.Read(p); n == 0 {
			return 0, err
		}
	}
	w.rest = w.rest[min(n, len(w.rest)):]
	w.mu.Lock()
	defer w.mu.Unlock()
	w.date()
	if dated := int(w.waiting.bytes - w.given); 0 < dated && dated < n {
		w.rest, n, err = slices.Concat(p[dated:n], w.rest), dated, nil
	}
	w.given += uint64(n)
	w.arrivals.note(w.waiting.by)
	return n, err
}

package fleet

import (
	"net"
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

// watched is a connection whose reads are noted.
type watched struct {
	net.Conn
	socket   net.Conn // Beneath Conn.
	arrivals *arrivals
}

func (w *watched) Read(p []byte) (int, error) {
	n, err := w.Conn.Read(p)
	if n > 0 {
		quiet := quietFor(w.socket) // Before the clock is read, so that a stall between the two shortens the wait.
		w.arrivals.note(mono.Now().Add(-quiet))
	}
	return n, err
}

//go:build linux

package egress

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"sublet.example/sublet/mono"
)

const (
	// burstOf is how much unused time may be made up for. A timer is often a millisecond late.
	burstOf = 2 * time.Millisecond
	// leastPiece is the least that a writer is let send at once, if it has so much, and what is sent between two probes.
	leastPiece = 4 << 10
)

// Pacer paces the connections of one process. Its zero value is ready, and any goroutine may use it.
type Pacer struct {
	mu      sync.Mutex
	paths   map[netip.Addr]*path
	uplink  Uplink
	sending atomic.Int32 // The paths whose pace holds a writer back.
}

// path is the way to one destination.
type path struct {
	pacer *Pacer
	users int // The Pacer's lock guards it.

	turn     chan struct{} // Writers take turns, so that a new rate holds at once, however many wait.
	limiter  *rate.Limiter
	unprobed atomic.Int64 // Bytes since the last probe began.
	heldBack atomic.Bool  // A writer has waited for the limiter since the last probe.

	probing  sync.Mutex // It is held for a whole probe, and guards the rest.
	governor Governor
	queues   uint64 // How many probes have met one.
}

// Writer writes to a connection at the pace of its destination.
type Writer struct {
	ctx  context.Context
	conn *net.TCPConn
	path *path

	mu    sync.Mutex // It is held for each write to conn, and not while one waits for its turn.
	left  int        // Bytes of the Send that is under way.
	write WriteFunc

	opening              uint64
	sent, resent, queues uint64 // As of its last probe.
}

// Pace returns a writer whose waits end with ctx, which must end when the connection does. Nothing has been written to that yet.
func (p *Pacer) Pace(ctx context.Context, conn *net.TCPConn) *Writer {
	to := conn.RemoteAddr().(*net.TCPAddr).AddrPort().Addr()
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.paths == nil {
		p.paths = map[netip.Addr]*path{}
	}
	way := p.paths[to]
	if way == nil {
		const firstBurst = 16 << 10 // About TCP's own.
		way = &path{pacer: p, turn: make(chan struct{}, 1), governor: p.uplink.NewGovernor(), limiter: rate.NewLimiter(rate.Limit(firstRate), firstBurst)}
		p.paths[to] = way
	}
	way.users++
	context.AfterFunc(ctx, func() { time.AfterFunc(Remembered, func() { p.leave(to) }) })
	return &Writer{ctx: ctx, conn: conn, path: way, opening: Opening(conn)}
}

func (p *Pacer) leave(to netip.Addr) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.paths[to].users--
	if p.paths[to].users == 0 {
		delete(p.paths, to)
	}
}

func (w *Writer) Write(b []byte) (int, error) {
	return w.Send(len(b), func(bytes int) (int, error) {
		n, err := w.conn.Write(b[:bytes])
		b = b[n:]
		return n, err
	})
}

// WriteFunc writes the next so many bytes to a connection. It writes fewer only with an error.
type WriteFunc func(bytes int) (int, error)

// Send is Write for bytes that are not in this process's memory.
func (w *Writer) Send(bytes int, write WriteFunc) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.left, w.write = bytes, write
	defer func() { w.left, w.write = 0, nil }()
	for w.left > 0 {
		most := w.left
		w.mu.Unlock()
		piece, err := w.path.await(w.ctx, most)
		w.mu.Lock()
		if err == nil {
			err = w.sendLocked(piece)
		}
		if err != nil {
			return bytes - w.left, err
		}
		if w.path.unprobed.Add(int64(piece)) >= leastPiece && w.path.probing.TryLock() {
			go w.probe()
		}
	}
	return bytes, nil
}

func (w *Writer) sendLocked(most int) error {
	n, err := w.write(min(most, w.left))
	w.left -= n
	return err
}

// await returns how many of so many bytes may now be written.
func (p *path) await(ctx context.Context, most int) (piece int, _ error) {
	select {
	case p.turn <- struct{}{}:
		defer func() { <-p.turn }()
	case <-ctx.Done():
		return 0, ctx.Err()
	}
	now, burst := time.Now(), int(float64(p.limiter.Limit())*burstOf.Seconds())
	piece = min(most, max(burst/2, leastPiece))
	p.limiter.SetBurstAt(now, piece+burst)
	wait := p.limiter.ReserveN(now, piece).DelayFrom(now)
	if wait == 0 {
		return piece, nil
	}
	p.heldBack.Store(true)
	p.pacer.sending.Add(1)
	defer p.pacer.sending.Add(-1)
	return piece, mono.Sleep(ctx, wait)
}

// Info returns the kernel's figures of a connection.
func Info(conn *net.TCPConn) (info *unix.TCPInfo, err error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return nil, err
	}
	if closed := raw.Control(func(fd uintptr) { info, err = unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO) }); closed != nil {
		return nil, closed
	}
	return info, err
}

// Opening returns what the kernel counts as acknowledged on a connection that has sent nothing: 1 if it was dialled, and 0 if it was accepted.
func Opening(conn *net.TCPConn) uint64 {
	info, err := Info(conn)
	if err != nil {
		return 0 // It is closed, and will send nothing.
	}
	return info.Bytes_acked
}

package tlslisten

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"sublet.example/sublet/internal/base/netpoll"
	"sublet.example/sublet/internal/base/timeslice"
	"sublet.example/sublet/internal/link"
)

// maxHandshakeWait is how long a new handshake may queue outside a [Line]. By then its client has dialled another server.
const maxHandshakeWait = 5 * time.Second

// gate runs TLS handshakes so that a storm of them can't delay the links that are up.
//
// It caps the handshakes that are computing, not those that are open. A cap on open ones would be filled by a slow
// network, or by clients that connect and say nothing. Handshakes that have begun go before those that have not, so
// under overload some finish, instead of all timing out half done.
type gate struct {
	config       *tls.Config
	line, others *Line // Each takes one place in the queue for turns.
	turns        *semaphore.Weighted
}

func newGate(config *tls.Config, line *Line) *gate {
	g := &gate{
		config: config.Clone(), line: line, others: NewLine(LineOptions{Longest: maxHandshakeWait}),
		turns: semaphore.NewWeighted(int64(max(1, runtime.GOMAXPROCS(0)-1))),
	}
	g.config.GetConfigForClient = g.begin
	return g
}

// yields reports whether handshakes are bulk work, as on a port that expects thousands. Those of the ledger's members must not wait.
func (g *gate) yields() bool { return g.line != nil }

// handshake secures raw.
func (g *gate) handshake(ctx context.Context, raw net.Conn) (*tls.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, link.Handshake)
	defer cancel()
	paced := &pacedConn{Input: Input{Conn: raw}, turn: &turn{gate: g, ctx: ctx}}
	conn := tls.Server(paced, g.config)
	err := conn.HandshakeContext(ctx)
	paced.turn.yield()
	paced.turn = nil
	if err != nil {
		return nil, err
	}
	return conn, nil
}

// begin is called once the client's hello is read, and before anything is computed.
func (g *gate) begin(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	c, line := hello.Conn.(*pacedConn), g.others
	if g.line != nil && slices.Contains(hello.SupportedProtos, g.line.options.Protocol) {
		line = g.line
	}
	notify := func(why error) {
		if line.options.Notice == nil {
			return
		}
		if notice := line.options.Notice(hello, why); notice != nil {
			_, _ = c.Conn.Write(notice) // If that fails, so does the handshake.
		}
	}
	notify(nil)
	err := line.Pass(c.turn.ctx, hello.SupportedProtos, func() bool { return netpoll.HungUp(c.Conn) }, c.turn.take)
	switch o := &line.options; {
	case err != nil && o.Notice != nil:
		notify(err)
		return nil, fmt.Errorf("%w: %w", ErrDeferred, err)
	case err != nil:
		return nil, ErrCrowded
	case o.TLS != nil:
		return o.TLS(), nil
	}
	return nil, nil //nolint:nilnil // That keeps the port's config.
}

// pacedConn makes a handshake that has begun wait for a turn after each read, and give it up before the next.
type pacedConn struct {
	Input
	turn *turn // Nil once the handshake is over.
}

func (c *pacedConn) Read(p []byte) (int, error) {
	if c.turn == nil || c.turn.takenAt.IsZero() {
		return c.Input.Read(p)
	}
	c.turn.yield()
	n, err := c.Input.Read(p)
	if err != nil {
		return n, err
	}
	if err := c.turn.take(); err != nil {
		return 0, err
	}
	return n, nil
}

// Write comes at the end of a step of the handshake, and may block.
func (c *pacedConn) Write(p []byte) (int, error) {
	if c.turn != nil {
		c.turn.yield()
	}
	return c.Conn.Write(p)
}

// turn is one handshake's claim on the gate.
type turn struct {
	gate    *gate
	ctx     context.Context //nolint:containedctx // net.Conn's methods take none.
	takenAt time.Time       // Zero until the first.
	held    bool
}

func (t *turn) take() error {
	if t.gate.turns.Acquire(t.ctx, 1) != nil {
		return ErrCrowded
	}
	if t.gate.yields() {
		timeslice.Yield() // A goroutine that is handed a semaphore would run ahead of all that are ready.
	}
	t.takenAt, t.held = time.Now(), true
	return nil
}

func (t *turn) yield() {
	if t.held {
		if t.held = false; t.gate.yields() {
			timeslice.Rest(t.takenAt)
		}
		t.gate.turns.Release(1)
	}
}

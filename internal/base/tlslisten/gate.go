package tlslisten

import (
	"context"
	"crypto/tls"
	"net"
	"runtime"
	"time"

	"golang.org/x/sync/semaphore"

	"sublet.example/sublet/internal/link"
)

// maxHandshakeWait is how long a new handshake may queue. By then its client has dialled another broker.
const maxHandshakeWait = 5 * time.Second

// gate runs TLS handshakes so that a storm of them can't delay the links that are up.
//
// It caps the handshakes that are computing, not those that are open. A cap on open ones would be filled by a slow
// network, or by clients that connect and say nothing. Handshakes that have begun go before those that have not, so
// under overload some finish, instead of all timing out half done.
type gate struct {
	config   *tls.Config
	newcomer *semaphore.Weighted // Held while waiting for a first turn, so that newcomers take one place in the queue.
	turns    *semaphore.Weighted
}

func newGate(config *tls.Config) *gate {
	return &gate{
		config:   config,
		newcomer: semaphore.NewWeighted(1),
		turns:    semaphore.NewWeighted(int64(max(1, runtime.GOMAXPROCS(0)-1))),
	}
}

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

// pacedConn makes a handshake wait for a turn after each read, and give it up before the next.
type pacedConn struct {
	Input
	turn *turn // Nil once the handshake is over.
}

func (c *pacedConn) Read(p []byte) (int, error) {
	if c.turn == nil {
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
	gate        *gate
	ctx         context.Context //nolint:containedctx // net.Conn's methods take none.
	begun, held bool
}

func (t *turn) take() error {
	ctx := t.ctx
	if !t.begun {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, maxHandshakeWait)
		defer cancel()
		if t.gate.newcomer.Acquire(ctx, 1) != nil {
			return ErrCrowded
		}
		defer t.gate.newcomer.Release(1)
	}
	if t.gate.turns.Acquire(ctx, 1) != nil {
		return ErrCrowded
	}
	t.begun, t.held = true, true
	return nil
}

func (t *turn) yield() {
	if t.held {
		t.held = false
		t.gate.turns.Release(1)
	}
}

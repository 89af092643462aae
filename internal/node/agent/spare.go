package agent

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/link/wire"
)

// A spare is dialled from one to three times this long after a link is made, which keeps it out of the storm that
// follows a failover. Each one that fails or is closed doubles the wait, up to lastSpareWait.
const (
	firstSpareWait = 10 * time.Second
	lastSpareWait  = 80 * time.Second
)

// spare keeps an idle connection to a second broker. When a broker dies, handshakes are most of what its thousands
// of agents wait for, and with a spare they need none. When one falls silent or is revoked, the second
// says so. The agent dials if it has none.
type spare struct {
	stop    context.CancelFunc
	brokers atomic.Pointer[[]string]  // Those to try from now on.
	held    atomic.Pointer[wire.Conn] // Nil while it has no connection.
	kept    chan dialled              // Gets one value, once it is stopped.
}

// standIn is how a spare is dialled, and for which link.
type standIn struct {
	dial    func(context.Context, string) (net.Conn, error)
	asks    link.Spare
	warned  func(link.Warning)
	revoked RevokedList
}

// keep tries the brokers in turn. Wait is the first wait.
func (in standIn) keep(brokers []string, wait time.Duration) *spare {
	ctx, stop := context.WithCancel(context.Background())
	s := &spare{stop: stop, kept: make(chan dialled, 1)}
	s.brokers.Store(&brokers)
	go func() {
		var d dialled
		for turn := 0; ctx.Err() == nil; {
			select {
			case <-ctx.Done():
			case <-time.After(wait + rand.N(2*wait)):
				if brokers := *s.brokers.Load(); len(brokers) > 0 {
					d = dialled{broker: brokers[turn%len(brokers)], spare: true}
					d.conn = in.hold(ctx, d.broker, &s.held)
					turn, wait = turn+1, min(2*wait, lastSpareWait)
				}
			}
		}
		s.kept <- d
	}()
	return s
}

// hold returns a connection that is still open when ctx ends, or nil as soon as it fails.
func (in standIn) hold(ctx context.Context, broker string, held *atomic.Pointer[wire.Conn]) net.Conn {
	limited, cancel := context.WithTimeout(ctx, link.Handshake)
	conn, err := in.dial(limited, broker)
	if cancel(); err != nil {
		return nil
	}
	framed := wire.NewConn(conn)
	in.asks.RevokedVersion = in.revoked.SecondVersion()
	framed.Send(wire.Message{Spare: &in.asks})
	held.Store(framed)
	defer held.Store(nil)
	interrupted := make(chan struct{})
	defer context.AfterFunc(ctx, func() {
		_ = conn.SetReadDeadline(time.Unix(1, 0))
		close(interrupted)
	})()
	// The connection can become a link only if the deadline falls between two messages.
	for err = framed.Peek(); err == nil && in.receive(framed); {
		err = framed.Peek()
	}
	if errors.Is(err, os.ErrDeadlineExceeded) && ctx.Err() != nil {
		if <-interrupted; conn.SetReadDeadline(time.Time{}) == nil {
			return conn
		}
	}
	framed.Close()
	return nil
}

// receive handles one message, and reports whether the connection is still a spare.
func (in standIn) receive(framed *wire.Conn) bool {
	m, _ := framed.Receive() // After an error it is empty.
	switch {
	case m.Warning != nil:
		in.warned(*m.Warning)
	case m.Revoked != nil:
		in.revoked.SetSecond(strings.Fields(m.Revoked.Serials))
	default:
		return false
	}
	return true
}

// knock asks the spare's broker for an invitation, and reports whether there is one to ask.
func (s *spare) knock() bool {
	if s == nil {
		return false
	}
	conn := s.held.Load()
	if conn != nil {
		conn.Send(wire.Message{Spare: &link.Spare{Knock: true}})
	}
	return conn != nil
}

// take ends the keeping, and returns the connection if there is one. A nil spare has none.
func (s *spare) take() dialled {
	if s == nil {
		return dialled{}
	}
	s.stop()
	return <-s.kept
}

package server

import (
	"crypto/tls"
	"fmt"
	"time"

	"sublet.example/sublet/internal/broker"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/wire"
	"sublet.example/sublet/mono"
)

// agent is one link as the core's broker.Conn. The server's lock guards its fields.
type agent struct {
	conn     *wire.Conn
	rejected string
	movedAt  mono.Time // When it was last asked to move.
}

func (a *agent) Welcome(w link.Welcome) {
	a.rejected = w.Rejected
	a.conn.Send(wire.Message{Welcome: &w})
}

func (a *agent) Order(o *link.Order) { a.conn.Send(wire.Message{Order: o}) }

func (a *agent) Hangup() {
	if a.rejected != "" {
		a.conn.CloseAfterSend() // One small message always fits the socket's buffer.
	} else {
		a.conn.Close()
	}
}

// serveLink is a link's one goroutine. It gives each report to the core before it reads the next, so a busy broker
// pushes back on its agents, and holds no queue of its own.
func (s *server) serveLink(secured *tls.Conn) {
	a := &agent{conn: wire.NewConn(secured)}
	node, l := s.greet(secured, a)
	if l == nil {
		a.Hangup()
		return
	}
	s.spares.countLink(1)
	defer s.spares.countLink(-1)
	for {
		m, err := a.conn.Receive()
		switch {
		case err != nil:
			s.closeLink(node, a, l, err)
			return
		case m.Report != nil:
			a.conn.Reply(func() { s.report(l, m.Report) })
		case m.LogChunk != nil:
			s.logReads.deliver(a, m.LogChunk)
		}
	}
}

// greet reads the Hello, and gives the link to the core if its certificate is that node's.
func (s *server) greet(secured *tls.Conn, a *agent) (node string, l *broker.Link) {
	who, err := pki.Peer(new(secured.ConnectionState()))
	if err != nil || who.Role != pki.Node {
		a.Welcome(link.Welcome{Rejected: fmt.Sprintf("a link needs a node's certificate, and this is %v", who)})
		return "", nil
	}
	_ = secured.SetReadDeadline(time.Now().Add(link.Handshake))
	m, err := a.conn.Receive()
	_ = secured.SetReadDeadline(time.Time{}) // From here on the core watches for silence.
	if m.Spare && s.spares.add(who.Name, a.conn) {
		m, err = a.conn.Receive()
		s.spares.remove(who.Name, a.conn)
	}
	switch {
	case err != nil || m.Hello == nil:
	case m.Hello.Node != who.Name:
		s.warn("link refused", "certificate", who.Name, "claims", m.Hello.Node)
		a.Welcome(link.Welcome{Rejected: fmt.Sprintf("the certificate is for node %s, not %s", who.Name, m.Hello.Node)})
	case s.leaving.Load():
		a.Welcome(link.Welcome{Rejected: errLeaving.Error()})
	default:
		s.with(func(now mono.Time) { l = s.core.Hello(now, a, *m.Hello) })
	}
	return who.Name, l
}

func (s *server) report(l *broker.Link, r *link.Report) {
	s.with(func(now mono.Time) {
		s.core.Report(now, l, r)
		for _, e := range r.Ends {
			s.ends[e.End.Reason.String()]++
		}
	})
}

func (s *server) closeLink(node string, a *agent, l *broker.Link, cause error) {
	var rejected string
	s.with(func(now mono.Time) {
		s.core.Closed(now, l)
		rejected = a.rejected
	})
	a.conn.Close()
	if rejected != "" {
		s.warn("link refused", "node", node, "cause", rejected)
	} else {
		s.log.Debug("link closed", "node", node, "cause", cause)
	}
}

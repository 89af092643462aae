package server

import (
	"crypto/tls"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/inflight"
	"sublet.example/sublet/internal/base/tlslisten"
	"sublet.example/sublet/internal/broker"
	"sublet.example/sublet/internal/ledger"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/link/wire"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/mono"
)

const (
	// A broker that is starting keeps agents waiting for holdFor, since turning them away would only bring more dials.
	holdFor = 3 * time.Second
	// startingFor is when a broker that has not reached the ledger stops expecting to, and lets agents look elsewhere at once.
	startingFor = 15 * time.Second
	// mostReports bounds those of one link that share an Order.
	mostReports = 16
)

// agent is one link as the core's broker.Conn. The server's lock guards its fields.
type agent struct {
	conn     *wire.Conn
	closed   chan struct{} // Once nothing more will be read from it.
	rejected string
	movedAt  mono.Time // When it was last asked to move.

	inputUnanswered atomic.Int64 // In bytes. It needs no lock.

	output atomic.Pointer[inflight.Window] // Nil until there is a large read.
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

// visitor is an agent's connection as its reader sees it: first a stranger, perhaps a spare, and then a link.
type visitor struct {
	agent
	secured *tls.Conn
	node    string          // Empty until its certificate is admitted.
	pools   []string        // As in link.Hello.
	stray   bool            // Its node is in another zone.
	spare   bool            // It is among the spares.
	link    *broker.Link    // Nil until its Hello.
	store   *link.StoreSeen // The last that it was sent.
	revoked string          // The version of the list that it has.
	zones   *link.Zones     // The last that it was sent.
	reports []*link.Report  // Read, and not yet given to the core.

	knocking atomic.Bool // It is in line for an invitation.
}

// serveLink gives reports to the core before it reads on, so a busy broker pushes back on its agents, and
// holds no queue of its own. A link has a goroutine only while it has something to read.
func (s *server) serveLink(secured *tls.Conn) {
	v := &visitor{agent: agent{conn: wire.NewBrokerConn(secured), closed: make(chan struct{})}, secured: secured}
	input := tlslisten.InputOf(secured)
	var serve func()
	serve = func() {
		for s.receive(v) {
			more := input.Buffered(v.conn.Peek)
			if !more || !v.conn.Whole() {
				s.answerReports(v)
			}
			if !more {
				input.WhenReadable(serve)
				return
			}
		}
	}
	if s.admit(v) {
		serve()
	}
}

func (s *server) admit(v *visitor) bool {
	who, err := admitNode(v.secured)
	if err != nil {
		return v.refuse(err.Error())
	}
	v.node, v.pools = who.Name, poolsOf(who)
	_ = v.secured.SetReadDeadline(time.Now().Add(link.Handshake))
	return true
}

// poolsOf returns the pools that a node's certificate names, or nil for any.
func poolsOf(node pki.Identity) []string {
	switch {
	case len(node.Pools) == 0:
		return []string{}
	case slices.Contains(node.Pools, pki.AnyPool):
		return nil
	}
	return node.Pools
}

func (v *visitor) refuse(why string) (open bool) {
	v.Welcome(link.Welcome{Rejected: why})
	v.Hangup()
	return false
}

// receive handles one message, and reports whether the connection is still open.
func (s *server) receive(v *visitor) (open bool) {
	m, err := v.conn.Receive()
	switch {
	case v.link == nil:
		return s.greet(v, m)
	case err != nil:
		s.answerReports(v)
		s.closeLink(v, err)
		return false
	case m.Report != nil:
		s.report(v, m.Report)
	case m.UsageReply != nil:
		s.liveUsage.deliver(&v.agent, m.UsageReply.Tag, m.UsageReply)
	case m.LogChunk != nil:
		s.logChunks.deliver(&v.agent, m.LogChunk.Tag, m.LogChunk)
	case m.ExecReply != nil:
		s.execReplies.deliver(&v.agent, m.ExecReply.GetTag(), m.ExecReply)
	case m.InputAck != nil:
		s.inputAcks.deliver(&v.agent, m.InputAck.Tag, m.InputAck)
	}
	return true
}

// greet takes what comes before a link, which is no message if the read failed. It gives the link to the core if its
// certificate is that node's.
func (s *server) greet(v *visitor, m wire.Message) (open bool) {
	_ = v.secured.SetReadDeadline(time.Time{}) // From here on the core watches for silence.
	if v.spare && m.Spare != nil && m.Spare.Knock {
		if !v.knocking.Swap(true) {
			go s.invite(v)
		}
		return true
	}
	if v.spare {
		s.spares.remove(v.node, v.conn)
	} else if v.spare = m.Spare != nil && s.spares.add(v.node, spare{v.conn, ledger.BrokerID(m.Spare.Of), m.Spare.RevokedVersion}); v.spare {
		s.log.Debug("spare kept", "node", v.node)
		return true
	}
	switch {
	case m.Hello == nil:
		v.Hangup()
		return false
	case m.Hello.Node != v.node:
		s.warn("link refused", "certificate", v.node, "claims", m.Hello.Node)
		return v.refuse(fmt.Sprintf("the certificate is for node %s, not %s", v.node, m.Hello.Node))
	case s.leaving.Load():
		return v.refuse(errLeaving.Error())
	}
	m.Hello.Pools, v.revoked = v.pools, m.Hello.RevokedVersion
	s.tellOfStore(v)
	s.with(func(now mono.Time) { v.link = s.core.Hello(now, &v.agent, *m.Hello) })
	s.spares.countLink(1)
	if zone := m.Hello.Labels[grant.ZoneLabel]; zone != "" && zone != s.opts.Zone {
		v.stray = true
		s.strays.Add(1)
	}
	return true
}

// admitNode returns who is at the other end. Nothing may read the connection's certificates afterwards.
func admitNode(secured *tls.Conn) (pki.Identity, error) {
	state := secured.ConnectionState()
	// The connection shares this slice, and a parsed certificate is a third of what a link would hold.
	defer clear(state.PeerCertificates)
	who, err := pki.Peer(&state)
	if err != nil || who.Role != pki.Node {
		return who, fmt.Errorf("a link needs a node's certificate, and this is %v", who)
	}
	return who, nil
}

// report holds a report back while more input has arrived behind it, so that a broker that is behind answers several with one Order.
func (s *server) report(v *visitor, r *link.Report) {
	if v.reports = append(v.reports, r); len(v.reports) == mostReports {
		s.answerReports(v)
	}
}

func (s *server) answerReports(v *visitor) {
	if len(v.reports) == 0 {
		return
	}
	s.tellOfStore(v)
	s.tellZones(v)
	v.revoked = s.telling.Load().to(v.conn, v.revoked)
	v.conn.Reply(func() {
		s.with(func(now mono.Time) {
			for _, r := range v.reports {
				s.core.Report(now, v.link, r)
				for _, e := range r.Ends {
					s.ends[e.End.Reason.String()]++
				}
			}
		})
	})
	clear(v.reports)
	v.reports = v.reports[:0]
}

func (s *server) closeLink(v *visitor, cause error) {
	defer close(v.closed) // After the core knows, so that a call that is repeated does not come here again.
	s.spares.countLink(-1)
	if v.stray {
		s.strays.Add(-1)
	}
	var rejected string
	s.with(func(now mono.Time) {
		s.core.Closed(now, v.link)
		rejected = v.rejected
	})
	v.conn.Close()
	if rejected != "" {
		s.warn("link refused", "node", v.node, "from", v.secured.RemoteAddr(), "cause", rejected)
	} else {
		s.log.Debug("link closed", "node", v.node, "cause", cause)
	}
}

package server

import (
	"context"
	"slices"
	"time"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/broker"
	"sublet.example/sublet/internal/ledger"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/link/wire"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/v1"
)

const (
	// A crowded broker moves 100 agents a second, so that the handshakes and new versions go unnoticed.
	balanceEvery = time.Second
	balanceMoves = 100
	// One that is shutting down moves 2,000 a second.
	leaveEvery = 100 * time.Millisecond
	leaveMoves = 200
	// One that is overloaded moves some to those that are not. It asks seldom, since most often all are.
	reliefEvery = 3 * time.Second
	reliefMoves = 500
	// signOffWithin keeps a broker that can't reach the ledger from waiting out its whole grace.
	signOffWithin = 2 * time.Second
	// settleFor is how long a broker must have been ready before it is given links that are well where they are.
	settleFor = 5 * time.Second
)

// keepBalance evens out the links, after a broker has joined or come back, and relieves one that is overloaded.
func (s *server) keepBalance(ctx context.Context) error {
	ticker := time.NewTicker(balanceEvery)
	defer ticker.Stop()
	var fleet fleetSize
	for ; ctx.Err() == nil; _, _ = await(ctx, ticker.C) {
		if s.overloaded() {
			s.moveLinks(ctx, reliefMoves, true)
			_ = mono.Sleep(ctx, reliefEvery-balanceEvery) // The loop looks at ctx.
			continue
		}
		status := s.status()
		all := apipb.Each(status.Peers, func(p ledger.Peer) int { return p.Links })
		if len(all) < 2 {
			continue
		}
		if mean := fleet.mean(mono.Now(), all); s.ready() == nil && crowded(status.Links, all) {
			s.moveLinks(ctx, min(balanceMoves, s.staying()-mean), false)
		}
		if s.opts.Zone != "" && s.ready() == nil {
			s.followZones(ctx)
		}
	}
	return nil
}

// staying counts the links whose agents are not about to move.
func (s *server) staying() (n int) {
	s.with(func(now mono.Time) {
		for node := range s.core.Nodes() {
			if a, ok := node.Conn.(*agent); ok && !a.askedLately(now) {
				n++
			}
		}
	})
	return n
}

func (a *agent) askedLately(now mono.Time) bool {
	return a.movedAt != 0 && now.Sub(a.movedAt) < link.Handshake
}

// leave moves the agents away while this broker still serves them, so that none is without a link for long.
// It returns early if no other broker has room.
func (s *server) leave(ctx context.Context) {
	s.leaving.Store(true)
	ctx, cancel := context.WithTimeout(ctx, s.opts.Grace)
	defer cancel()
	s.log.Info("broker shutting down", "links", s.status().Links)
	for ctx.Err() == nil && s.moveLinks(ctx, leaveMoves, true) {
		_, _ = await(ctx, time.After(leaveEvery))
	}
	s.signOff(ctx)
}

// signOff takes this broker off the ledger's list, and goes on answering until the others have heard of that.
func (s *server) signOff(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, signOffWithin)
	defer cancel()
	for left := false; !left && ctx.Err() == nil; _, _ = await(ctx, time.After(broker.TickEvery)) {
		s.with(func(mono.Time) {
			s.core.Leave()
			left = s.core.Left()
		})
	}
}

// moveLinks asks up to budget agents to move: those beyond its share, or any if all may go. It reports whether there was
// anything to move, and anywhere for it to go.
func (s *server) moveLinks(ctx context.Context, budget int, all bool) bool {
	moves := planMoves(s.status().Links, all, s.loads(ctx), budget)
	// The agents of a receiver's zone go first, and those of this broker's own last.
	s.askToMove(moves, func(zone string, m move) bool { return zone == m.zone })
	s.askToMove(moves, func(zone string, _ move) bool { return zone != s.opts.Zone })
	s.askToMove(moves, func(string, move) bool { return true })
	return len(moves) > 0
}

// loads asks the other brokers, and returns those that may be given links.
func (s *server) loads(ctx context.Context) (others []load) {
	replies, _ := fanOut(ctx, s, func(ctx context.Context, p *peer) (*pb.GetStatusResponse, error) {
		return p.GetStatus(ctx, &pb.GetStatusRequest{})
	})
	for _, reply := range replies {
		for _, b := range reply.GetBrokers() {
			if b.GetShedding() != nil && !s.leaving.Load() {
				b.MaxLinks = 0 // It has no room.
			}
			if b.GetReady() && (s.leaving.Load() || b.GetUptime().AsDuration() >= settleFor) {
				others = append(others, load{b.GetAddress(), int(b.GetLinks()), int(b.GetMaxLinks()), b.GetZone()})
			}
		}
	}
	return others
}

// askToMove gives each move the agents whose zones suit it, and takes them off its count. It passes over an agent that was
// asked lately: that may be dialling, or unable to reach the other broker.
func (s *server) askToMove(moves []move, suits func(zone string, m move) bool) {
	s.with(func(now mono.Time) {
		for n := range s.core.Nodes() {
			if !slices.ContainsFunc(moves, func(m move) bool { return m.count > 0 }) {
				return
			}
			a, ok := n.Conn.(*agent)
			i := slices.IndexFunc(moves, func(m move) bool { return m.count > 0 && suits(n.Labels[grant.ZoneLabel], m) })
			if !ok || i < 0 || a.askedLately(now) {
				continue
			}
			a.movedAt = now
			a.conn.Send(wire.Message{Move: &link.Move{To: moves[i].to}})
			s.metrics.moves.Inc()
			moves[i].count--
		}
	})
}

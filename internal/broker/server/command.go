package server

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"connectrpc.com/connect"

	"sublet.example/sublet/api/ticket"
	"sublet.example/sublet/internal/ledger"
	pb "sublet.example/sublet/proto/sublet/v1"
)

// changeQueue is how long a change of policy may wait for its turn. With ledgerTimeout, it is inside a command's patience.
const changeQueue = 6 * time.Second

// command is an operator's change of the policy, or of the closures beside it.
type command struct {
	note  string
	plan  func(policies) (ledger.SetPolicy, error)
	stops bool // It throws the stop switch, so it waits behind no other change, and needs no ticket.
}

// needsTicket spares only a stop whose caller asks for none. Made late, that can undo a resume, which is the safe mistake.
func (c command) needsTicket(ctx context.Context) bool { return !c.stops || ticket.Of(ctx) != "" }

// changePolicy carries out a command. If a later one has got in first, its caller must ask again with a new ticket.
// A stop that came with none starts again by itself.
func (s *server) changePolicy(ctx context.Context, c command) (*pb.PolicyResponse, error) {
	for giveUp := time.Now().Add(changeQueue + ledgerTimeout); time.Now().Before(giveUp); {
		verdict, p, err := s.tryCommand(ctx, c)
		switch {
		case err != nil:
			return nil, err
		case verdict == ledger.Done:
			s.log.Info("policy changed", "version", p.Version, "by", p.Author, "note", c.note)
			return &pb.PolicyResponse{Policy: policyTo(p)}, nil
		case verdict == ledger.Unchanged:
			return &pb.PolicyResponse{Policy: policyTo(p)}, nil
		case verdict == ledger.Full:
			return nil, connect.NewError(connect.CodeResourceExhausted,
				fmt.Errorf("at most %d nodes may be cordoned or drained; close a whole pool instead", ledger.MaxCordons))
		case verdict != ledger.Raced:
			return nil, errors.New("the ledger did not take the policy")
		}
		if c.needsTicket(ctx) {
			history, err := s.policies(ctx)
			if err != nil {
				return nil, err
			}
			return nil, history.refuseWithTicket()
		}
	}
	return nil, connect.NewError(connect.CodeResourceExhausted, errors.New("other changes of policy kept getting in first, so this one was not made"))
}

// tryCommand returns the version that the command made, or else the one that it met. This broker's commands take turns, since
// of any number that race only one wins.
func (s *server) tryCommand(ctx context.Context, c command) (ledger.Verdict, ledger.Policy, error) {
	if !c.stops {
		if err := s.takeTurn(ctx); err != nil {
			return 0, ledger.Policy{}, err
		}
		defer func() { <-s.changing }()
	}
	history, err := s.policies(ctx)
	if err != nil {
		return 0, ledger.Policy{}, err
	}
	wantedAt, ok := history.readAt, true // The leader lets the change undo no command from after this.
	if c.needsTicket(ctx) {
		wantedAt, ok = history.timeOf(ticket.Of(ctx))
	}
	if !ok {
		return 0, ledger.Policy{}, history.refuseWithTicket()
	}
	change, err := c.plan(history)
	if err != nil {
		return 0, ledger.Policy{}, err
	}
	change.Policy.Author, change.Policy.Note, change.Policy.Nonce = callerOf(ctx).Name, c.note, rand.Uint64()|1
	ctx, cancel := s.whileQuorate(ctx, ledgerTimeout)
	defer cancel()
	switch inForce := history.inForce(); {
	case change.Policy.Source != inForce.Source:
		verdict, err := s.ledger.CommitSource(ctx, &change, wantedAt)
		return verdict, change.Policy, err
	case len(change.Close)+len(change.Lift) > 0:
		return s.ledger.CommitClosures(ctx, &change, wantedAt)
	default: // It changes nothing, but the leader must know that it was asked for, or an earlier request could still undo it.
		_, err := s.ledger.Commit(ctx, &ledger.Batch{SetPolicy: &ledger.SetPolicy{Policy: inForce}})
		return ledger.Unchanged, inForce, err
	}
}

func (s *server) takeTurn(ctx context.Context) error {
	select {
	case s.changing <- struct{}{}:
		return nil
	case <-time.After(changeQueue):
		return connect.NewError(connect.CodeResourceExhausted, errors.New("too many changes of policy are waiting, so this one was not made"))
	case <-ctx.Done():
		return ctx.Err()
	}
}

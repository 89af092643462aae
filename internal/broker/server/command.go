package server

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"connectrpc.com/connect"

	"sublet.example/sublet/api"
	"sublet.example/sublet/api/ticket"
	"sublet.example/sublet/internal/ledger"
	pb "sublet.example/sublet/proto/sublet/v1"
)

// changeQueue is how long a change of policy may wait for its turn. With ledgerTimeout, it is inside a command's patience.
const changeQueue = 6 * time.Second

// command is an operator's change of the policy, or of the closures beside it.
type command struct {
	note    string
	plan    func(policies) (ledger.SetPolicy, error)
	urgent  bool // It waits behind no other change.
	resumes bool // It lifts a stop, so it needs a ticket even if its caller asks for none.

	// wantedAt is a time on the ledger's clock at or after which the caller wanted the change, once the ledger has been read.
	// The leader lets it undo no command from after then.
	wantedAt *api.Stamp
}

// changePolicy carries out a command. If another gets in first, it starts again, provided that its caller is still waiting.
func (s *server) changePolicy(ctx context.Context, c command) (*pb.PolicyResponse, error) {
	for giveUp := time.Now().Add(changeQueue + ledgerTimeout); time.Now().Before(giveUp); {
		verdict, p, err := s.tryCommand(ctx, &c)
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
		history, err := s.policies(ctx)
		if err != nil {
			return nil, err
		}
		if ticket.Of(ctx) != "" {
			return nil, history.refuseWithTicket()
		}
		if who := callerOf(ctx); !who.stillWaits(ctx) {
			s.warn("a command was held up on its way, and is dropped since a later one has been given", "by", who.Name, "note", c.note)
			return nil, errOvertaken
		}
		c.wantedAt = &history.readAt
	}
	return nil, connect.NewError(connect.CodeResourceExhausted, errors.New("other changes of policy kept getting in first, so this one was not made"))
}

// tryCommand returns the version that the command made, or else the one that it met. This broker's commands take turns, since
// of any number that race only one wins.
func (s *server) tryCommand(ctx context.Context, c *command) (ledger.Verdict, ledger.Policy, error) {
	if !c.urgent {
		if err := s.takeTurn(ctx); err != nil {
			return 0, ledger.Policy{}, err
		}
		defer func() { <-s.changing }()
	}
	history, err := s.policies(ctx)
	if err != nil {
		return 0, ledger.Policy{}, err
	}
	if held := ticket.Of(ctx); held != "" || c.resumes {
		at, ok := history.timeOf(held)
		if !ok {
			if held == "" {
				s.warn("a resume has no ticket, and is refused since it may have been held up on its way", "by", callerOf(ctx).Name)
			}
			return 0, ledger.Policy{}, history.refuseWithTicket()
		}
		c.wantedAt = &at
	} else if c.wantedAt == nil {
		c.wantedAt = new(callerOf(ctx).wantedFrom(history.readAt))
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
		verdict, err := s.ledger.CommitSource(ctx, &change, *c.wantedAt)
		return verdict, change.Policy, err
	case len(change.Close)+len(change.Lift) > 0:
		return s.ledger.CommitClosures(ctx, &change, *c.wantedAt)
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

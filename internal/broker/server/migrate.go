package server

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"connectrpc.com/connect"

	"sublet.example/sublet/internal/broker"
	"sublet.example/sublet/internal/broker/policy"
	"sublet.example/sublet/internal/ledger"
	"sublet.example/sublet/mono"
)

// In format 1, commands write their closures into the policy's source. Once the cluster has left that format, a broker
// moves them out. Until then no other source may drop them.

const migrateEvery = time.Second

var errUpgrading = errors.New("the upgrade is not over")

// migration returns the version after inForce, with the closures of its source as records.
func migration(inForce ledger.Policy, now time.Time) (change ledger.SetPolicy, err error) {
	change.Policy, err = rewritten(inForce, now, func(d *policy.Document) {
		change.Close = d.Closures()
		d.Lift(change.Close)
	})
	change.Policy.Migrated = true
	for i := range change.Close {
		c := &change.Close[i]
		c.UnixTime = broker.SetAt(inForce, c.ClosureKey)
	}
	return change, err
}

// keepMigrating returns once no closure of format 1 is left in the source, and none can be added.
func (s *server) keepMigrating(ctx context.Context) error {
	ctx = context.WithValue(ctx, callerKey{}, caller{Identity: s.opts.Credentials.Identity()})
	for ; ctx.Err() == nil; _, _ = await(ctx, time.After(migrateEvery)) {
		var inForce ledger.Policy
		if s.with(func(mono.Time) { inForce, _ = s.core.Policy() }); inForce.Migrated {
			break
		}
		if s.ready() != nil {
			continue
		}
		_, err := s.changePolicy(ctx, "move the stops, cordons and drains of 0.1.0 out of the policy", func(h policies) (ledger.SetPolicy, error) {
			switch {
			case h.upgrading:
				return ledger.SetPolicy{}, errUpgrading
			case h.inForce().Migrated:
				return ledger.SetPolicy{Policy: h.inForce()}, nil
			}
			return migration(h.inForce(), s.opts.Wall())
		})
		if err == nil {
			break
		}
	}
	return nil
}

// keepCommanded refuses a source that would lift what a command may have written into the one in force. If that closes nothing,
// whatever next closes is the operator's own text, and stays there.
func (h policies) keepCommanded(next *ledger.Policy) error {
	if next.Migrated {
		return nil
	}
	before, unreadable := policy.Decode(h.inForce().Source)
	after, err := policy.Decode(next.Source)
	if unreadable != nil || err != nil { // One that can't be read must still be replaceable.
		return err
	}
	if lifted := before.Lifted(after); len(lifted) > 0 {
		return connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("source: it would lift %s. Until the upgrade from 0.1.0 is over, "+
			"only 'sublet uncordon' and 'sublet resume' may", strings.Join(lifted[:min(len(lifted), 3)], ", ")))
	}
	next.Migrated = !h.upgrading && len(before.Closures()) == 0
	return nil
}

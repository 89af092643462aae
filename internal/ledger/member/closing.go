package member

import (
	"context"
	"slices"

	"sublet.example/sublet/api"
	"sublet.example/sublet/internal/ledger"
	pb "sublet.example/sublet/proto/sublet/ledger/v1"
)

// CommitClosures commits a change that only sets or lifts closures, and has a nonce. The leader puts it after whichever version is
// in force, so a distant broker loses no race to a near one. It is [ledger.Raced] if it could undo a command that came after plannedAt,
// which is on the ledger's clock. The policy is the version that was made, or else the one that was met.
func (c *Client) CommitClosures(ctx context.Context, change *ledger.SetPolicy, plannedAt api.Stamp) (ledger.Verdict, ledger.Policy, error) {
	request := commitRequest(&ledger.Batch{SetPolicy: change})
	request.PlannedAt = stampTo(plannedAt)
	response, err := ask(ctx, c, ledgerClient.Commit, request)
	return resultFrom(response.GetResult()).SetPolicy, policyFrom(response.GetPolicy()), err
}

// CommitSource commits a change of the policy's source, which has a nonce. It is [ledger.Raced] if any command came after plannedAt,
// even one that changed nothing.
func (c *Client) CommitSource(ctx context.Context, change *ledger.SetPolicy, plannedAt api.Stamp) (ledger.Verdict, error) {
	request := commitRequest(&ledger.Batch{SetPolicy: change})
	request.SourcePlannedAt = stampTo(plannedAt)
	response, err := ask(ctx, c, ledgerClient.Commit, request)
	return resultFrom(response.GetResult()).SetPolicy, err
}

// proposeCommand commits a change of policy unless a later command has overtaken it.
func (m *Member) proposeCommand(ctx context.Context, format uint32, r *pb.CommitRequest) (*pb.CommitResponse, error) {
	change := batchFrom(r.GetBatch()).SetPolicy
	if change == nil || change.Policy.Nonce == 0 {
		return nil, invalid("a time of planning needs a change of policy with a nonce")
	}
	select {
	case m.closing <- struct{}{}:
		defer func() { <-m.closing }()
	case <-ctx.Done():
		return nil, unavailable(ctx.Err())
	}
	if err := m.catchUp(ctx); err != nil {
		return nil, err
	}
	for {
		response, again, err := m.tryCommand(ctx, format, *change, r)
		if !again || ctx.Err() != nil {
			return response, err
		}
	}
}

// tryCommand chooses the version of a change of closures before it writes the entry. It asks to be called again if another took that.
func (m *Member) tryCommand(ctx context.Context, format uint32, change ledger.SetPolicy, r *pb.CommitRequest) (_ *pb.CommitResponse, again bool, _ error) {
	var history []ledger.Policy
	var late bool
	ofSource := r.GetSourcePlannedAt() != nil
	err := m.state.read(func(l *ledger.Ledger) {
		history = l.Policies()
		if ofSource {
			late = m.state.commands.anyAfter(stampFrom(r.GetSourcePlannedAt()))
		} else {
			late = m.state.commands.undoneBy(&change, stampFrom(r.GetPlannedAt()))
		}
	})
	if err != nil {
		return nil, false, unavailable(err)
	}
	asked, inForce := change.Policy, history[len(history)-1]
	if i := slices.IndexFunc(history, func(p ledger.Policy) bool { return p.Nonce == asked.Nonce }); i >= 0 { // A retry.
		return &pb.CommitResponse{Result: resultTo(&ledger.Result{SetPolicy: ledger.Done}), Policy: policyTo(history[i])}, false, nil
	}
	if late || !ofSource && len(change.Lift) > 0 && asked.Source != inForce.Source { // Another source may close the same things.
		return &pb.CommitResponse{Result: resultTo(&ledger.Result{SetPolicy: ledger.Raced})}, false, nil
	}
	if !ofSource {
		p := inForce
		p.Version, p.Author, p.Note, p.UnixTime, p.Nonce = inForce.Version+1, asked.Author, asked.Note, asked.UnixTime, asked.Nonce
		change.Policy = p
	}
	response, err := m.propose(ctx, format, batchTo(&ledger.Batch{SetPolicy: &change}))
	if err != nil {
		return nil, false, err
	}
	verdict := resultFrom(response.GetResult()).SetPolicy
	response.Policy = policyTo(inForce)
	if verdict == ledger.Done {
		response.Policy = policyTo(change.Policy)
	}
	return response, verdict == ledger.Raced && !ofSource, nil
}

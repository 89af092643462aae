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
// which is an [Overview]'s time. The policy is the version that was made, or else the one that was met. A leader of 0.2.0 takes the
// change as it is, and names none.
func (c *Client) CommitClosures(ctx context.Context, change *ledger.SetPolicy, plannedAt api.Stamp) (ledger.Verdict, *ledger.Policy, error) {
	request := commitRequest(&ledger.Batch{SetPolicy: change})
	request.PlannedAt = stampTo(plannedAt)
	response, err := ask(ctx, c, ledgerClient.Commit, request)
	if err != nil {
		return 0, nil, err
	}
	return resultFrom(response.GetResult()).SetPolicy, optionalFrom(response.GetPolicy(), policyFrom), nil
}

// proposeClosures chooses the version before it writes the entry, which older members can therefore apply.
func (m *Member) proposeClosures(ctx context.Context, format uint32, change ledger.SetPolicy, plannedAt api.Stamp) (*pb.CommitResponse, error) {
	select {
	case m.closing <- struct{}{}:
		defer func() { <-m.closing }()
	case <-ctx.Done():
		return nil, unavailable(ctx.Err())
	}
	for asked := change.Policy; ; {
		var history []ledger.Policy
		var late bool
		err := m.state.read(func(l *ledger.Ledger) { history, late = l.Policies(), m.state.commands.undoneBy(&change, plannedAt) })
		if err != nil {
			return nil, unavailable(err)
		}
		inForce := history[len(history)-1]
		if i := slices.IndexFunc(history, func(p ledger.Policy) bool { return p.Nonce == asked.Nonce }); i >= 0 { // A retry.
			return &pb.CommitResponse{Result: resultTo(&ledger.Result{SetPolicy: ledger.Done}), Policy: policyTo(history[i])}, nil
		}
		if late || len(change.Lift) > 0 && asked.Source != inForce.Source { // Another source may close the same things.
			return &pb.CommitResponse{Result: resultTo(&ledger.Result{SetPolicy: ledger.Raced})}, nil
		}
		p := inForce
		p.Version, p.Author, p.Note, p.UnixTime, p.Nonce = inForce.Version+1, asked.Author, asked.Note, asked.UnixTime, asked.Nonce
		change.Policy = p
		response, err := m.propose(ctx, format, batchTo(&ledger.Batch{SetPolicy: &change}))
		if err != nil {
			return nil, err
		}
		switch verdict := resultFrom(response.GetResult()).SetPolicy; {
		case verdict == ledger.Done:
			response.Policy = policyTo(p)
		case verdict != ledger.Raced:
			response.Policy = policyTo(inForce)
		case ctx.Err() == nil:
			continue
		}
		return response, nil
	}
}

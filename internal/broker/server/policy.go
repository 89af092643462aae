package server

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"sublet.example/sublet/api"
	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/broker"
	"sublet.example/sublet/internal/broker/policy"
	"sublet.example/sublet/internal/ledger"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/v1"
)

// policies is the history in the ledger.
type policies struct {
	versions   []ledger.Policy     // Oldest first. The last is in force.
	pools      []ledger.PoolStatus // Also those that have left the policy, whose containers may run on.
	readAt     api.Stamp
	cluster    grant.ClusterID
	leaseLimit time.Duration
	upgraded   bool // No broker or member is of 0.5.0, and none can come back.
}

func (h policies) inForce() ledger.Policy { return h.versions[len(h.versions)-1] }

func (h policies) version(v uint64) (ledger.Policy, error) {
	if i := slices.IndexFunc(h.versions, func(p ledger.Policy) bool { return p.Version == v }); i >= 0 {
		return h.versions[i], nil
	}
	return ledger.Policy{}, connect.NewError(connect.CodeNotFound,
		fmt.Errorf("version: the history holds %d to %d", h.versions[0].Version, h.inForce().Version))
}

func (h policies) expect(replaces uint64) error {
	if p := h.inForce(); p.Version != replaces {
		return connect.NewError(connect.CodeAborted,
			fmt.Errorf("replaces: version %d is in force, not %d; read it before you replace it", p.Version, replaces))
	}
	return nil
}

func (s *server) policies(ctx context.Context) (policies, error) {
	ctx, cancel := s.whileQuorate(ctx, ledgerTimeout)
	defer cancel()
	overview, err := s.ledger.Overview(ctx)
	if err != nil {
		return policies{}, err
	}
	h := policies{versions: overview.Policies, pools: overview.Pools, readAt: overview.Now, cluster: overview.Cluster}
	h.upgraded = overview.Format >= ledger.Format6
	h.leaseLimit = cmp.Or(overview.LeaseLimit, ledger.LeaseLimitFor(h.inForce()))
	return h, nil
}

func policyTo(p ledger.Policy) *pb.Policy {
	m := &pb.Policy{Version: p.Version, Source: p.Source, Author: p.Author, Note: p.Note}
	if p.Version != 0 {
		m.SetAt = timestamppb.New(time.Unix(p.UnixTime, 0))
	}
	return m
}

func (s operatorAPI) GetPolicy(ctx context.Context, r *pb.GetPolicyRequest) (*pb.PolicyResponse, error) {
	history, err := s.policies(ctx)
	if err != nil {
		return nil, err
	}
	p := history.inForce()
	if r.Version != nil {
		p, err = history.version(r.GetVersion())
	}
	return &pb.PolicyResponse{Policy: policyTo(p)}, err
}

func (s operatorAPI) ListPolicies(ctx context.Context, _ *pb.ListPoliciesRequest) (*pb.ListPoliciesResponse, error) {
	history, err := s.policies(ctx)
	response := &pb.ListPoliciesResponse{}
	for _, p := range slices.Backward(history.versions) {
		p.Source = ""
		response.Policies = append(response.Policies, policyTo(p))
	}
	return response, err
}

func parsePolicy(source string) (*policy.Policy, error) {
	p, err := policy.Parse(source)
	if err != nil {
		return nil, invalid("source", err.Error())
	}
	return p, nil
}

func (s operatorAPI) PreviewPolicy(ctx context.Context, r *pb.PreviewPolicyRequest) (*pb.PreviewPolicyResponse, error) {
	if r.GetAt() == nil {
		r.At = timestamppb.New(s.opts.Wall())
	} else if r.GetAt().CheckValid() != nil {
		return nil, invalid("at", "is not a valid time")
	}
	var impacts []policy.Impact
	err := inTurn(ctx, s.allowance(ctx).nodeScans, func() error {
		p, err := parsePolicy(r.GetSource())
		if err == nil {
			s.with(func(mono.Time) { impacts = s.core.Preview(p, r.GetAt().AsTime()) })
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	others, missing := fanOut(ctx, s.server, func(ctx context.Context, p *peer) (*pb.PreviewPolicyResponse, error) {
		return p.PreviewPolicy(ctx, r)
	})
	for _, other := range others {
		for i, m := range other.GetImpacts()[:min(len(impacts), len(other.GetImpacts()))] {
			impacts[i].Add(impactFrom(m))
		}
	}
	return &pb.PreviewPolicyResponse{Impacts: apipb.Each(impacts, impactTo), MissingBrokers: missing}, nil
}

func impactTo(i policy.Impact) *pb.Impact {
	to := apipb.ResourcesTo
	return &pb.Impact{
		Pool: i.Pool, Nodes: uint32(i.Nodes), Joining: uint32(i.Joining), Lowered: uint32(i.Lowered), Evicting: uint32(i.Evicting),
		Before: to(i.Before), After: to(i.After), Evicted: to(i.Evicted), Barred: uint32(i.Barred),
	}
}

func impactFrom(m *pb.Impact) policy.Impact {
	from := apipb.ResourcesFrom
	return policy.Impact{
		Nodes: int(m.GetNodes()), Joining: int(m.GetJoining()), Lowered: int(m.GetLowered()), Evicting: int(m.GetEvicting()),
		Before: from(m.GetBefore()), After: from(m.GetAfter()), Evicted: from(m.GetEvicted()), Barred: int(m.GetBarred()),
	}
}

func (s operatorAPI) SetPolicy(ctx context.Context, r *pb.SetPolicyRequest) (*pb.PolicyResponse, error) {
	if _, err := parsePolicy(r.GetSource()); err != nil {
		return nil, err
	}
	if err := checkNote("note", r.GetNote()); err != nil {
		return nil, err
	}
	return s.changePolicy(ctx, command{note: r.GetNote(), plan: func(h policies) (ledger.SetPolicy, error) {
		change, err := s.replace(h, r.GetReplaces(), r.GetSource())
		if err == nil { // A rollback is spared this: it can't be edited, and must work in an emergency.
			err = s.checkDrains(ctx, h.inForce(), r.GetSource())
		}
		return change, err
	}})
}

func (s operatorAPI) RollBackPolicy(ctx context.Context, r *pb.RollBackPolicyRequest) (*pb.PolicyResponse, error) {
	if err := checkNote("note", r.GetNote()); err != nil {
		return nil, err
	}
	note := noted(fmt.Sprint("roll back to version ", r.GetVersion()), r.GetNote())
	return s.changePolicy(ctx, command{note: note, plan: func(h policies) (ledger.SetPolicy, error) {
		old, err := h.version(r.GetVersion())
		if err := cmp.Or(h.expect(r.GetReplaces()), err); err != nil {
			return ledger.SetPolicy{}, err
		}
		return s.replace(h, r.GetReplaces(), old.Source)
	}})
}

func (s *server) replace(h policies, replaces uint64, source string) (ledger.SetPolicy, error) {
	if err := h.expect(replaces); err != nil {
		return ledger.SetPolicy{}, err
	}
	next, err := broker.NextPolicy(h.inForce(), source, s.opts.Wall())
	if err != nil {
		return ledger.SetPolicy{}, invalid("source", err.Error())
	}
	if doc, err := policy.Decode(source); err == nil && doc.NeedsUpgrade() && !h.upgraded {
		return ledger.SetPolicy{}, errNotUpgraded
	}
	if next.LongestLease > h.leaseLimit {
		return ledger.SetPolicy{}, invalid("source", fmt.Sprintf(
			"lease.expiry: %v is over this ledger's bound of %v, which is fixed for its life; see 'sublet ledger found --max-lease'", next.LongestLease, h.leaseLimit))
	}
	next.Migrated = true // What it closes is the operator's own text.
	return ledger.SetPolicy{Policy: next}, nil
}

func checkNote(field, note string) error {
	if len(note) > container.MaxDetail {
		return invalid(field, fmt.Sprintf("must be at most %d bytes long", container.MaxDetail))
	}
	return nil
}

func noted(what, why string) string {
	if why == "" {
		return what
	}
	return what + ": " + why
}

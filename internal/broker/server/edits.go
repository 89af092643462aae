package server

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/broker"
	"sublet.example/sublet/internal/broker/policy"
	"sublet.example/sublet/internal/ledger"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/v1"
)

// maxDrain bounds a drain's deadline.
const maxDrain = 365 * 24 * time.Hour

func (s operatorAPI) Cordon(ctx context.Context, r *pb.CordonRequest) (*pb.PolicyResponse, error) {
	return s.edit(ctx, edit{verb: "cordon", nodes: r.GetNodes(), pool: r.GetPool(), reason: r.GetReason()})
}

func (s operatorAPI) Drain(ctx context.Context, r *pb.DrainRequest) (*pb.PolicyResponse, error) {
	span := r.GetWithin().AsDuration()
	if r.GetWithin() == nil || span < 0 || span > maxDrain {
		return nil, invalid("within", fmt.Sprintf("is required, and must be from 0 to %v", maxDrain))
	}
	return s.edit(ctx, edit{verb: "drain", nodes: r.GetNodes(), reason: r.GetReason(), drainBy: s.opts.Wall().Add(span).Unix()})
}

func (s operatorAPI) Uncordon(ctx context.Context, r *pb.UncordonRequest) (*pb.PolicyResponse, error) {
	return s.edit(ctx, edit{verb: "uncordon", lift: true, nodes: r.GetNodes(), pool: r.GetPool()})
}

func (s operatorAPI) SetStop(ctx context.Context, r *pb.SetStopRequest) (*pb.PolicyResponse, error) {
	if r.Stop == nil {
		return nil, invalid("stop", "is required")
	}
	e := edit{verb: "resume", stopSwitch: true, lift: !r.GetStop(), pool: r.GetPool(), reason: r.GetReason()}
	if r.GetStop() {
		e.verb = "stop"
	}
	return s.edit(ctx, e)
}

// edit sets or lifts the closures of some nodes, of a pool, or of the fleet.
type edit struct {
	verb, reason     string
	nodes            []string
	pool             string
	drainBy          int64
	stopSwitch, lift bool
}

func (e edit) check() error {
	switch {
	case len(e.nodes) > apipb.MaxBatch:
		return invalid("nodes", fmt.Sprintf("must list at most %d", apipb.MaxBatch))
	case len(e.nodes) > 0 && e.pool != "":
		return invalid("pool", "can't be given together with nodes")
	case len(e.nodes) == 0 && e.pool == "" && !e.stopSwitch:
		return invalid("nodes", "is required")
	}
	for i, node := range e.nodes {
		if err := apipb.CheckName(fmt.Sprintf("nodes[%d]", i), node); err != nil {
			return err
		}
	}
	return checkNote("reason", e.reason)
}

func (e edit) closures(author string, at time.Time) []ledger.Closure {
	kind, names := ledger.NodeCordon, e.nodes
	switch {
	case e.stopSwitch && e.pool == "":
		kind, names = ledger.FleetStop, []string{""}
	case e.stopSwitch:
		kind, names = ledger.PoolStop, []string{e.pool}
	case e.pool != "":
		kind, names = ledger.PoolCordon, []string{e.pool}
	}
	return apipb.Each(names, func(name string) ledger.Closure {
		return ledger.Closure{
			ClosureKey: ledger.ClosureKey{Kind: kind, Name: name}, DrainBy: e.drainBy, UnixTime: at.Unix(), Reason: e.reason, Author: author,
		}
	})
}

func (s *server) edit(ctx context.Context, e edit) (*pb.PolicyResponse, error) {
	if err := e.check(); err != nil {
		return nil, err
	}
	what := strings.Join(append([]string{e.verb}, e.nodes...), " ")
	if e.pool != "" {
		what += " pool " + e.pool
	}
	plan := func(h policies) (ledger.SetPolicy, error) {
		now := s.opts.Wall()
		closures := e.closures(callerOf(ctx).Name, now)
		if err := s.checkPool(ctx, h, e, closures[0].ClosureKey); err != nil {
			return ledger.SetPolicy{}, err
		}
		return e.plan(h.inForce(), closures, now)
	}
	changed, err := s.changePolicy(ctx, command{note: noted(container.Clip(what), e.reason), plan: plan, stops: e.stopSwitch && !e.lift})
	if err == nil && !e.lift {
		s.awaitBrokers(ctx, changed.GetPolicy().GetVersion())
	}
	return changed, err
}

// awaitBrokers returns once each broker that answers has a version of the policy, which comes with its next tick. Until then it
// shows the nodes as open. It waits only briefly, since the ledger refuses new work on them either way.
func (s *server) awaitBrokers(ctx context.Context, version uint64) {
	const askEvery = broker.TickEvery / 4
	ctx, cancel := context.WithTimeout(ctx, fanOutTimeout)
	defer cancel()
	behind := func(status *pb.GetStatusResponse) bool { return status.GetPolicyVersion() < version }
	anyBehind := func() bool {
		others, _ := fanOut(ctx, s, func(ctx context.Context, p *peer) (*pb.GetStatusResponse, error) {
			return p.GetStatus(ctx, &pb.GetStatusRequest{})
		})
		return slices.ContainsFunc(append(others, s.ownStatus()), behind)
	}
	for anyBehind() {
		if mono.Sleep(ctx, askEvery) != nil {
			return
		}
	}
}

// checkPool refuses an edit of a pool that does not exist. The containers of one that has left the policy run on, and what
// closed it can still be lifted.
func (s *server) checkPool(ctx context.Context, h policies, e edit, key ledger.ClosureKey) error {
	switch {
	case e.pool == "", broker.HasPool(h.inForce(), e.pool):
		return nil
	case e.stopSwitch && slices.ContainsFunc(h.pools, func(p ledger.PoolStatus) bool { return p.Name == e.pool }):
		return nil
	case e.lift:
		ctx, cancel := s.whileQuorate(ctx, ledgerTimeout)
		defer cancel()
		if page, _, err := s.ledger.Closures(ctx, key, 1); err != nil || len(page) > 0 && page[0].ClosureKey == key {
			return err
		}
	}
	return broker.ErrUnknownPool
}

// plan reads the policy's source only to lift something, so no source can hold up the stop switch.
func (e edit) plan(inForce ledger.Policy, closures []ledger.Closure, now time.Time) (ledger.SetPolicy, error) {
	if !e.lift {
		next := inForce
		next.Version, next.UnixTime = inForce.Version+1, now.Unix()
		return ledger.SetPolicy{Policy: next, Close: closures}, nil
	}
	next, err := broker.Rewrite(inForce, now, func(d *policy.Document) { d.Lift(closures) })
	return ledger.SetPolicy{Policy: next, Lift: apipb.Each(closures, func(c ledger.Closure) ledger.ClosureKey { return c.ClosureKey })}, err
}

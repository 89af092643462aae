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
	pb "sublet.example/sublet/proto/sublet/v1"
)

// maxDrain bounds a drain's deadline.
const maxDrain = 365 * 24 * time.Hour

func (s operatorAPI) Cordon(ctx context.Context, r *pb.CordonRequest) (*pb.PolicyResponse, error) {
	return s.edit(ctx, edit{
		verb: "cordon", nodes: r.GetNodes(), pool: r.GetPool(), reason: r.GetReason(),
		onPool: func(p *policy.PoolDoc) { p.Cordon = true },
		onNode: func(d *policy.Document, node string) {
			if !slices.ContainsFunc(d.Nodes, func(n policy.NodeDoc) bool { return n.Name == node }) {
				d.Cordon(node, r.GetReason(), time.Time{})
			}
		},
	})
}

func (s operatorAPI) Drain(ctx context.Context, r *pb.DrainRequest) (*pb.PolicyResponse, error) {
	span := r.GetWithin().AsDuration()
	if r.GetWithin() == nil || span < 0 || span > maxDrain {
		return nil, invalid("within", fmt.Sprintf("is required, and must be from 0 to %v", maxDrain))
	}
	by := s.opts.Wall().Add(span)
	return s.edit(ctx, edit{
		verb: "drain", nodes: r.GetNodes(), reason: r.GetReason(),
		onNode: func(d *policy.Document, node string) { d.Cordon(node, r.GetReason(), by) },
	})
}

func (s operatorAPI) Uncordon(ctx context.Context, r *pb.UncordonRequest) (*pb.PolicyResponse, error) {
	return s.edit(ctx, edit{
		verb: "uncordon", nodes: r.GetNodes(), pool: r.GetPool(),
		onPool: func(p *policy.PoolDoc) { p.Cordon = false }, onNode: (*policy.Document).Uncordon,
	})
}

func (s operatorAPI) SetStop(ctx context.Context, r *pb.SetStopRequest) (*pb.PolicyResponse, error) {
	if r.Stop == nil {
		return nil, invalid("stop", "is required")
	}
	e := edit{
		verb: "resume", pool: r.GetPool(), reason: r.GetReason(),
		onPool: func(p *policy.PoolDoc) { p.Stop = r.GetStop() }, onFleet: func(d *policy.Document) { d.Stop = r.GetStop() },
	}
	if r.GetStop() {
		e.verb = "stop"
	}
	return s.edit(ctx, e)
}

// edit is a change to some nodes, to a pool, or to the fleet. A nil function means that it can't apply to those.
type edit struct {
	verb, reason string
	nodes        []string
	pool         string
	onNode       func(*policy.Document, string)
	onPool       func(*policy.PoolDoc)
	onFleet      func(*policy.Document)
}

func (e edit) check() error {
	switch {
	case len(e.nodes) > apipb.MaxBatch:
		return invalid("nodes", fmt.Sprintf("must list at most %d", apipb.MaxBatch))
	case len(e.nodes) > 0 && e.pool != "":
		return invalid("pool", "can't be given together with nodes")
	case len(e.nodes) == 0 && e.pool == "" && e.onFleet == nil:
		return invalid("nodes", "is required")
	}
	for i, node := range e.nodes {
		if err := apipb.CheckName(fmt.Sprintf("nodes[%d]", i), node); err != nil {
			return err
		}
	}
	return checkNote("reason", e.reason)
}

// apply returns the source itself if the edit changes nothing, so that no version is spent on it.
func (e edit) apply(source string) (string, error) {
	d, err := policy.Decode(source)
	if err != nil {
		return "", fmt.Errorf("this broker can't read the policy in force: %w", err)
	}
	var pool *policy.PoolDoc
	if e.pool != "" {
		if pool = d.Pool(e.pool); pool == nil {
			return "", broker.ErrUnknownPool
		}
	}
	before := d.Source()
	switch {
	case pool != nil:
		e.onPool(pool)
	case len(e.nodes) == 0:
		e.onFleet(d)
	}
	for _, node := range e.nodes {
		e.onNode(d, node)
	}
	if d.Source() != before {
		return d.Over(source), nil
	}
	return source, nil
}

func (s *server) edit(ctx context.Context, e edit) (*pb.PolicyResponse, error) {
	if err := e.check(); err != nil {
		return nil, err
	}
	what := strings.Join(append([]string{e.verb}, e.nodes...), " ")
	if e.pool != "" {
		what += " pool " + e.pool
	}
	return s.changePolicy(ctx, noted(container.Clip(what), e.reason), func(h policies) (string, error) { return e.apply(h.inForce().Source) })
}

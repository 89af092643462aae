package server

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/broker"
	"sublet.example/sublet/internal/broker/policy"
	"sublet.example/sublet/internal/ledger"
	"sublet.example/sublet/internal/ops/explain"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/v1"
)

// viewChunk is how many nodes become messages in one hold of the lock.
const viewChunk = 256

// leastShare is added to what each broker is asked for, so that a small page takes one round however its nodes lie.
const leastShare = 100

// rowTime is what a peer gets for each row of a page, so that a busy one does not count as missing from a large page.
const rowTime = 200 * time.Microsecond

// scan visits this broker's nodes under the lock. Visit must be quick.
func (s *server) scan(ctx context.Context, visit func(n *broker.NodeView)) error {
	return inTurn(ctx, s.allowance(ctx).nodeScans, func() error {
		s.with(func(mono.Time) {
			var n broker.NodeView
			for n = range s.core.Nodes() {
				visit(&n)
			}
		})
		return nil
	})
}

// listing is a list of the fleet's nodes in order of name, in the form R.
type listing[R any] struct {
	size    uint32
	after   string
	match   func(*broker.NodeView) bool
	convert func(mono.Time, broker.NodeView) R
	// ask gets a page from another broker, and its next page token.
	ask   func(ctx context.Context, p *peer, after string, size uint32) ([]R, string, error)
	grant func(R) *pb.Grant
}

// page is one page of a listing.
type page[R any] struct {
	rows    []R
	next    string
	missing []string
}

// fleet returns a page, which is full unless a broker is missing. Nodes are spread evenly, so a little over its share from each broker mostly fills it.
func (l listing[R]) fleet(ctx context.Context, s *server) (page[R], error) {
	size, err := pageSize(l.size)
	if err != nil {
		return page[R]{}, err
	}
	share := size / (1 + len(s.others(ctx)))
	first, err := l.merge(ctx, s, size, min(size, share+share/8+leastShare))
	if err != nil || first.next == "" || len(first.rows) == size || len(first.missing) > 0 {
		return first, err
	}
	l.after, size = first.next, size-len(first.rows)
	rest, err := l.merge(ctx, s, size, size)
	rest.rows = append(first.rows, rest.rows...)
	return rest, err
}

// merge makes up to size rows of the first few of every broker.
func (l listing[R]) merge(ctx context.Context, s *server, size, few int) (_ page[R], err error) {
	var all page[R]
	var own sync.WaitGroup
	own.Go(func() { all, err = l.here(ctx, s, few) })
	others, missing := fanOutWithin(ctx, s, fanOutTimeout+time.Duration(size)*rowTime, func(ctx context.Context, p *peer) (theirs page[R], err error) {
		theirs.rows, theirs.next, err = l.ask(ctx, p, l.after, uint32(few))
		return theirs, err
	})
	if own.Wait(); err != nil {
		return page[R]{}, err
	}
	all.missing = missing
	for _, p := range others {
		if all.rows = append(all.rows, p.rows...); p.next != "" && (all.next == "" || p.next < all.next) {
			all.next = p.next
		}
	}
	name := func(row R) string { return l.grant(row).GetNode() }
	all.rows = latestLinks(all.rows, l.grant)
	if len(all.rows) > size && (all.next == "" || name(all.rows[size-1]) < all.next) {
		all.next = name(all.rows[size-1])
	}
	if all.next != "" { // Past the end of any broker's page, the merged list has gaps.
		all.rows = slices.DeleteFunc(all.rows, func(row R) bool { return name(row) > all.next })
	}
	return all, nil
}

// latestLinks sorts rows by name. A node that is moving may be on two brokers, and its later link wins.
func latestLinks[R any](rows []R, grantOf func(R) *pb.Grant) []R {
	slices.SortFunc(rows, func(a, b R) int {
		if order := strings.Compare(grantOf(a).GetNode(), grantOf(b).GetNode()); order != 0 {
			return order
		}
		return cmp.Compare(epochOf(grantOf(b)), epochOf(grantOf(a)))
	})
	return slices.CompactFunc(rows, func(a, b R) bool { return grantOf(a).GetNode() == grantOf(b).GetNode() })
}

func epochOf(g *pb.Grant) grant.Epoch {
	v, _ := apipb.ParseVersion("", g.GetVersion())
	return v.Epoch
}

// here sorts outside the lock, and builds messages only for the nodes of the page.
func (l listing[R]) here(ctx context.Context, s *server, size int) (p page[R], err error) {
	var names []string
	err = s.scan(ctx, func(n *broker.NodeView) {
		if n.Node > l.after && l.match(n) {
			names = append(names, n.Node)
		}
	})
	if slices.Sort(names); len(names) > size {
		names, p.next = names[:size], names[size-1]
	}
	for chunk := range slices.Chunk(names, viewChunk) {
		s.with(func(now mono.Time) {
			for _, name := range chunk {
				if n, ok := s.core.Node(name); ok {
					p.rows = append(p.rows, l.convert(now, n))
				}
			}
		})
	}
	return p, err
}

func (s schedulerAPI) ListGrants(ctx context.Context, r *pb.ListGrantsRequest) (*pb.ListGrantsResponse, error) {
	if err := checkPool(ctx, r.GetPool()); err != nil {
		return nil, err
	}
	if !slices.ContainsFunc(s.status().Pools, func(p broker.PoolView) bool { return p.Name == r.GetPool() }) {
		return nil, broker.ErrUnknownPool
	}
	room := apipb.ResourcesFrom(r.GetRoom())
	p, err := listing[*pb.Grant]{
		size: r.GetPageSize(), after: r.GetPageToken(),
		match:   func(n *broker.NodeView) bool { return n.Pool == r.GetPool() && room.Fits(n.Target.Beyond(n.Allocated)) },
		convert: func(_ mono.Time, n broker.NodeView) *pb.Grant { return apipb.GrantTo(n.Grant) },
		grant:   func(g *pb.Grant) *pb.Grant { return g },
		ask: func(ctx context.Context, p *peer, after string, size uint32) ([]*pb.Grant, string, error) {
			part := proto.CloneOf(r)
			part.PageToken, part.PageSize = after, size
			reply, err := p.ListGrants(ctx, part)
			return reply.GetGrants(), reply.GetNextPageToken(), err
		},
	}.fleet(ctx, s.server)
	return &pb.ListGrantsResponse{Grants: p.rows, NextPageToken: p.next, MissingBrokers: p.missing}, err
}

func (s operatorAPI) ListNodes(ctx context.Context, r *pb.ListNodesRequest) (*pb.ListNodesResponse, error) {
	if err := apipb.CheckLabels("labels", r.GetLabels()); err != nil {
		return nil, err
	}
	if bounds := append(explain.Bounds(), policy.BoundNone.String()); r.GetBound() != "" && !slices.Contains(bounds, r.GetBound()) {
		return nil, invalid("bound", "must be one of "+strings.Join(bounds, ", "))
	}
	match := func(n *broker.NodeView) bool { return within(r.GetBroker(), s.opts.Name) && matches(r, n) }
	if r.GetOrderBy() != "" {
		return s.rankNodes(ctx, r, match)
	}
	p, err := listing[*pb.Node]{
		size: r.GetPageSize(), after: r.GetPageToken(), convert: s.nodeTo, grant: (*pb.Node).GetGrant, match: match,
		ask: func(ctx context.Context, p *peer, after string, size uint32) ([]*pb.Node, string, error) {
			part := proto.CloneOf(r)
			part.PageToken, part.PageSize = after, size
			reply, err := p.ListNodes(ctx, part)
			return reply.GetNodes(), reply.GetNextPageToken(), err
		},
	}.fleet(ctx, s.server)
	return &pb.ListNodesResponse{Nodes: p.rows, NextPageToken: p.next, MissingBrokers: p.missing}, err
}

func (s operatorAPI) ListMissingNodes(ctx context.Context, r *pb.ListMissingNodesRequest) (*pb.ListMissingNodesResponse, error) {
	size, err := pageSize(r.GetPageSize())
	if err != nil {
		return nil, err
	}
	ctx, cancel := s.whileQuorate(ctx, ledgerTimeout)
	defer cancel()
	var response pb.ListMissingNodesResponse
	return &response, inTurn(ctx, s.allowance(ctx).recordScans, func() error {
		page, more, now, err := s.ledger.ListMissing(ctx, r.GetNamePrefix(), r.GetPageToken(), size)
		response.Nodes = apipb.Each(page, func(n ledger.Node) *pb.MissingNode {
			return &pb.MissingNode{Name: n.Name, Machine: n.Machine, MissingFor: durationpb.New(now.At - n.FencedAt), Lost: n.Lost()}
		})
		if more {
			response.NextPageToken = page[len(page)-1].Name
		}
		return err
	})
}

// within reports whether a value passes a filter, which lets everything through if it is empty.
func within(filter, value string) bool { return filter == "" || filter == value }

func matches(r *pb.ListNodesRequest, n *broker.NodeView) bool {
	for key, want := range r.GetLabels() {
		if got, ok := n.Labels[key]; !ok || got != want {
			return false
		}
	}
	binds := explain.Node{OfferBound: n.Usage.Bound.String(), TargetBound: n.Bound.String()}.Bound()
	return within(r.GetPool(), n.Pool) && strings.HasPrefix(n.Node, r.GetNamePrefix()) && (n.Rule.Cordon || !r.GetCordoned()) &&
		(within(r.GetBound(), binds) || r.GetBound() == n.Bound.String()) && (!r.GetShrinking() || !n.Allocated.Fits(n.Target))
}

func (s *server) nodeTo(now mono.Time, n broker.NodeView) *pb.Node {
	to := apipb.ResourcesTo
	m := &pb.Node{
		Name: n.Node, Pool: n.Pool, Broker: s.opts.Name, Machine: n.Machine, Labels: n.Labels,
		Capacity: to(n.Capacity), Services: to(n.Usage.Services), Requested: to(n.Usage.Requested), Reserve: to(n.Usage.Reserve),
		Offer: to(n.Offer), OfferBound: n.Usage.Bound.String(), Grant: apipb.GrantTo(n.Grant), PolicyBound: n.Bound.String(),
		Limit: to(n.Usage.Limit), Batch: to(n.Usage.Batch), Pressure: n.Usage.Pressure, Waiting: n.Usage.Waiting, Containers: uint32(n.Containers),
		Ushers: n.Usage.Ushers.String(), Cordoned: n.Rule.Cordon, CordonReason: n.Rule.Reason, LastReport: durationpb.New(now.Sub(n.HeardAt)),
	}
	if !n.Rule.DrainBy.IsZero() {
		m.DrainBy = timestamppb.New(n.Rule.DrainBy)
	}
	if n.RenewedAt != 0 {
		m.LastRenewal = durationpb.New(now.Sub(n.RenewedAt))
	}
	return m
}

func (s operatorAPI) GetNode(ctx context.Context, r *pb.GetNodeRequest) (*pb.GetNodeResponse, error) {
	node, err := s.node(ctx, "name", r.GetName())
	if (errors.Is(err, errNoNode) || errors.Is(err, errBrokerMissing)) && !callerOf(ctx).local {
		err = s.whyNoLink(ctx, r.GetName(), err)
	}
	return &pb.GetNodeResponse{Node: node}, err
}

func (s schedulerAPI) GetGrant(ctx context.Context, r *pb.GetGrantRequest) (*pb.GetGrantResponse, error) {
	node, err := s.node(ctx, "node", r.GetNode())
	if err == nil && !maySee(ctx, node.GetPool()) {
		return nil, errNoNode
	}
	return &pb.GetGrantResponse{Grant: node.GetGrant()}, err
}

func (s *server) node(ctx context.Context, field, name string) (node *pb.Node, err error) {
	if err := apipb.CheckName(field, name); err != nil {
		return nil, err
	}
	s.with(func(now mono.Time) {
		if n, ok := s.core.Node(name); ok {
			node = s.nodeTo(now, n)
		}
	})
	if node != nil {
		return node, nil
	}
	return findOne(ctx, s, func(ctx context.Context, p *peer) (*pb.Node, error) {
		reply, err := p.GetNode(ctx, &pb.GetNodeRequest{Name: name})
		return reply.GetNode(), err
	})
}

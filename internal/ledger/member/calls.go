package member

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"sublet.example/sublet/api"
	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/ledger"
	pb "sublet.example/sublet/proto/sublet/ledger/v1"
	"sublet.example/sublet/proto/sublet/ledger/v1/ledgerv1connect"
)

// The calls in this file need a broker's certificate. All but Ends see everything that was committed before they began.

type ledgerClient = ledgerv1connect.LedgerServiceClient

// A client's calls share two connections of maxProposals streams. The reads that schedulers can multiply wait for their turn at
// these bounds, so that commits never wait for a stream, nor behind many look-ups in the leader's log, where each is an entry.
const maxLookups, maxEndsReads = 256, 4096

func ask[Q, A any](ctx context.Context, c *Client, method func(ledgerClient, context.Context, *Q) (*A, error), request *Q) (*A, error) {
	return onLeader(ctx, c, func(ctx context.Context, r *remote) (*A, error) { return method(r.ledger, ctx, request) })
}

func askInTurn[Q, A any](
	ctx context.Context, c *Client, turns *semaphore.Weighted, method func(ledgerClient, context.Context, *Q) (*A, error), request *Q,
) (*A, error) {
	return onLeader(ctx, c, func(ctx context.Context, r *remote) (*A, error) {
		if err := turns.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer turns.Release(1)
		return method(r.ledger, ctx, request)
	})
}

// Commit commits a batch, and returns its result. Concurrent calls share their disk syncs, and may pass each other.
// A batch may be sent to more than one leader, so its verdict may be [ledger.Repeated]. After an error, it may yet apply.
func (c *Client) Commit(ctx context.Context, batch *ledger.Batch) (*ledger.Result, error) {
	response, err := ask(ctx, c, ledgerClient.Commit, commitRequest(batch))
	if err != nil {
		return nil, err
	}
	return resultFrom(response.GetResult()), nil
}

func commitRequest(batch *ledger.Batch) *pb.CommitRequest {
	return &pb.CommitRequest{Format: ledger.Format1, Reads: ledger.Format, Batch: batchTo(batch)}
}

// Ends returns up to limit of a pool's final records after a cursor, as soon as there is one. After half a second
// without any, it returns none. Call it in a loop to follow a pool. It may return [ledger.ErrExpired].
func (c *Client) Ends(ctx context.Context, pool string, after grant.Cursor, limit int) (api.Ends, error) {
	request := &pb.ReadEndsRequest{Pool: pool, After: cursorTo(after), Limit: pageLimit(limit)}
	var response *pb.ReadEndsResponse
	var err error
	if c.local != nil { // A backlog is read here, with or without a quorum. The leader is first to know of anything newer.
		response, _ = service{c.local}.readEnds(request)
	}
	if len(response.GetRecords()) == 0 {
		if response, err = askInTurn(ctx, c, c.endsReads, ledgerClient.ReadEnds, request); err != nil {
			return api.Ends{}, err
		}
	}
	if response.GetExpired() {
		return api.Ends{}, ledger.ErrExpired
	}
	return api.Ends{Records: apipb.Each(response.GetRecords(), recordFrom), Cursor: cursorFrom(response.GetCursor())}, nil
}

func pageLimit(limit int) uint32 { return uint32(min(max(limit, 1), MaxPage)) }

// Opened returns what the scheduler of a session that has been committed must know.
func (c *Client) Opened(ctx context.Context, session api.Session) (api.Opened, error) {
	m, err := ask(ctx, c, ledgerClient.ReadOpened, &pb.ReadOpenedRequest{Session: sessionTo(session)})
	if err != nil {
		return api.Opened{}, err
	}
	return api.Opened{
		Session: session, Stamp: stampFrom(m.GetStamp()), Brokers: apipb.Each(m.GetBrokers(), addressFrom),
		Unfinished: apipb.Each(m.GetUnfinished(), recordFrom), Confirmed: cursorFrom(m.GetConfirmed()), Head: cursorFrom(m.GetHead()),
		Mark: m.GetMark(), DoubtedAbove: m.GetDoubtedAbove(),
	}, nil
}

// Get returns the records of those ids that have one, in their order. It takes up to [MaxPage].
func (c *Client) Get(ctx context.Context, ids ...container.ID) ([]container.Record, error) {
	m, err := askInTurn(ctx, c, c.gets, ledgerClient.Get, &pb.GetRequest{Ids: apipb.Each(ids, text[string])})
	return apipb.Each(m.GetRecords(), recordFrom), err
}

// List returns the first limit records that match, in the order of their ids, and whether there are more.
func (c *Client) List(ctx context.Context, filter ledger.Filter, limit int) (page []container.Record, more bool, err error) {
	request := filterTo(filter)
	request.Limit = pageLimit(limit)
	m, err := ask(ctx, c, ledgerClient.List, request)
	return apipb.Each(m.GetRecords(), recordFrom), m.GetMore(), err
}

func filterTo(f ledger.Filter) *pb.ListRequest {
	return &pb.ListRequest{
		Pool: f.Pool, Node: f.Node, States: apipb.Each(f.States, number[uint32]), Reason: uint32(f.Reason), After: string(f.After),
		Killed: f.Killed, Newest: f.Newest, AfterEndedAt: f.AfterEndedAt,
	}
}

func filterFrom(m *pb.ListRequest) ledger.Filter {
	return ledger.Filter{
		Pool: m.GetPool(), Node: m.GetNode(), States: apipb.Each(m.GetStates(), number[container.State]),
		Reason: container.Reason(m.GetReason()), After: container.ID(m.GetAfter()), Killed: m.GetKilled(), Newest: m.GetNewest(),
		AfterEndedAt: m.GetAfterEndedAt(),
	}
}

// Owners returns the broker that holds each node's open link, which is zero for a node that has none.
// It takes up to [MaxPage].
func (c *Client) Owners(ctx context.Context, nodes []string) ([]api.Broker, error) {
	m, err := askInTurn(ctx, c, c.owners, ledgerClient.Owners, &pb.OwnersRequest{Nodes: nodes})
	return apipb.Each(m.GetOwners(), addressFrom), err
}

// CountMissing is [ledger.Ledger.Missing].
func (c *Client) CountMissing(ctx context.Context) (int, error) {
	m, err := ask(ctx, c, ledgerClient.Missing, &pb.MissingRequest{})
	return int(m.GetCount()), err
}

// ListMissing is [ledger.Snapshot.Missing], with the ledger's clock.
func (c *Client) ListMissing(ctx context.Context, prefix, after string, limit int) (page []ledger.Node, more bool, now api.Stamp, err error) {
	m, err := ask(ctx, c, ledgerClient.Missing, &pb.MissingRequest{Prefix: prefix, After: after, Limit: pageLimit(limit)})
	return apipb.Each(m.GetNodes(), nodeFrom), m.GetMore(), stampFrom(m.GetNow()), err
}

// Overview is all of the ledger that is small.
type Overview struct {
	Cluster        grant.ClusterID
	Now            api.Stamp
	Pools          []ledger.PoolStatus
	Peers          []ledger.Peer
	Policies       []ledger.Policy // Oldest first. The last is in force.
	Revoked        ledger.Revoked
	Nodes, Records int
	Format         uint32        // It is below [ledger.Format] until every member and broker has been upgraded.
	LeaseLimit     time.Duration // As [ledger.Limits.Lease].
}

// Overview returns the pools, brokers and policies.
func (c *Client) Overview(ctx context.Context) (Overview, error) {
	m, err := ask(ctx, c, ledgerClient.Overview, &pb.OverviewRequest{})
	return Overview{
		Cluster: grant.ClusterID(m.GetCluster()), Now: stampFrom(m.GetNow()), Pools: apipb.Each(m.GetPools(), poolStatusFrom),
		Peers: apipb.Each(m.GetPeers(), peerFrom), Policies: apipb.Each(m.GetPolicies(), policyFrom), Revoked: revokedFrom(m.GetRevoked()),
		Nodes: int(m.GetNodes()), Records: int(m.GetRecords()), Format: m.GetFormat(), LeaseLimit: time.Duration(m.GetLeaseLimit()),
	}, err
}

// Closures is [ledger.Ledger.Closures]. The limit may be one over [MaxPage].
func (c *Client) Closures(ctx context.Context, from ledger.ClosureKey, limit int) (page []ledger.Closure, total int, err error) {
	m, err := ask(ctx, c, ledgerClient.Closures, &pb.ClosuresRequest{From: closureKeyTo(from), Limit: uint32(limit)})
	return apipb.Each(m.GetClosures(), closureFrom), int(m.GetTotal()), err
}

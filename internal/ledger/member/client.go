package member

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/raftlog"
	"sublet.example/sublet/proto/fastproto"
	pb "sublet.example/sublet/proto/sublet/ledger/v1"
	"sublet.example/sublet/proto/sublet/ledger/v1/ledgerv1connect"
)

const (
	connectTimeout = time.Second
	retryEvery     = 50 * time.Millisecond
	maxResponse    = 1 << 30 // Bytes. A session opens with every unfinished record of its pool.
)

// ErrUnavailable means that no leader answered before the context ended. A commit's outcome is then unknown.
var ErrUnavailable = errors.New("the ledger is unavailable")

// ClientOptions say how to reach the members.
type ClientOptions struct {
	Members     []Peer  // At least one. The client learns of the others, and of replacements, from the leader.
	Local       *Member // The member in this process, if any. Calls to it skip the network.
	Credentials *pki.Credentials
	// Dial opens every outgoing connection; TLS goes on top. Nil means a net.Dialer.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
}

// Client sends calls to the ledger's leader. It is safe for concurrent use.
//
// It keeps a question open with every member: "tell me when you lead". So it hears of a new leader from that leader,
// at once, and never has to time out a frozen one. A call waits for a leader, and is tried again until its context
// ends; give each a deadline.
type Client struct {
	local     *Member
	transport *http.Transport
	moves     *raftlog.Moves
	ctx       context.Context
	close     context.CancelFunc
	watchers  sync.WaitGroup

	gets, owners, endsReads *semaphore.Weighted

	mu           sync.Mutex
	remotes      []*remote
	removed      []string
	heardStarted bool // A member that has passed its gate has answered.
	route        *route
}

// remote is one member, as a client sees it.
type remote struct {
	peer    Peer
	ledger  ledgerv1connect.LedgerServiceClient
	status  ledgerv1connect.StatusServiceClient
	admin   ledgerv1connect.AdminServiceClient
	forget  context.CancelFunc
	answers atomic.Bool // It answered the last question.
}

// route is one leader's term.
type route struct {
	to       *remote // Nil until a leader is known.
	standing raftlog.Standing
	ctx      context.Context // Ends when a later route replaces this one.
	end      context.CancelFunc
	lapsed   bool // The member has stopped saying that it leads. Guarded by Client.mu.
}

// NewClient starts looking for the leader. It does not wait.
func NewClient(options ClientOptions) (*Client, error) {
	if len(options.Members) == 0 {
		return nil, errors.New("members: want at least one")
	}
	for _, p := range options.Members {
		if err := p.Validate(); err != nil {
			return nil, err
		}
	}
	moves := new(raftlog.Moves)
	dial := moves.Through(Options{Dial: options.Dial}.WithDefaults().Dial)
	c := &Client{local: options.Local, moves: moves, transport: &http.Transport{
		DialTLSContext: options.Credentials.DialHTTP2(func(ctx context.Context, network, address string) (net.Conn, error) {
			ctx, cancel := context.WithTimeout(ctx, connectTimeout)
			defer cancel()
			return dial(ctx, network, address)
		}, 3*connectTimeout),
		Protocols: onlyHTTP2(), HTTP2: http2Config(), MaxConnsPerHost: 2, DisableCompression: true,
	}}
	c.gets, c.owners, c.endsReads = semaphore.NewWeighted(maxLookups), semaphore.NewWeighted(maxLookups), semaphore.NewWeighted(maxEndsReads)
	c.ctx, c.close = context.WithCancel(context.Background())
	c.mu.Lock()
	defer c.mu.Unlock()
	c.route = c.newRoute(nil, raftlog.Standing{})
	for _, p := range options.Members {
		c.addLocked(p)
	}
	return c, nil
}

// Close ends every call, and the search for the leader.
func (c *Client) Close() {
	c.close()
	c.watchers.Wait()
	c.transport.CloseIdleConnections()
}

func (c *Client) newRoute(to *remote, standing raftlog.Standing) *route {
	r := &route{to: to, standing: standing}
	r.ctx, r.end = context.WithCancel(c.ctx)
	return r
}

func (c *Client) addLocked(p Peer) {
	if slices.ContainsFunc(c.remotes, func(r *remote) bool { return r.peer.Name == p.Name }) {
		return
	}
	client, url := &http.Client{Transport: c.transport}, "https://"+p.Address
	options := connect.WithClientOptions(connect.WithReadMaxBytes(maxResponse), connect.WithCodec(fastproto.Codec{}), connect.WithAcceptCompression("gzip", nil, nil))
	r := &remote{
		peer:   p,
		ledger: ledgerv1connect.NewLedgerServiceClient(client, url, options),
		status: ledgerv1connect.NewStatusServiceClient(client, url, options),
		admin:  ledgerv1connect.NewAdminServiceClient(client, url, options),
	}
	if c.local != nil && c.local.Standing().Name == p.Name {
		r.ledger, r.status = service{c.local}, service{c.local}
	}
	var ctx context.Context
	ctx, r.forget = context.WithCancel(c.ctx)
	c.remotes = append(c.remotes, r)
	c.watchers.Go(func() { c.watch(ctx, r) })
}

func (r *remote) standing(ctx context.Context, request *pb.StatusRequest) (s raftlog.Standing, err error) {
	response, err := r.status.Status(ctx, request)
	if err == nil {
		err = json.Unmarshal(response.GetStanding(), &s)
	}
	if err == nil && s.Name != r.peer.Name {
		err = fmt.Errorf("%v answers as %q", r.peer, s.Name)
	}
	return s, err
}

func (c *Client) watch(ctx context.Context, r *remote) {
	for request := (&pb.StatusRequest{}); ctx.Err() == nil; {
		asking, cancel := context.WithTimeout(ctx, longPoll+2*connectTimeout)
		s, err := r.standing(asking, request)
		cancel()
		request = &pb.StatusRequest{AwaitLead: true}
		r.answers.Store(err == nil)
		if err != nil {
			c.miss(r)
			pause(ctx, nil, retryEvery)
			continue
		}
		c.hear(r, s)
		if s.Phase == raftlog.Leading {
			request.KnownTerm = s.Term
		}
	}
}

func (c *Client) miss(r *remote) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.route.lapsed = c.route.lapsed || c.route.to == r
}

// hear follows a leader of a later term. It follows any leader once its own has lapsed, because a
// restored cluster counts its terms afresh.
func (c *Client) hear(from *remote, s raftlog.Standing) {
	c.mu.Lock()
	defer c.mu.Unlock()
	old := c.route
	if old.to == from {
		old.lapsed = s.Phase != raftlog.Leading
	}
	same := old.to == from && s.Cluster == old.standing.Cluster && s.Term == old.standing.Term
	later := s.Cluster == old.standing.Cluster && s.Term > old.standing.Term
	if s.Phase == raftlog.Leading && !same && (later || old.to == nil || old.to == from || old.lapsed) {
		c.route = c.newRoute(from, s)
		old.end()
	}
	if s.Cluster != old.standing.Cluster && c.route != old {
		c.removed = nil
	}
	if c.route.to == nil || s.Cluster == c.route.standing.Cluster {
		c.learnLocked(s)
	}
}

// learnLocked keeps up with changes of members, so that the client outlives all that its settings name.
func (c *Client) learnLocked(s raftlog.Standing) {
	// Within one history the list only grows. But a starting member's disk may be of another, in which other members were removed.
	switch started := s.Started(); {
	case started && !c.heardStarted:
		c.removed, c.heardStarted = s.Removed, true
	case started == c.heardStarted && len(s.Removed) > len(c.removed):
		c.removed = s.Removed
	}
	for _, seat := range s.Seats {
		if !slices.Contains(c.removed, seat.Peer.Name) {
			c.addLocked(seat.Peer)
		}
	}
	for _, p := range s.Moved {
		if i := slices.IndexFunc(c.remotes, func(r *remote) bool { return r.peer.Name == p.Name }); i >= 0 {
			c.moves.Suggest(c.remotes[i].peer.Address, p.Address)
		}
	}
	c.remotes = slices.DeleteFunc(c.remotes, func(r *remote) bool {
		removed := slices.Contains(c.removed, r.peer.Name)
		if removed {
			r.forget()
		}
		return removed
	})
}

func pause(ctx context.Context, cut <-chan struct{}, d time.Duration) {
	select {
	case <-time.After(d):
	case <-cut:
	case <-ctx.Done():
	}
}

func (c *Client) view() (*route, []*remote) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.route, slices.Clone(c.remotes)
}

// ReachesAll reports whether every member answers, whether or not one leads.
func (c *Client) ReachesAll() bool {
	_, remotes := c.view()
	return !slices.ContainsFunc(remotes, func(r *remote) bool { return !r.answers.Load() })
}

// Leader returns the name of the last leader that the client heard of, or "".
func (c *Client) Leader() string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.route.standing.Name
}

var errNoLeader = errors.New("no member leads")

// onLeader tries a call until a leader answers it or ctx ends. A new leader cuts short the try on the old one.
func onLeader[T any](ctx context.Context, c *Client, call func(context.Context, *remote) (T, error)) (response T, err error) {
	last := errNoLeader
	for ctx.Err() == nil && c.ctx.Err() == nil {
		r, _ := c.view()
		if r.to != nil {
			try, cancel := context.WithCancel(ctx)
			stop := context.AfterFunc(r.ctx, cancel)
			response, err = call(try, r.to)
			stop()
			cancel()
			if err == nil || final(err) {
				return response, plain(err)
			}
			if ctx.Err() == nil {
				last = fmt.Errorf("%s: %w", r.to.peer.Name, plain(err))
			} else if errors.Is(last, errNoLeader) {
				last = fmt.Errorf("its last known leader, %s, had not finished the call in time", r.to.peer.Name)
			}
		}
		pause(ctx, r.ctx.Done(), retryEvery)
	}
	var none T
	return none, fmt.Errorf("%w: %w", ErrUnavailable, last)
}

// final reports whether a member has refused a call for what it is.
func final(err error) bool {
	switch connect.CodeOf(err) {
	case connect.CodeInvalidArgument, connect.CodeFailedPrecondition, connect.CodePermissionDenied,
		connect.CodeResourceExhausted, connect.CodeUnimplemented:
		return true
	default:
		return false
	}
}

// plain drops the RPC's code, which would mislead if a broker passed it on to its own caller.
func plain(err error) error {
	if coded, ok := errors.AsType[*connect.Error](err); ok {
		return errors.New(coded.Message())
	}
	return err
}

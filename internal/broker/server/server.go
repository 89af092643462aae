// Package server is the broker's shell: it puts a broker.Core on a real clock, and joins it to the agents' links,
// the API, the other brokers and the ledger.
//
// One lock guards the core. Whoever has an event takes the lock and delivers it, so there is no queue in front of the
// core to overflow or to wait in. Nothing done under the lock blocks: every write to the network happens outside it.
package server

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"sublet.example/sublet/api"
	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/metrics"
	"sublet.example/sublet/internal/base/netpoll"
	"sublet.example/sublet/internal/base/recent"
	"sublet.example/sublet/internal/base/share"
	"sublet.example/sublet/internal/base/store"
	"sublet.example/sublet/internal/broker"
	"sublet.example/sublet/internal/ledger"
	"sublet.example/sublet/internal/ledger/member"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/ops/console"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/mono"
)

const (
	// DefaultMaxLinks suits a broker with four cores and a limit of 20,000 open files.
	DefaultMaxLinks = 18_000
	// SpareConns is how many connections a broker accepts beyond its links: API callers, and handshakes.
	SpareConns = 1024
	// commitTimeout is when the core gives a batch up anyway.
	commitTimeout = 5 * time.Second
)

var errLeaving = errors.New("the broker is shutting down")

// Options are a broker's settings and its seams.
type Options struct {
	Name        string
	Zone        string       // Optional.
	Listener    net.Listener // Plain TCP, for links and the API. Run closes it.
	Address     string       // The host:port at which others reach Listener. Empty means its own address.
	Credentials *pki.Credentials
	Members     []member.Peer  // At least one member of the ledger.
	Local       *member.Member // The member in this process, if any. The caller starts and closes it.

	Store *store.Store // Where agents put their containers' output. Nil means nowhere.

	MaxLinks int // Zero means DefaultMaxLinks.
	// Grace is how long the broker may take to move its agents to others once Run's context ends.
	// With none, it stops as a crash would.
	Grace      time.Duration
	Metrics    net.Listener           // Optional: health, readiness and metrics, with no certificate. Run closes it.
	Collectors []prometheus.Collector // More metrics to serve there.
	Pages      http.Handler           // Serves viewers and operators on every path that is not the API's. Nil means the console.

	// Dial opens every outgoing connection; TLS goes on top. Nil means a net.Dialer.
	Dial   func(ctx context.Context, network, address string) (net.Conn, error)
	Wall   func() time.Time // The time of day, for policy. Nil means time.Now.
	Logger *slog.Logger     // Nil means slog.Default.
}

func (o *Options) fillIn() {
	if o.Address == "" {
		o.Address = o.Listener.Addr().String()
	}
	if o.MaxLinks == 0 {
		o.MaxLinks = DefaultMaxLinks
	}
	if o.Dial == nil {
		o.Dial = new(net.Dialer).DialContext
	}
	if o.Wall == nil {
		o.Wall = time.Now
	}
	if o.Logger == nil {
		o.Logger = slog.Default()
	}
}

// Check returns what would keep Run from starting.
func (o *Options) Check() error {
	if id := o.Credentials.Identity(); id.Role != pki.Broker {
		return fmt.Errorf("certs: a broker needs a broker's certificate, and this is %v", id)
	}
	return apipb.CheckName("name", o.Name)
}

type server struct {
	opts    Options
	log     *slog.Logger
	began   time.Time
	clock   func() mono.Time // Nil means mono.Now.
	ledger  *member.Client
	peers   *peers
	metrics *instruments
	history console.History
	sample  atomic.Pointer[sample]
	store   atomic.Pointer[link.StoreSeen] // Nil with no store.
	zones   atomic.Pointer[link.Zones]     // Nil with no zone.
	strays  atomic.Int64                   // Links of nodes that are in another zone.
	telling atomic.Pointer[telling]        // Nil without the ledger.

	storeFault atomic.Pointer[error] // Of the last look at the store.

	allowances allowances
	specBytes  *share.Bound
	changing   chan struct{} // Holds the turn to change the policy.
	routes     recent.Map[container.ID, route]

	liveUsage nodeReplies[link.UsageReply]
	logChunks nodeReplies[link.LogChunk]
	inputAcks nodeReplies[link.InputAck]

	execReplies execReplies
	spares      *spares
	warnings    *rate.Limiter
	informed    chan struct{} // Closed once the ledger has said which certificates are revoked.
	leaving     atomic.Bool
	// peerHasLedger is what the others said when this broker last asked, in an outage.
	peerHasLedger atomic.Bool

	mu      sync.Mutex
	core    *broker.Core
	alarm   *time.Timer // Flushes the core at alarmAt.
	alarmAt mono.Time
	ends    map[string]uint64 // By reason.
	revoked ledger.Revoked    // What the credentials have been told.

	overload overload
	turns    turns
}

// Run serves until ctx ends, and then for at most Options.Grace. It does not wait for the ledger before it listens.
func Run(ctx context.Context, opts Options) error {
	defer closeListeners(opts)
	if err := opts.Check(); err != nil {
		return err
	}
	opts.fillIn()
	client, err := member.NewClient(member.ClientOptions{
		Members: opts.Members, Local: opts.Local, Credentials: opts.Credentials, Dial: opts.Dial,
	})
	if err != nil {
		return err
	}
	defer client.Close()
	life, end := context.WithCancel(context.WithoutCancel(ctx))
	defer end()
	group, life := errgroup.WithContext(life)
	s := newServer(life, opts, client)
	s.log.Info("broker listening", "name", opts.Name, "address", opts.Address, "max_links", opts.MaxLinks)

	if opts.Store != nil {
		s.store.Store(new(link.StoreSeen))
		group.Go(func() error { return s.watchStore(life) })
	}
	calls := s.openPort()
	group.Go(func() error { return s.serveHTTP(life, calls, s.apiHandler()) })
	group.Go(func() error { return s.keepTime(life) })
	group.Go(func() error { return s.keepLinksThroughOutages(life) })
	group.Go(func() error { return s.keepBalance(life) })
	group.Go(func() error { return s.borrowRevoked(life) })
	group.Go(func() error { return s.tellRevoked(life) })
	group.Go(func() error { return s.shareRecords(life) })
	group.Go(func() error { return s.keepHistory(life) })
	if opts.Metrics != nil {
		group.Go(func() error { return metrics.Serve(life, opts.Metrics, s.ready, s.metrics.collectors(s)...) })
	}
	select {
	case <-ctx.Done():
		s.leave(life)
	case <-life.Done():
	}
	end()
	_ = calls.Close()
	s.peers.transport.CloseIdleConnections()
	return group.Wait()
}

func closeListeners(opts Options) {
	_ = opts.Listener.Close()
	if opts.Metrics != nil {
		_ = opts.Metrics.Close()
	}
}

func newServer(life context.Context, opts Options, client *member.Client) *server {
	s := &server{
		opts: opts, log: opts.Logger, began: time.Now(), ledger: client, peers: newPeers(&opts),
		metrics: newInstruments(), specBytes: share.New(maxSpecBytes), changing: make(chan struct{}, 1),
		spares: newSpares(opts.MaxLinks), informed: make(chan struct{}),
		warnings: rate.NewLimiter(1, 20), ends: map[string]uint64{},
	}
	if opts.Pages == nil {
		s.opts.Pages = s.console()
	}
	s.turns.byPool = map[string]*semaphore.Weighted{}
	s.prepareForOverload(netpoll.Backlog, client.ReachesAll)
	self := api.Broker{Name: opts.Name, Address: opts.Address}
	s.core = broker.New(broker.Config{Self: self, MaxLinks: opts.MaxLinks, Pace: broker.DefaultPace, Warn: s.warnSpares}, func(b *ledger.Batch) {
		go s.commit(life, b)
	})
	s.alarm = time.AfterFunc(math.MaxInt64, func() { s.with(func(mono.Time) { s.alarmAt = 0 }) })
	return s
}

func (s *server) now() mono.Time {
	if s.clock != nil {
		return s.clock()
	}
	return mono.Now()
}

// with gives the core to f, and then lets it send what has become due.
func (s *server) with(f func(now mono.Time)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := s.now()
	f(now)
	s.flushLocked(now)
}

func (s *server) flushLocked(now mono.Time) {
	s.core.Flush(now)
	if at := s.core.FlushAt(); at != s.alarmAt {
		if s.alarmAt = at; at == 0 {
			s.alarm.Stop()
		} else {
			s.alarm.Reset(at.Sub(now))
		}
	}
}

// commit carries one batch to the ledger. The core bounds how many are under way.
func (s *server) commit(ctx context.Context, b *ledger.Batch) {
	limited, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	began := time.Now()
	result, err := s.ledger.Commit(limited, b)
	switch {
	case ctx.Err() != nil:
	case err != nil:
		s.with(func(now mono.Time) { s.core.Failed(now, b) })
		s.log.Debug("commit failed", "cause", err)
	default:
		s.metrics.commitSeconds.Observe(time.Since(began).Seconds())
		leader := s.ledger.Leader()
		s.with(func(now mono.Time) {
			s.core.Led(leader)
			s.core.Committed(now, b, result)
			s.turns.wakeLocked()
			if result.Tick != nil {
				s.followRevocations(now)
			}
		})
	}
}

// followRevocations runs under the lock, so no link or call is served between a tick and its revocations.
func (s *server) followRevocations(now mono.Time) {
	if r := s.core.Revoked(); r.Version != s.revoked.Version || !slices.Equal(r.Serials, s.revoked.Serials) {
		s.revoked = r
		s.opts.Credentials.SetRevoked(pki.FromBroker, r.Serials)
	}
	if !s.isInformed() && s.core.Ready(now) != broker.ErrUnavailable { //nolint:errorlint // It is not wrapped.
		close(s.informed)
		s.opts.Credentials.Uninformed.Store(false)
	}
}

func (s *server) isInformed() bool {
	select {
	case <-s.informed:
		return true
	default:
		return false
	}
}

// keepTime steps the core, and logs each change of its readiness.
func (s *server) keepTime(ctx context.Context) error {
	ticker := time.NewTicker(broker.StepEvery)
	defer ticker.Stop()
	var told grant.ClusterID // The last that was said to have been rolled back.
	for was := broker.ErrUnavailable; ctx.Err() == nil; _, _ = await(ctx, ticker.C) {
		var status broker.Status
		s.with(func(now mono.Time) {
			s.observeLoadLocked(now)
			s.core.Step(now, s.opts.Wall())
			s.turns.wakeLocked()
			status = s.core.Status(now)
		})
		if status.SinceRollback > 0 && status.SinceRollback < rollbackShownFor && status.Cluster != told {
			told = status.Cluster
			s.log.Error("the ledger: " + rolledBack)
		}
		problem := status.NotReady
		switch {
		case problem == nil && was != nil:
			s.log.Info("broker ready", "leader", s.ledger.Leader())
		case problem != nil && was == nil && !s.leaving.Load():
			s.log.Warn("broker not ready", "cause", problem)
		}
		was = problem
	}
	return nil
}

func (s *server) status() (status broker.Status) {
	s.with(func(now mono.Time) { status = s.core.Status(now) })
	return status
}

// ready returns nil if the broker takes links and work, and otherwise why not.
func (s *server) ready() error {
	if s.leaving.Load() {
		return errLeaving
	}
	return s.status().NotReady
}

func (s *server) directory() (list []api.Broker) {
	s.with(func(mono.Time) { list = s.core.Brokers() })
	return list
}

// warn is for what a peer can cause at will. Past its rate, only the metrics count it.
func (s *server) warn(message string, args ...any) {
	if s.warnings.Allow() {
		s.log.Warn(message, args...)
	}
}

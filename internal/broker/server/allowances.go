package server

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"sublet.example/sublet/internal/broker"
	"sublet.example/sublet/internal/broker/policy"
	"sublet.example/sublet/internal/pki"
	rpc "sublet.example/sublet/proto/sublet/v1/subletv1connect"
)

// kind is a set of calls that have allowances of their own. Its limits hold for each allowance.
type kind struct {
	name             string
	calls, perSecond int // Calls are those under way.
	watchers         int
}

// Each role has a kind, so that dashboards can't crowd out a scheduler, or the operator who wants to stop it.
var ofRole = map[pki.Role]kind{
	pki.Scheduler: {"calls from the role scheduler", 4096, 20_000, 0},
	pki.Broker:    {"calls from the role broker", 256, 500, broker.MaxWatchers / 8},
	pki.Operator:  {"calls from the role operator", 256, 500, broker.MaxWatchers / 8},
	pki.Viewer:    {"calls from the role viewer", 256, 200, broker.MaxWatchers / 4},
	pki.Authority: {"calls from the role authority", 64, 500, 0},
}

// Some calls are apart from their role's. Each `sublet run` waits for output, each exec always has a read waiting, and
// busy pipes write all the time. And the stop switch must work whatever else is going on.
var (
	outputReads = kind{"reads of output", maxOutputReads + maxOutputWaits, 2000, maxOutputWaits}
	stopCalls   = kind{"calls of the stop switch", 64, 100, 0}

	paidApart = map[string]kind{
		rpc.SchedulerServiceReadLogsProcedure: outputReads,
		rpc.ExecServiceExecProcedure:          {"calls of exec", 512, 2000, 0},
		rpc.InputServiceWriteInputProcedure:   {"writes of input", 256, 2000, 0},
		rpc.OperatorServiceSetStopProcedure:   stopCalls,
	}
)

// A pool's work dies unless its scheduler can make these calls, so each pool has an allowance for each kind, on which
// nothing else draws. The feed of grants is among them because it brings the stamps that heartbeats echo.
var (
	opens     = kind{"openings of a session", 32, 100, 0}
	endsReads = kind{"reads of ends", 256, 20_000, 0}

	paidByPool = map[string]kind{
		rpc.SchedulerServiceOpenSessionProcedure:       opens,
		rpc.SchedulerServiceOpenSessionStreamProcedure: opens,
		rpc.SchedulerServiceHeartbeatProcedure:         {"heartbeats", 256, 200, 0},
		rpc.SchedulerServiceWatchGrantsProcedure:       {"feeds of grants", 256, 2000, 256},
		rpc.SchedulerServiceReadEndsProcedure:          endsReads,
		rpc.SchedulerServiceFollowEndsProcedure:        endsReads,
	}
)

// allocateStreams are apart from a scheduler's other calls, many of which it makes for its teams. A client gives up
// its feed of grants together with its stream.
var allocateStreams = kind{"streams of allocations", 4096, 20_000, 0}

// payer names an allowance.
type payer struct {
	kind
	whose string // Empty if all callers share it.
}

// payerOf returns who pays for a call before its body is read. Schedulers share nothing, so each certificate's holder pays for
// itself. A call in paidByPool moves on to its pool's allowance, and only there counts against a rate.
func payerOf(who caller, r *http.Request) payer {
	if k, ok := paidApart[r.URL.Path]; ok {
		return payer{k, who.whose}
	}
	if r.URL.Path == rpc.OperatorServiceGetPolicyProcedure && who.charged == pki.Operator && r.Header.Get(policy.ForStopHeader) != "" {
		return payer{kind: stopCalls}
	}
	p := payer{ofRole[who.charged], who.whose}
	if who.charged != pki.Scheduler {
		return p
	}
	if k, ok := paidByPool[r.URL.Path]; ok {
		p.name, p.perSecond, p.watchers = k.name, math.MaxInt32, k.watchers
	} else if r.URL.Path == rpc.SchedulerServiceAllocateStreamProcedure {
		p.kind = allocateStreams
	}
	return p
}

// allowance is what one payer may take of a broker.
type allowance struct {
	calls    *semaphore.Weighted
	rate     *rate.Limiter
	watchers *semaphore.Weighted
	// Reads under way that visit every node of this broker, and every record of the ledger.
	nodeScans, recordScans *semaphore.Weighted
	complaint              rate.Sometimes
	outputReads            atomic.Int32 // Under way, and not waiting for output.
}

// allowances makes each on first use. There are a few for each pool of the ledger's, and for each scheduler of the authority's.
type allowances struct {
	mu  sync.Mutex
	all map[payer]*allowance
}

func (a *allowances) of(p payer) *allowance {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.all == nil {
		a.all = map[payer]*allowance{}
	}
	if a.all[p] == nil {
		a.all[p] = &allowance{
			calls: semaphore.NewWeighted(int64(p.calls)), rate: rate.NewLimiter(rate.Limit(p.perSecond), 2*p.perSecond),
			watchers: semaphore.NewWeighted(int64(p.watchers)), nodeScans: semaphore.NewWeighted(1), recordScans: semaphore.NewWeighted(1),
			complaint: rate.Sometimes{Interval: 10 * time.Second},
		}
	}
	return a.all[p]
}

// charge is the allowance of which a call under way holds one.
type charge struct{ *allowance }

func (c *charge) release() { c.calls.Release(1) }

// take takes one of a payer's calls, unless it returns an error.
func (s *server) take(p payer, who caller) (*allowance, error) {
	a := s.allowances.of(p)
	if a.rate.Allow() && a.calls.TryAcquire(1) {
		return a, nil
	}
	err := fmt.Errorf("too many %s", p.name)
	if p.whose != "" {
		err = fmt.Errorf("%w for %s", err, p.whose)
	}
	s.metrics.turnedAway.WithLabelValues(connect.CodeResourceExhausted.String()).Inc()
	a.complaint.Do(func() { s.log.Warn("calls are being refused", "cause", err, "caller", who.Identity) })
	return nil, connect.NewError(connect.CodeResourceExhausted, err)
}

// admitToPool is checkPool for a call in paidByPool. If it is a scheduler's, the pool pays for it from now on.
func (s *server) admitToPool(ctx context.Context, pool string) error {
	who := callerOf(ctx)
	if err := checkPool(ctx, pool); err != nil || who.charged != pki.Scheduler {
		return err
	}
	if !slices.ContainsFunc(s.status().Pools, func(p broker.PoolView) bool { return p.Name == pool }) {
		return nil // The call is about to fail, and must leave no allowance behind.
	}
	a, err := s.take(payer{paidByPool[who.path], "pool " + pool}, who)
	if err == nil {
		who.charge.release()
		who.charge.allowance = a
	}
	return err
}

func (s *server) allowance(ctx context.Context) *allowance { return callerOf(ctx).charge.allowance }

// inTurn runs f once it has the turn.
func inTurn(ctx context.Context, turn *semaphore.Weighted, f func() error) error {
	if err := turn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer turn.Release(1)
	return f()
}

package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"sublet.example/sublet/internal/lab/bench/metal"
	"sublet.example/sublet/internal/lab/judge/history"
	"sublet.example/sublet/internal/lab/judge/report"
	"sublet.example/sublet/internal/lab/kit/child"
	"sublet.example/sublet/internal/lab/kit/reserve"
	"sublet.example/sublet/internal/lab/scenario"
	"sublet.example/sublet/internal/lab/simnode"
	"sublet.example/sublet/internal/ledger/member"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/mono"
)

// For [Options.Tail].
const shortestTail, defaultTail = 2 * time.Second, time.Minute

// Run is one machine's part of a run.
type Run struct {
	opts     Options
	scenario *scenario.Scenario
	head     *history.Run
	plan     Plan
	real     *metal.Place  // Nil unless this part runs real nodes.
	tasks    *metal.Place  // Makes the tasks real commands. Nil if no part runs real nodes.
	index    int           // Of this part.
	demo     bool          // The scheduler listens on the plan's first port, which a run of one part leaves free.
	killed   func(*worker) // See worker.killed. Only a demo has one.

	dir         string // Holds everything that the part writes, unless the history is kept elsewhere.
	history     string // Empty if none is recorded.
	caDir       string
	ca          *pki.CA
	sweeper     *child.Process   // Nil if there is nothing to remove.
	credentials *pki.Credentials // For talking to the ledger, and to the other parts.
	ledger      *member.Client   // Nil in a part with no server.
	fail        context.CancelCauseFunc

	start  time.Time
	origin mono.Time     // The same instant as start.
	joined time.Duration // When this part's workers were up. It is negative unless the part was started late.

	harness   []int     // The CPUs of all but the servers. Nil if servers have none of their own.
	workers   []*worker // All of the below.
	servers   []*worker
	scheduler *worker // Nil except at the centre.
	nodes     []*worker

	account account
	saying  sync.Mutex
}

// New checks the options and the scenario, and changes nothing. Its errors are the caller's mistakes.
func New(opts Options) (*Run, error) {
	s, err := opts.check()
	if err != nil {
		return nil, err
	}
	opts.Progress, opts.Tail = cmp.Or(opts.Progress, io.Discard), cmp.Or(opts.Tail, defaultTail)
	r := &Run{opts: opts, scenario: s, head: simnode.Describe(s, history.Bench, opts.Policy, opts.Source.Scale)}
	if part := opts.Part; part != nil {
		if r.ca, err = pki.LoadCA(part.CA); err != nil {
			return nil, fmt.Errorf("ca: %w", err)
		}
		r.caDir, r.index, r.head.ClockError = part.CA, part.Index, part.ClockError
		r.setStart(part.Start)
		r.plan = newPlan(part.Hosts, part.Port, s.Brokers, s.Members, opts.LedgerApart)
	} else {
		port, err := reserve.Ports(portsNeeded(s.Brokers))
		if err != nil {
			return nil, err
		}
		r.plan = newPlan([]string{loopback}, port, s.Brokers, s.Members, opts.LedgerApart)
	}
	r.head.Members = len(r.plan.members())
	if err := r.placeRealNodes(); err != nil {
		return nil, err
	}
	return r, nil
}

// Execute runs this part to its end. Only the centre returns a report; the other parts have sent it their results.
// However it ends, no worker is left.
func (r *Run) Execute(ctx context.Context) (_ *report.Report, err error) {
	ctx, r.fail = context.WithCancelCause(ctx)
	defer func() { err = errors.Join(err, r.close()) }()
	if err := r.open(); err != nil {
		return nil, err
	}
	r.history = cmp.Or(r.opts.History, filepath.Join(r.dir, "history"))
	if r.index != centre {
		return nil, r.contribute(ctx)
	}
	return r.conclude(ctx)
}

// open makes the part's folder and, on one machine, its CA.
func (r *Run) open() (err error) {
	var temporary string
	if r.opts.Keep == "" {
		if temporary, err = os.MkdirTemp("", "sublet-"); err != nil {
			return err
		}
	}
	if r.dir = cmp.Or(r.opts.Keep, temporary); temporary != "" || r.real != nil {
		if r.sweeper, err = child.Start(child.Spec{Args: []string{WorkerCommand}, Env: workerEnv(), Survive: true}); err != nil {
			return err
		}
		if err := r.sweeper.Send(job{Role: roleSweeper, Dir: temporary, Real: r.real}); err != nil {
			return err
		}
	}
	if r.real != nil {
		if err := r.real.Prepare(r.scenario, r.opts.Progress); err != nil {
			return fmt.Errorf("real: %w", err)
		}
	}
	if err := os.MkdirAll(filepath.Join(r.dir, "logs"), 0o700); err != nil {
		return err
	}
	if r.ca == nil {
		if r.ca, err = pki.NewCA(); err != nil {
			return err
		}
		r.caDir = filepath.Join(r.dir, "ca")
		if err := r.ca.Save(r.caDir); err != nil {
			return err
		}
	}
	r.credentials, err = issue(r.ca, pki.Request{Identity: pki.Identity{Role: pki.Broker, Name: "bench"}})
	if err != nil || !r.plan.hasServer(r.index) {
		return err
	}
	return r.watchLedger()
}

func (r *Run) close() (err error) {
	r.fail(nil)
	for _, w := range r.workers {
		w.kill()
	}
	if r.ledger != nil {
		r.ledger.Close()
	}
	if err = r.real.Sweep(); r.opts.Keep == "" && r.dir != "" {
		err = errors.Join(err, os.RemoveAll(r.dir))
	}
	if r.sweeper != nil {
		r.sweeper.Kill()
	}
	return err
}

// setSharing turns overcommit off in the fleet's policy, if the scenario says so.
func (r *Run) setSharing(ctx context.Context) error {
	if r.scenario.Sharing.Overcommits() || r.index != centre {
		return nil
	}
	if err := r.awaitLedger(ctx); err != nil {
		return err
	}
	return r.setPolicy(ctx, "bench", "pools: [{name: "+pool+", overcommit: false}]")
}

// perform starts the workers, sees them through the scenario and its tail, and ends them. It returns when the run ended.
func (r *Run) perform(ctx context.Context, drained func(context.Context) error) (time.Duration, error) {
	if err := r.launchCluster(ctx); err != nil {
		return 0, err
	}
	if err := r.setSharing(ctx); err != nil {
		return 0, err
	}
	if err := r.launchLoad(ctx); err != nil {
		return 0, err
	}
	if r.opts.Console {
		if err := r.admitVisitors(ctx); err != nil {
			return 0, err
		}
	}
	during, stop := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	for _, task := range []func(context.Context) error{r.inflict, r.measure, r.showProgress} {
		tasks.Go(func() {
			if err := task(during); err != nil && during.Err() == nil {
				r.fail(err)
			}
		})
	}
	end, err := r.awaitEnd(ctx, drained)
	stop()
	tasks.Wait()
	if err != nil {
		return 0, err
	}
	r.showCosts(end)
	return end, r.finish(ctx)
}

// awaitEnd waits out the duration, and the tail until drained returns or the tail is at its longest.
func (r *Run) awaitEnd(ctx context.Context, drained func(context.Context) error) (time.Duration, error) {
	const glanceAge = 2 * time.Second
	if err := r.sleepUntil(ctx, r.scenario.Duration+glanceAge); err != nil {
		return 0, err
	}
	limit := r.scenario.Duration + r.opts.Tail
	tail, cancel := context.WithTimeout(ctx, limit-r.now())
	defer cancel()
	if drained(tail) != nil {
		return limit, r.sleepUntil(ctx, limit)
	}
	return r.now(), nil
}

// awaitDrained returns once neither the scheduler nor this part's nodes know of any container.
func (r *Run) awaitDrained(ctx context.Context) error {
	for g, whole := r.glance(); !whole || g.Running > 0 || g.Unfinished > 0; g, whole = r.glance() {
		if err := sleep(ctx, 100*time.Millisecond); err != nil {
			return err
		}
	}
	return nil
}

// finish stops the nodes first, so that the ends that they reported last still reach the scheduler.
func (r *Run) finish(ctx context.Context) error {
	const lastEnds = time.Second
	var nodes errgroup.Group
	for _, w := range r.nodes {
		nodes.Go(w.finish)
	}
	errs := []error{nodes.Wait(), sleep(ctx, lastEnds+r.head.ClockError)}
	if r.scheduler != nil {
		errs = append(errs, r.scheduler.finish())
	}
	for _, w := range r.servers {
		if r.opts.Profile {
			errs = append(errs, w.finish())
		}
		w.kill()
	}
	return errors.Join(errs...)
}

func (r *Run) setStart(start time.Time) {
	r.start, r.origin = start, mono.Now().Add(time.Until(start))
}

// now returns the time of the run.
func (r *Run) now() time.Duration { return mono.Now().Sub(r.origin) }

func (r *Run) sleepUntil(ctx context.Context, at time.Duration) error { return sleep(ctx, at-r.now()) }

package replay

import (
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/batch/queue"
	"sublet.example/sublet/internal/broker/policy"
	"sublet.example/sublet/internal/lab/judge/report"
	"sublet.example/sublet/internal/lab/scenario"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/node/planner"
)

// Search tries the trials of count seeds from first on, several at a time. It gives each result to tried, from any goroutine.
func Search(ctx context.Context, draw func(seed uint64) Trial, first, count uint64, cpus int, tried func(seed uint64, r *report.Report, failure error)) error {
	var group errgroup.Group
	group.SetLimit(cpus)
	for i := uint64(0); i < count && ctx.Err() == nil; i++ {
		group.Go(func() error {
			if r, err := draw(first+i).Run(ctx, Options{}); ctx.Err() == nil {
				tried(first+i, r, err)
			}
			return nil
		})
	}
	return errors.Join(group.Wait(), ctx.Err())
}

// Run plays a trial on one CPU. It fails if a promise breaks, a core panics, or the system does not recover once
// the faults have healed. There is no report after a panic.
func (t Trial) Run(ctx context.Context, o Options) (r *report.Report, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("panic: %v\n%s", cause, debug.Stack())
		}
	}()
	s, err := scenario.Parse("search", []byte(t.Scenario))
	if err != nil {
		return nil, err
	}
	if t.hostile {
		o.Policy, o.Lending = "hostile", planner.Bounded(hostileMaker(t.Seed))
	}
	watch := recovery{mayStandEmpty: t.MayStandEmpty}
	var rules ledgerRules
	o.CPUs, o.Mischief, o.Past = 1, t.Mischief, t.Past
	o.prepare = func(w *world) {
		watch.begin(w)
		rules.begin(w)
		if trace, ok := o.Also.(*Trace); ok {
			trace.world = w
		}
	}
	if r, err = Run(ctx, s, o); err != nil {
		return nil, err
	}
	if len(r.Evidence) > 0 {
		e := r.Evidence[0]
		return r, fmt.Errorf("%s on %s at %.3f s: %s", e.Violation, e.Node, e.AtSeconds, e.Evidence)
	}
	return r, errors.Join(r.Err(), rules.broken, watch.verdict())
}

// recovery requires progress of a world whose faults have healed.
type recovery struct {
	world  *world
	linked error

	mayStandEmpty bool
}

func (r *recovery) begin(w *world) {
	r.world = w
	// With one CPU the nodes stand still while the control plane runs, so it may look at them.
	w.control.agenda.at(w.scenario.Duration-time.Second, func() { r.linked = r.checkLinks() })
}

func (r *recovery) checkLinks() error {
	inForce, err := policy.Parse(r.world.control.log.ledger.Policy().Source)
	if err != nil {
		return err
	}
	for _, p := range r.world.control.schedulers {
		if !p.client.CaughtUp() {
			return fmt.Errorf("no recovery: the scheduler of pool %s has no session", p.pool)
		}
		for _, n := range r.world.nodes {
			switch seen := p.client.Node(n.name); {
			case n.core == nil || !n.gate.clear(): // Its fault is for good.
			case inForce.PoolOf(n.labels()).Name == p.pool:
				err = errors.Join(err, r.checkNode(p, n))
			case seen != nil && !seen.Grant.Target.IsZero():
				return fmt.Errorf("no recovery: the scheduler of pool %s holds a grant of %s, which is another's", p.pool, n.name)
			}
		}
	}
	return err
}

func (r *recovery) checkNode(p *schedulerProcess, n *node) error {
	if age := n.machine.Now().Sub(n.machine.Armed().LeaseStart); age > link.Silence {
		return fmt.Errorf("no recovery: the lease of %s is %v old", n.name, age)
	}
	known, _ := r.world.control.log.ledger.Node(n.name)
	seen := p.client.Node(n.name)
	if seen == nil || seen.Grant.Version.Epoch != known.Epoch || seen.Grant.Version.Counter == 0 {
		return fmt.Errorf("no recovery: the scheduler has no grant of epoch %d of %s", known.Epoch, n.name)
	}
	stalled := p.tap.startedAt < r.world.scenario.Duration-calm/2 && p.core.Counts().ByState[queue.Queued] > 0
	if stalled && !r.mayStandEmpty && seen.Grant.Allocated.IsZero() && !r.onlyLargerTasksWait(p, seen.Grant.Target) {
		return fmt.Errorf("no recovery: tasks wait and %s is empty, but none has started since %v", n.name, p.tap.startedAt)
	}
	return nil
}

// onlyLargerTasksWait reports whether a target has room for some of the scenario's tasks, but for none that waits.
// A backlog fills up with those that don't fit.
func (r *recovery) onlyLargerTasksWait(p *schedulerProcess, target grant.Resources) bool {
	for id, t := range p.stored {
		if now, ok := p.core.Get(id); ok && now.State == queue.Queued && t.Shape.Request.Fits(target) {
			return false
		}
	}
	return slices.ContainsFunc(r.world.scenario.Batch.Lines, func(l scenario.Line) bool { return l.Request.Fits(target) })
}

// verdict also looks for room that nothing will ever give back.
func (r *recovery) verdict() error {
	w := r.world
	if r.linked != nil {
		return r.linked
	}
	if !w.ended() {
		return errors.New("no recovery: an hour after the duration, some container has not ended or the scheduler has not heard")
	}
	for _, pool := range w.control.log.ledger.Pools() {
		if pool.Live > 0 {
			return fmt.Errorf("a leak: the ledger holds %d unfinished records of an empty fleet", pool.Live)
		}
	}
	for _, n := range w.nodes {
		for _, b := range w.control.brokers {
			if g, ok := b.core.Grant(n.name); ok && !g.Allocated.IsZero() {
				return fmt.Errorf("a leak: %s counts %v on %s, which is empty", b.address, g.Allocated, n.name)
			}
		}
	}
	return nil
}

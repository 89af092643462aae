//go:build linux

package linux

import (
	"cmp"
	"errors"
	"fmt"
	"sync/atomic"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/control"
	"sublet.example/sublet/internal/node/decoy"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

// enforcer is the part of a [host.Enforcer] that the agent and the keeper share.
type enforcer struct {
	scope    Scope
	table    *control.Table
	gauge    *gauge
	throttle *throttle
	crowding crowding
	stuck    stuckWatch
	memory   memoryCap
	cache    cacheCap
	dying    *cgroup.Limiter // Of the group that victims die in.
	disk     diskLimit
	alarm    *alarm
	decoy    decoy.Decoy
	rivals   atomic.Pointer[rivals] // As of the last sample.
	wake     chan struct{}
	repairs  atomic.Uint64

	forChores atomic.Int64 // A grant.MilliCPU, as of the last step.

	writersChangedAt mono.Time // See [Host.boundDirty].

	// These are as of the last sample.
	droppable droppable
	unheld    grant.Bytes // Charged to batch, and held by no container.
	outlook   outlook
}

// newEnforcer takes the path of sublet-keeper.
func newEnforcer(scope Scope, launcher string) (*enforcer, error) {
	e := &enforcer{scope: scope, disk: diskLimit{scope: scope}, wake: make(chan struct{}, 1)}
	e.memory.group, e.memory.repairs = scope.batch(), &e.repairs
	e.rivals.Store(&rivals{})
	e.decoy = decoy.Decoy{Launcher: launcher, Padding: func() grant.Bytes { return e.rivals.Load().padding() }}
	var err error
	if e.gauge, err = openGauge(scope); err != nil {
		return nil, err
	}
	e.alarm, err = newAlarm(e.nudge)
	if err != nil {
		e.gauge.close()
		return nil, err
	}
	if err := e.attach(); err != nil {
		e.close()
		return nil, err
	}
	return e, nil
}

// nudge asks for a step at once.
func (e *enforcer) nudge() {
	select {
	case e.wake <- struct{}{}:
	default:
	}
}

// attach opens batch's files.
func (e *enforcer) attach() error {
	limiter, err := e.scope.batch().Limiter()
	if err != nil {
		return err
	}
	e.memory.close()
	e.memory.limiter, e.memory.memory = limiter, 0
	throttle, err := openThrottle(e.scope, &e.repairs)
	if err != nil {
		return err
	}
	e.throttle.close()
	e.throttle = throttle
	if limiter, err = e.scope.dying().Limiter(); err != nil {
		return err
	}
	e.dying.Close()
	e.dying = limiter
	meter, err := openBatchMeter(e.scope)
	if err != nil {
		return err
	}
	e.gauge.setBatch(meter)
	forAlarm, err := openBatchGauge(e.scope)
	if err != nil {
		return err
	}
	e.alarm.use(forAlarm)
	return nil
}

func (e *enforcer) close() {
	e.alarm.close()
	e.decoy.Close()
	e.cache.most.Store(int64(never))
	e.throttle.close()
	e.memory.close()
	e.dying.Close()
	e.gauge.close()
}

// makeGroups makes batch's groups, and gives batch the lowest priorities before any process is in it. It leaves the
// quota and the cap of a group that is there, so that they stay in force across a restart.
func makeGroups(s Scope) error {
	batch, dying := s.batch(), s.dying()
	fresh := !batch.Exists()
	pids, err := PIDLimit()
	if err := cmp.Or(err, batch.Make(), dying.Make()); err != nil {
		return err
	}
	limiter, err := batch.Limiter()
	if err != nil {
		return err
	}
	defer limiter.Close()
	_, err = limiter.KeepPriority(cgroup.Idle)
	if fresh {
		err = cmp.Or(err, batch.SetQuota(cgroup.QuotaFor(0)), batch.SetMemory(capSlack))
	}
	batch.LowerIO()
	// systemd turns off the controllers in the root that no unit needs, unless a group beneath passes them on.
	return cmp.Or(err, batch.SetPIDs(pids/pidsShare), dying.SetPIDs(pids/pidsShare), batch.DenySwap(), batch.Delegate(cgroup.IO))
}

func (e *enforcer) sample(s *host.Sample, found *Findings) error {
	if err := e.gauge.sample(s, found); err != nil {
		return err
	}
	unheld, stray := e.table.Measure(s.At, &e.gauge.last.batch, e.gauge.batch.live.Memory)
	e.unheld, s.BatchMemory, s.OtherMemory = unheld, s.BatchMemory-stray, s.OtherMemory+stray
	s.StrayMemory = stray
	if !found.Floor.CountsActiveCache { // A kubelet would evict a service for such cache, sooner than the kernel would drop it.
		claim, _ := e.table.Claim()
		e.droppable.excuse(s, claim, e.gauge.services.list, &e.gauge.last)
	}
	e.outlook = outlookOf(s, &e.gauge.last)
	e.rivals.Store(&rivals{e.scope.Parent, found.Services, s.Capacity.Memory})
	return nil
}

// Containers implements [host.Enforcer].
func (e *enforcer) Containers() []host.Container { return e.table.Containers() }

// Kill implements [host.Enforcer].
func (e *enforcer) Kill(id container.ID, why container.End) { e.table.Kill(id, why) }

// Enforce implements [host.Enforcer].
func (e *enforcer) Enforce(l host.Limits) error { return e.enforce(l, never) }

// enforce takes how far batch may grow, at most, before the next step must come.
func (e *enforcer) enforce(l host.Limits, headroom grant.Bytes) error {
	now, last := mono.Now(), &e.gauge.last
	victims := cgroup.Idle
	if l.Hurry {
		victims = cgroup.Highest
	}
	if l.Hurry || e.table.SlowToDie(now) {
		e.disk.hurry(now)
	}
	_, victimsErr := e.dying.KeepPriority(victims)
	lifted := e.table.Hurry(now, l.Hurry)
	heldUp := lifted == 0 && e.mayHoldUpService(now)
	e.table.Loosen(heldUp)
	headroom = min(headroom, e.table.Bound(now, &l, lifted > 0))
	claim, dying := e.table.Claim()
	cpuErr := e.limitCPU(now, l.CPU, l.OwedSince, lifted, claim > 0, heldUp)
	trimmed := e.trimmed(l.Cache, last.batch)
	cacheErr := e.cache.follow(e.memory.group, e.memory.limiter, trimmed, &last.batch)
	e.table.TrimNames(l.Names)
	memoryErr := e.memory.follow(l.Memory+e.unheld, last.batch.Used, claim+e.unheld, dying)
	if trimmed < l.Memory+e.unheld { // The cap must rise before growth has pushed out all the cache.
		headroom = min(headroom, l.Cache/32)
	}
	if claim == 0 {
		e.alarm.stop() // There is nothing to take back.
	} else {
		e.decoy.Keep(e.scope.dying())
		to := e.outlook.thresholdsFor(&l, last, headroom)
		if e.table.Undecided(now) || now.Sub(e.writersChangedAt) < host.Step { // The alarm can't see one write over cached pages.
			to.at = now.Add(hurriedStep)
		}
		e.alarm.set(to, last)
	}
	if err := errors.Join(cpuErr, memoryErr, cacheErr, victimsErr); err != nil {
		return fmt.Errorf("limiting batch: %w", err)
	}
	return nil
}

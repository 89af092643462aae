//go:build linux

package linux

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

// throttle holds batch as a whole to its CPU priority and quota. It goes by the kernel's files, not by what it last wrote.
// Under a firm hold it also acts between steps, as its reflex says.
type throttle struct {
	scope   Scope
	repairs *atomic.Uint64 // Limits that were found changed by another program.

	before   totals // As scarce last saw them.
	scarceAt mono.Time

	mu      sync.Mutex
	limiter *cgroup.Limiter
	limit   grant.MilliCPU // As the last step asked.
	reflex  reflex
	timer   *time.Timer
	// What this process last wrote, to tell a repair from a change. A zero quota means nothing yet.
	quota    cgroup.Quota
	priority cgroup.Priority
}

func openThrottle(s Scope, repairs *atomic.Uint64) (*throttle, error) {
	limiter, err := s.batch().Limiter()
	if err != nil {
		return nil, err
	}
	t := &throttle{scope: s, repairs: repairs, limiter: limiter}
	t.timer = time.AfterFunc(time.Hour, t.look)
	return t, nil
}

func (t *throttle) close() {
	if t == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.timer.Stop()
	t.reflex.close()
	t.limiter.Close()
}

// scarce returns the limit if batch has lately used most of it, or waited for cores. Otherwise it returns zero.
func (t *throttle) scarce(now totals) grant.MilliCPU {
	const most, waiting, lately = 0.7, 0.3, 2 * time.Second
	if span := float64(now.at.Sub(t.before.at)); span >= float64(host.Step/2) {
		if float64(now.batchCPU-t.before.batchCPU) >= most*t.limit.Cores()*span || float64(now.batchStalled-t.before.batchStalled) >= waiting*span {
			t.scarceAt = now.at
		}
		t.before = now
	}
	if now.at.Sub(t.scarceAt) >= lately {
		return 0
	}
	return t.limit
}

// hold sets batch's limit and priority. The lowest weight comes only under the reflex.
func (t *throttle) hold(limit grant.MilliCPU, priority cgroup.Priority) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.limit = max(limit, cgroup.LeastCPU)
	if priority != cgroup.Lowest {
		t.reflex.disarm()
		return t.applyLocked(t.limit, priority)
	}
	if !t.reflex.armed() {
		t.timer.Reset(reflexEvery)
	}
	if err := t.reflex.arm(t.scope, t.limit); err != nil {
		return errors.Join(err, t.applyLocked(t.limit, cgroup.Idle))
	}
	return t.applyLocked(t.reflex.allows(t.limit))
}

func (t *throttle) look() {
	t.mu.Lock()
	defer t.mu.Unlock()
	was := t.reflex.reach
	if !t.reflex.look() {
		return
	}
	if t.reflex.reach != was {
		_ = t.applyLocked(t.reflex.allows(t.limit)) // After an error the next step finds out why.
	}
	t.timer.Reset(reflexEvery)
}

// applyLocked gives a priority above idle only once its quota is in force.
func (t *throttle) applyLocked(limit grant.MilliCPU, priority cgroup.Priority) error {
	var lowered error
	if priority == cgroup.Idle || priority < t.priority {
		lowered = t.keepPriorityLocked(cgroup.Idle)
	}
	if err := errors.Join(lowered, t.keepQuotaLocked(cgroup.QuotaFor(limit))); err != nil {
		t.reflex.disarm()
		return errors.Join(err, t.keepPriorityLocked(cgroup.Idle))
	}
	if priority == cgroup.Idle {
		return nil
	}
	return t.keepPriorityLocked(priority)
}

func (t *throttle) keepPriorityLocked(want cgroup.Priority) error {
	wrote, err := t.limiter.KeepPriority(want)
	if wrote && t.quota != (cgroup.Quota{}) && t.priority == want {
		t.repairs.Add(1)
	}
	t.priority = want
	return err
}

func (t *throttle) keepQuotaLocked(want cgroup.Quota) error {
	is, err := t.limiter.Quota()
	if err == nil && t.quota != (cgroup.Quota{}) && is != t.quota {
		t.repairs.Add(1)
	}
	if err != nil || is != want {
		err = t.scope.batch().SetQuota(want)
	}
	if t.quota = want; err != nil {
		t.quota = cgroup.Quota{}
	}
	return err
}

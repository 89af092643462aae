//go:build linux

package linux

import (
	"errors"
	"sync/atomic"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

// throttle holds batch as a whole to its CPU priority and quota. It goes by the kernel's files, not by what it last wrote.
type throttle struct {
	scope   Scope
	repairs *atomic.Uint64 // Limits that were found changed by another program.

	before   totals // As scarce last saw them.
	scarceAt mono.Time

	limiter *cgroup.Limiter
	limit   grant.MilliCPU // As the last step asked.
	// What this process last wrote, to tell a repair from a change. A zero quota means nothing yet.
	quota    cgroup.Quota
	priority cgroup.Priority
}

func openThrottle(s Scope, repairs *atomic.Uint64) (*throttle, error) {
	limiter, err := s.batch().Limiter()
	if err != nil {
		return nil, err
	}
	return &throttle{scope: s, repairs: repairs, limiter: limiter}, nil
}

func (t *throttle) close() {
	if t != nil {
		t.limiter.Close()
	}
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

// hold sets batch's limit and priority. It gives a priority above idle only once the quota is in force.
func (t *throttle) hold(limit grant.MilliCPU, priority cgroup.Priority) error {
	t.limit = max(limit, cgroup.LeastCPU)
	var lowered error
	if priority == cgroup.Idle || priority < t.priority {
		lowered = t.keepPriority(cgroup.Idle)
	}
	if err := errors.Join(lowered, t.keepQuota(cgroup.QuotaFor(t.limit))); err != nil {
		return errors.Join(err, t.keepPriority(cgroup.Idle))
	}
	if priority == cgroup.Idle {
		return nil
	}
	return t.keepPriority(priority)
}

func (t *throttle) keepPriority(want cgroup.Priority) error {
	wrote, err := t.limiter.KeepPriority(want)
	if wrote && t.quota != (cgroup.Quota{}) && t.priority == want {
		t.repairs.Add(1)
	}
	t.priority = want
	return err
}

func (t *throttle) keepQuota(want cgroup.Quota) error {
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

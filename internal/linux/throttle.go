//go:build linux

package linux

import (
	"errors"
	"sync/atomic"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/cgroup"
	"sublet.example/sublet/internal/host"
	"sublet.example/sublet/mono"
)

// capSlack is how far above its use batch's memory cap stays while memory is on its way back.
const capSlack = 32 * grant.MiB

// throttle holds batch as a whole to its limits. It goes by the kernel's files, not by what it last wrote.
type throttle struct {
	group   cgroup.Group
	limiter *cgroup.Limiter
	repairs *atomic.Uint64 // Limits that were found changed by another program.

	// What this process last wrote, to tell a repair from a change. Zero means nothing yet.
	quota    cgroup.Quota
	memory   grant.Bytes
	priority cgroup.Priority

	before   totals // As scarce last saw them.
	scarceAt mono.Time

	lowering chan error // Non-nil while the memory cap is being lowered in the background.
	lowerErr error      // Of the last lowering.
}

// scarce returns the quota if batch has lately used most of it, or waited for cores. Otherwise it returns zero.
func (t *throttle) scarce(now totals) grant.MilliCPU {
	const most, waiting, lately = 0.7, 0.3, 2 * time.Second
	quota := t.quota.CPU()
	if span := float64(now.at.Sub(t.before.at)); span >= float64(host.Step/2) {
		if float64(now.batchCPU-t.before.batchCPU) >= most*quota.Cores()*span || float64(now.batchStalled-t.before.batchStalled) >= waiting*span {
			t.scarceAt = now.at
		}
		t.before = now
	}
	if now.at.Sub(t.scarceAt) >= lately {
		return 0
	}
	return quota
}

// holdCPU sets batch's priority and quota. A priority above idle comes only once its quota is in force, and the lowest
// weight only under the reflex.
func (t *throttle) holdCPU(limit grant.MilliCPU, priority cgroup.Priority, x *reflex) error {
	if priority != cgroup.Lowest {
		x.release()
	}
	var lowered error
	if priority == cgroup.Idle || priority < t.priority {
		lowered = t.holdPriority(cgroup.Idle)
	}
	if err := errors.Join(lowered, t.holdQuota(limit)); err != nil {
		x.release()
		return errors.Join(err, t.holdPriority(cgroup.Idle))
	}
	switch priority {
	case cgroup.Lowest:
		t.priority = priority
		return x.hold(limit)
	case cgroup.Usual:
		return t.holdPriority(priority)
	default:
		return nil
	}
}

func (t *throttle) holdPriority(want cgroup.Priority) error {
	wrote, err := t.limiter.KeepPriority(want)
	if wrote && t.quota != (cgroup.Quota{}) && t.priority == want {
		t.repairs.Add(1)
	}
	t.priority = want
	return err
}

func (t *throttle) holdQuota(limit grant.MilliCPU) error {
	want := cgroup.QuotaFor(limit)
	is, err := t.limiter.Quota()
	if err == nil && t.quota != (cgroup.Quota{}) && is != t.quota {
		t.repairs.Add(1)
	}
	if err != nil || is != want {
		err = t.group.SetQuota(want)
	}
	if t.quota = want; err != nil {
		t.quota = cgroup.Quota{}
	}
	return err
}

// holdMemory moves batch's cap toward want, without ever making the kernel choose a victim: while batch holds more
// than want, or a victim's memory is on its way back, the cap stays at what the containers may claim.
func (t *throttle) holdMemory(want, used, claim grant.Bytes, dying bool) error {
	if t.isLowering() {
		return t.lowerErr
	}
	is, err := t.limiter.Memory()
	if err != nil {
		return err
	}
	if t.memory != 0 && is != t.memory {
		t.repairs.Add(1)
	}
	if used+capSlack > want || dying {
		want = max(want, min(is, max(claim, used+capSlack)))
	}
	switch want = cgroup.WholePages(max(want, capSlack)); {
	case want < is: // The kernel may first have to drop cache, which is slow.
		done := make(chan error, 1)
		t.lowering, t.memory = done, want
		go func() { done <- t.group.SetMemory(want) }()
		return t.lowerErr
	case want > is:
		err = t.group.SetMemory(want)
	}
	if t.memory, t.lowerErr = want, nil; err != nil {
		t.memory = 0
	}
	return err
}

func (t *throttle) isLowering() bool {
	select {
	case err := <-t.lowering:
		t.lowered(err)
	default:
	}
	return t.lowering != nil
}

func (t *throttle) lowered(err error) {
	if t.lowering, t.lowerErr = nil, err; err != nil {
		t.memory = 0
	}
	if cgroup.IsBusy(err) { // Batch grew meanwhile.
		t.lowerErr = nil
	}
}

// makeRoom raises the cap to at least claim, for a container that starts before the next step.
func (t *throttle) makeRoom(claim grant.Bytes) error {
	if t.isLowering() && t.memory < claim {
		// Or it would land after the rise. This is rare: only a grant that fell and rose within a step.
		t.lowered(<-t.lowering)
	}
	is, err := t.limiter.Memory()
	if err != nil || is >= claim {
		return err
	}
	t.memory = 0
	return t.group.SetMemory(claim)
}

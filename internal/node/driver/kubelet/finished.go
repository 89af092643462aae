//go:build linux

package kubelet

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/base/offload"
	"sublet.example/sublet/internal/base/tick"
	"sublet.example/sublet/internal/kube/lentpod"
	"sublet.example/sublet/internal/node/proc"
)

// A kill's reason is a pod's end only if the kill finds that the pod has work left. Otherwise the pod has exited, and its result is what
// the runtime has recorded, whenever the kubelet can read that. The kill still takes its sidecars and its memory.
//
// The node goes by processes, since the kubelet and the runtime may both be down. It need not know an exit code: if a restart or a
// further container was due after all, the gate refuses that, and the adapter ends the pod as disrupted.

// readWithin is how long a kill waits for the kernel's word on a process or a cgroup.
const readWithin = 20 * time.Millisecond

// ending is what is known of a pod that may have no work left.
type ending struct {
	runs []string // The runtime's ids for the runs of its work. It has none if an init container may have failed.
}

// ending returns nil for a pod that has work left.
func (p *pod) ending(hasEnded func(runtimeContainer) bool) *ending {
	sandbox, _ := p.sandbox()
	if len(sandbox.Work) == 0 {
		return nil
	}
	due := maps.Clone(sandbox.Work)
	maps.DeleteFunc(due, func(_ string, role lentpod.Role) bool { return role == lentpod.Init })
	var runs []string
	var initMayHaveFailed, pastInit bool
	for _, c := range p.containers() {
		role, isWork := sandbox.Work[c.Name]
		pastInit = pastInit || isWork && role != lentpod.Init
		switch {
		case !isWork || c.PID == 0:
		case c.Code == nil && !hasEnded(c):
			return nil
		case role == lentpod.Init:
			initMayHaveFailed = initMayHaveFailed || c.Code == nil || *c.Code != 0
		case role == lentpod.Once || c.Code == nil || *c.Code == 0:
			delete(due, c.Name)
			runs = append(runs, c.id)
		}
	}
	if len(due) > 0 && (pastInit || !initMayHaveFailed) {
		return nil
	}
	return &ending{runs}
}

// isGone never waits. It reports false of a run that has not started.
func (c runtimeContainer) isGone() bool {
	return c.PID != 0 && errors.Is(unix.Kill(c.PID, 0), unix.ESRCH)
}

func (c runtimeContainer) hasEnded() bool {
	if c.isGone() {
		return true
	}
	ended, _ := new(offload.Call[bool]).Try(readWithin, func() bool { return proc.HasEnded(c.PID, c.Birth) })
	return ended
}

func (p *pod) hasFinished() bool { return p.ending(runtimeContainer.hasEnded) != nil }

// glance is ending for each look. It costs one system call for as long as the same process works on.
func (p *pod) glance() *ending {
	if last := (runtimeContainer{PID: int(p.working.Load())}); last.PID != 0 && !last.isGone() {
		return nil
	}
	p.working.Store(0)
	return p.ending(func(c runtimeContainer) bool {
		gone := c.isGone()
		if !gone {
			p.working.Store(int64(c.PID))
		}
		return gone
	})
}

// finishedBefore reports whether the pod's work had ended by itself before a kill: not on a notice, and not by the kernel's hand.
func (p *pod) finishedBefore(kill container.End) bool {
	switch {
	case p.Folder.Has(noticedFile) || !p.hasFinished():
		return false
	case p.finished.Load() != nil:
		return true
	case isKernels(kill):
		return false
	}
	byKernel, _ := new(offload.Call[bool]).Try(readWithin, func() bool { // It has ended since the last look.
		counts, _ := p.Group.CountOOMs() // Zero, if the cgroup is gone.
		_, over := new(oomWatch).judge(counts, p.Request.Memory)
		return over
	})
	return !byKernel
}

// vouchForRuns tells the API server at once that a pod has finished. Otherwise a deletion by anything else, before the kubelet has
// caught up, would make its success look like an exit on that notice. After the pod's end, the adapter soon does the same.
func (i *instance) vouchForRuns() {
	const longestPause = 16 * lookEvery
	var shown []string
	for pause, triesLeft := lookEvery, 10; triesLeft > 0; <-tick.Next(pause) {
		over := i.alive.Err() != nil
		if over {
			triesLeft--
		}
		switch end := i.finished.Load(); {
		case end == nil || len(end.runs) == 0 || slices.Equal(end.runs, shown):
			if pause = lookEvery; over {
				return
			}
		case i.d.cfg.Kubernetes.VouchForRuns(context.Background(), i.record.UID, end.runs) == nil:
			shown = end.runs
		default: // The kubelet wrote first, or the API server is out of reach.
			pause = min(2*pause, longestPause)
		}
	}
}

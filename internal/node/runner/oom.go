//go:build linux

package runner

import (
	"context"
	"time"

	"sublet.example/sublet/internal/base/tick"
	"sublet.example/sublet/internal/node/cgroup"
)

const oomEvery = 200 * time.Millisecond

// killAsOne does on cgroup v1 what memory.oom.group does on v2: it kills a container that has lost a process to the
// kernel's killer, since the rest may wait for that one for ever. It polls, because v1 signals nothing when the whole
// machine runs out, and reads the containers' own counts only when the machine's has moved.
func (r *Runner) killAsOne(ctx context.Context) {
	// The machine's count moves just before a group's, so each change gets two looks.
	for older, old := int64(-1), int64(-1); ; {
		now, err := cgroup.OOMKills()
		if err != nil || now != older {
			for t, oom := range r.live.all() {
				if end, killed := oomEnd(oom.Outcome(), t.record.Request.Memory); killed {
					t.kill(end)
				}
			}
		}
		older, old = old, now
		select {
		case <-ctx.Done():
			return
		case <-tick.Next(oomEvery):
		}
	}
}
